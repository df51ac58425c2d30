"""A copy of a saved file on this machine's disk, as it is handed to whoever reads it, perhaps in a child.

A copy can be damaged at any time, also just after it was checked. So readers get no path, and each read
checks the very bytes that it gives.
"""

import io
from pathlib import Path
from typing import IO, cast

from bondchain.errors import Corrupt
from bondchain.runtime.checked_file import CheckedFile
from bondchain.schemas.shards import fits_name


class SavedCopy:
    """Its reads raise an OSError rather than give a wrong byte."""

    def __init__(self, path: Path, name: str) -> None:
        self._path, self._name = path.absolute(), name

    def open(self) -> IO[bytes]:
        return cast(IO[bytes], CheckedFile(self._path.open("rb"), self._name, on_damage=lambda: None))

    def read(self) -> bytes:
        if not fits_name(io.BytesIO(data := self._path.read_bytes()), self._name):
            raise Corrupt(f"{self._name} was damaged")
        return data

    def is_intact(self) -> bool:
        try:
            self.open().close()
        except OSError:
            return False
        return True
