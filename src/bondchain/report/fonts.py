"""Fonts for names in scripts that Matplotlib's own font lacks, such as Chinese."""

from contextlib import suppress

from matplotlib.figure import Figure
from matplotlib.font_manager import FontProperties, findfont, fontManager, get_font
from matplotlib.text import Text


def unusual_characters(figure: Figure) -> set[str]:
    """Those in the figure's texts that its usual font does not have."""
    characters = {character for text in figure.findobj(Text) for character in text.get_text()} - {"\n"}
    return _lacking(findfont(FontProperties()), characters)


def add_fallback_fonts(figure: Figure) -> set[str]:
    """Have its texts fall back on installed fonts. Returns the characters that none of those has."""
    lacking, families = unusual_characters(figure), FontProperties().get_family()
    for font in sorted(fontManager.ttflist, key=lambda font: ("Sans" not in font.name, font.name)):
        is_plain = font.style == "normal" and font.weight == 400
        if lacking and is_plain and not font.name.startswith("Last Resort"):  # That one has only boxes.
            with suppress(OSError, RuntimeError):  # Matplotlib's list of fonts may be out of date.
                if (still_lacking := _lacking(font.fname, lacking)) != lacking:
                    lacking, families = still_lacking, [*families, font.name]
    for text in figure.findobj(Text):
        text.set_fontfamily(families)
    return lacking


def _lacking(path: str, characters: set[str]) -> set[str]:
    known = get_font(path).get_charmap()
    return {character for character in characters if ord(character) not in known}
