"""The circuits in the files that the user names. A QPY file may hold several, and is then a list."""

import atexit
import re
import shutil
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from bondchain.circuit.options import CompileLimits
from bondchain.circuit.sandbox.parent import split_qpy_file
from bondchain.errors import BadInput

_OWN_DESCRIPTOR = re.compile(r"/dev/stdin|/(dev|proc/self)/fd/\d+")
_COUNT_IN_QPY = slice(10, 18)  # Where every version of that format has its number of circuits.


def one_by_one(sources: Iterable[Any]) -> list[Any]:
    """The same sources, but with a file for each circuit. New files last as long as this process."""
    sources = map(_for_any_process, sources)
    return [each for source in sources for each in (_parts(source) if _has_several(source) else [source])]


def _for_any_process(source: Any) -> Any:
    """A name such as /dev/stdin means another file in the process that compiles, so that gets a copy."""
    if not (isinstance(source, Path) and _OWN_DESCRIPTOR.fullmatch(str(source))):
        return source
    try:
        if not source.is_file():
            raise BadInput(f"{source}: this is not a regular file.", "save the circuit to a file.")
        (copy := _new_folder() / source.name).write_bytes(source.read_bytes())
    except OSError as error:
        raise BadInput(
            f"{source}: cannot read it: {error.strerror}.", "save the circuit to a file."
        ) from None
    return copy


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
    return split_qpy_file(path, _new_folder(), CompileLimits())


def _new_folder() -> Path:
    folder = tempfile.mkdtemp(prefix="bondchain-")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return Path(folder)
