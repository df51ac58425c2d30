"""Hashes of what C and Python files do. Comments, docstrings, messages and line breaks are left out.

They are part of the arithmetic fingerprint, so better wording must not strand the runs that are under way.
A *message* is whatever an error is raised with, and any other string that has three words in a row.
setup.py uses this file before the package is built, so it may import only the standard library.
"""

import ast
import hashlib
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

_PROSE = re.compile(r"[A-Za-z][a-z]+[,.:;]? [a-z]+[,.:;]? [a-z]{2}")
_C_COMMENT = r"/\*.*?\*/|//[^\n]*"
_C_STRINGS = r'(?:\s*?"(?:\\.|[^"\\\n])*")+'  # The compiler joins neighbouring strings into one.
_C_TOKEN = re.compile(rf"(?s){_C_COMMENT}|{_C_STRINGS}|'(?:\\.|[^'\\\n])*'|\\\n|\n|\w+\(?|[-+&|<>=]+|\S")


def c_digest(paths: Iterable[Path], flags: Iterable[str] = ()) -> str:
    """Of the files, and of the flags that they are compiled with."""
    return _digest([*flags, *(" ".join(_c_tokens(path.read_text("utf-8"))) for path in sorted(paths))])


def python_digest(paths: Iterable[Path], cache: Path) -> str:
    """Of the files. Parsing them would add a quarter of a second to every start, so the answer is kept."""
    texts = [path.read_text("utf-8") for path in sorted(paths)]
    with suppress(OSError, ValueError):
        digest, seal = cache.read_text().split()  # The seal ties the digest to these very texts.
        if seal == _digest([*texts, digest]):
            return digest
    digest = _digest(_python_code(ast.parse(text)) for text in texts)
    with suppress(OSError):  # The installation may be read-only.
        cache.parent.mkdir(exist_ok=True)
        cache.write_text(f"{digest} {_digest([*texts, digest])}")
    return digest


def _digest(parts: Iterable[str]) -> str:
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
            yield "message" if _PROSE.search(token) else token.strip()


def _python_code(node: object) -> str:
    """A syntax tree as text. Empty fields are left out, since each version of Python adds some."""
    match node:
        case ast.Expr(ast.Constant()):
            return ""  # A docstring.
        case ast.Raise(ast.Call(error)):
            return f"raise {_python_code(error)}"
        case ast.Assert(condition):
            return f"assert {_python_code(condition)}"
        case ast.Constant() | ast.JoinedStr() if _is_prose(node):
            return "message"
        case ast.Constant(value):
            return ascii(value)
        case ast.AST():
            fields = ((name, value) for name, value in ast.iter_fields(node) if value not in (None, []))
            return f"{type(node).__name__}({' '.join(f'{name}={_python_code(v)}' for name, v in fields)})"
        case list():
            return f"[{' '.join(filter(None, map(_python_code, node)))}]"
    return ascii(node)


def _is_prose(node: ast.Constant | ast.JoinedStr) -> bool:
    parts = node.values if isinstance(node, ast.JoinedStr) else [node]
    text = "".join(str(part.value) if isinstance(part, ast.Constant) else "word" for part in parts)
    return bool(_PROSE.search(text))
