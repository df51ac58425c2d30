"""A number that only rises, in a small file of its own."""

import fcntl
import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from bondchain.runtime.store.store import DamagedValue, seal, unseal
from bondchain.system.files import private_opener, sync

_KEY = "confirmed"
_NUMBER_BYTES = 8
_SEALED_BYTES = len(seal(_KEY, bytes(_NUMBER_BYTES)))
_LABEL_BYTES = 40


class Labelled(NamedTuple):
    number: int = 0
    label: str = ""


class Counter:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> int:
        """0 if it is not known: there is no file, or both copies in it are damaged."""
        return self.read_with_label().number

    def read_with_label(self) -> Labelled:
        with suppress(FileNotFoundError):
            copies = self._path.read_bytes()
            for size in _SEALED_BYTES + _LABEL_BYTES, _SEALED_BYTES:
                for sealed in copies[:size], copies[size:]:
                    with suppress(DamagedValue):
                        value = unseal(_KEY.encode(), sealed)[1]
                        number, label = value[:_NUMBER_BYTES], value[_NUMBER_BYTES:]
                        return Labelled(int.from_bytes(number), label.decode().rstrip())
        return Labelled()

    def raise_to(self, number: int, label: str = "", *, is_synced: bool = True) -> None:
        """The few bytes are overwritten in place, which needs no room on the disk."""
        value = number.to_bytes(_NUMBER_BYTES) + label.encode().ljust(_LABEL_BYTES if label else 0)
        with os.fdopen(private_opener(str(self._path), os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # A deposed leader that is slow must not lower it.
            before, old_label = self.read_with_label()
            if before < number or (label and not (before or old_label)):  # A first label may come with 0.
                file.write(2 * seal(_KEY, value))  # One may get damaged.
                if not before:
                    file.truncate()
                    sync(self._path.parent)
                if is_synced:
                    os.fdatasync(file.fileno())
