"""Every relative link in the documents leads to a file that exists, and its anchor to a heading there."""

import re
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).parents[1]
FOLDERS = ("benchmarks", "deploy", "docs", "examples", "journal", "tests")


def prose(page):
    """The text of a page without its fenced code, in which `#` begins no heading."""
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


@cache
def anchors(page):
    """The anchors that GitHub gives to a page's headings. A heading that comes again gets a number."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    titles = (re.sub(r"\]\(\S*\)", "", heading).strip().lower() for heading in headings)
    counts = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {*counts, *(f"{name}-{number}" for name, count in counts.items() for number in range(1, count))}


def leads_somewhere(page, link):
    parts = urlsplit(link)
    if parts.scheme:
        return True  # The tests do not reach the internet.
    target = (page.parent / unquote(parts.path)).resolve() if parts.path else page
    if parts.fragment and target.suffix == ".md":
        return target.exists() and unquote(parts.fragment) in anchors(target)
    return target.exists()


def broken_links(page):
    outside_code = re.sub(r"`[^`\n]*`", "", prose(page))
    return [link for link in re.findall(r"\]\(([^\s)]+)\)", outside_code) if not leads_somewhere(page, link)]


def test_every_link_leads_somewhere():
    pages = [*ROOT.glob("*.md"), *(page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md"))]
    assert {ROOT / "README.md", ROOT / "docs" / "tutorial.md", ROOT / "journal" / "README.md"} <= set(pages)
    assert [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)] == []


def test_a_missing_file_or_heading_is_found(tmp_path):
    (tmp_path / "other.md").write_text("# Bond 1,024 (`large`)\n## Again\n## Again\n```sh\n# comment\n```\n")
    sound = ["other.md", "other.md#bond-1024-large", "other.md#again-1", "#here", "./", "https://example.org"]
    broken = ["gone.md", "gone.md#here", "gone.png", "#again", "other.md#again-2", "other.md#comment"]
    links = " ".join(f"[`a` link]({link})" for link in sound + broken)
    (page := tmp_path / "page.md").write_text(f"# Here\n`table[0](code)` {links}\n")
    assert broken_links(page) == broken
