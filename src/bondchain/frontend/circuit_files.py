"""The circuits in the files that the user names. A QPY file may hold several, and is then a list."""

import atexit
import shutil
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from bondchain.circuit.options import CompileLimits
from bondchain.circuit.sandbox.parent import split_qpy_file

_COUNT_IN_QPY = slice(10, 18)  # Where every version of that format has its number of circuits.


def one_by_one(sources: Iterable[Any]) -> list[Any]:
    """The same sources, but with a file for each circuit. New files last as long as this process."""
    return [each for source in sources for each in (_parts(source) if _has_several(source) else [source])]


def _has_several(source: Any) -> bool:
    try:
        if not (isinstance(source, Path) and source.is_file()):
            return False
        with source.open("rb") as file:
            head = file.read(_COUNT_IN_QPY.stop)
    except OSError:  # The compiler will say what is wrong.
        return False
    return head.startswith(b"QISKIT") and int.from_bytes(head[_COUNT_IN_QPY]) > 1


def _parts(path: Path) -> list[Path]:
    folder = tempfile.mkdtemp(prefix="bondchain-")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return split_qpy_file(path, Path(folder), CompileLimits())
