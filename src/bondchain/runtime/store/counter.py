"""A number that only rises, in a small file of its own."""

import fcntl
import os
from contextlib import suppress
from pathlib import Path

from bondchain.runtime.store.store import DamagedValue, seal, unseal
from bondchain.system.files import private_opener, sync

_KEY = "confirmed"
_NUMBER_BYTES = 8
_SEALED_BYTES = len(seal(_KEY, bytes(_NUMBER_BYTES)))
_LABEL_BYTES = 40  # In `last-job`, release 0.2 put a label behind the number.


class Counter:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> int:
        """0 if it is not known: there is no file, or both copies in it are damaged."""
        with suppress(FileNotFoundError):
            copies = self._path.read_bytes()
            for size in _SEALED_BYTES + _LABEL_BYTES, _SEALED_BYTES:
                for sealed in copies[:size], copies[size : 2 * size]:
                    with suppress(DamagedValue):
                        return int.from_bytes(unseal(_KEY.encode(), sealed)[1][:_NUMBER_BYTES])
        return 0

    def raise_to(self, number: int, *, is_synced: bool = True) -> None:
        """The few bytes are overwritten in place, which needs no room on the disk."""
        with os.fdopen(private_opener(str(self._path), os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # A deposed leader that is slow must not lower it.
            if (before := self.read()) < number:
                file.write(2 * seal(_KEY, number.to_bytes(_NUMBER_BYTES)))  # One may get damaged.
                if os.fstat(file.fileno()).st_size > file.tell():
                    file.truncate()
                if not before:
                    sync(self._path.parent)
                if is_synced:
                    os.fdatasync(file.fileno())
