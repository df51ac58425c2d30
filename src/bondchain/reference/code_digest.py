"""A hash of what C files do. Comments, messages and line breaks are left out.

It is part of the arithmetic fingerprint, and is compiled into the kernel. Better wording needs no new build.
A *message* is whatever an error is raised with, and any other string that has three words in a row.
setup.py uses this file before the package is built, so it may import only the standard library.
"""

import hashlib
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

PROSE = re.compile(r"[A-Za-z][a-z]+[,.:;]? [a-z]+[,.:;]? [a-z]{2}")
_C_COMMENT = r"/\*.*?\*/|//[^\n]*"
_C_STRINGS = r'(?:\s*?"(?:\\.|[^"\\\n])*")+'  # The compiler joins neighbouring strings into one.
_C_TOKEN = re.compile(rf"(?s){_C_COMMENT}|{_C_STRINGS}|'(?:\\.|[^'\\\n])*'|\\\n|\n|\w+\(?|[-+&|<>=]+|\S")


def c_digest(paths: Iterable[Path], flags: Iterable[str] = ()) -> str:
    """Of the files, and of the flags that they are compiled with."""
    return digest_of_texts(
        [*flags, *(" ".join(_c_tokens(path.read_text("utf-8"))) for path in sorted(paths))]
    )


def digest_of_texts(parts: Iterable[str]) -> str:
    return hashlib.sha256("\0".join(parts).encode()).hexdigest()[:16]


def _c_tokens(text: str) -> Iterator[str]:
    is_in_directive = False  # Only there does the end of a line mean anything.
    for token in _C_TOKEN.findall(text):
        if token == "\n":
            if is_in_directive:
                yield token
            is_in_directive = False
        elif not token.startswith(("/*", "//", "\\\n")):
            is_in_directive |= token == "#"
            yield "message" if PROSE.search(token) else token.strip()
