"""A hash of C and Python files that ignores their comments, docstrings and blank lines.

It is part of the arithmetic fingerprint, so a better comment must not strand the runs that are under way.
setup.py uses this file before the package is built, so it may import only the standard library.
"""

import hashlib
import re
from collections.abc import Iterable
from pathlib import Path

# String literals are matched too, and kept, since they may hold what looks like a comment.
_LITERAL = r""""(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*'"""
_C_REMARKS = rf"(?s)({_LITERAL})|/\*.*?\*/|//[^\n]*"
_PYTHON_REMARKS = rf'(?s)(?:\A|\n) *""".*?"""|(""".*?"""|{_LITERAL})|#[^\n]*'


def code_digest(paths: Iterable[Path], settings: Iterable[str] = ()) -> str:
    """`settings` are whatever else decides what the code does, such as a compiler's flags."""
    parts = [*settings, *(_code_of(path) for path in sorted(paths))]
    return hashlib.sha256("\0".join(parts).encode()).hexdigest()[:16]


def _code_of(path: Path) -> str:
    remarks = _PYTHON_REMARKS if path.suffix == ".py" else _C_REMARKS
    code = re.sub(remarks, lambda match: match[1] or " ", path.read_text(encoding="utf-8"))
    return "\n".join(line.rstrip() for line in code.splitlines() if line.strip())
