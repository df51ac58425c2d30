"""The last revision that the SQLite store has confirmed, in a file of its own.

SQLite takes a damaged frame of its write-ahead log for the end of the log, and goes on without the commits
that follow. Only something outside the database can tell that they are missing.
"""

import fcntl
import os
from contextlib import suppress
from pathlib import Path

from bondchain.runtime.store.store import DamagedValue, seal, unseal
from bondchain.system.files import private_opener, sync

_KEY = "confirmed"
_REVISION_BYTES = 8
_SEALED_BYTES = len(seal(_KEY, bytes(_REVISION_BYTES)))


def last_confirmed(store_path: Path) -> int:
    """0 if it is not known: earlier releases kept no such file, and a damaged copy says nothing."""
    with suppress(FileNotFoundError):
        copies = _path_of(store_path).read_bytes()
        for sealed in copies[:_SEALED_BYTES], copies[_SEALED_BYTES:]:
            with suppress(DamagedValue):
                return int.from_bytes(unseal(_KEY.encode(), sealed)[1])
    return 0


def note_confirmed(store_path: Path, revision: int) -> None:
    """Call it once the revision is durable, and before anybody is told of it.

    The few bytes are overwritten in place, which needs no room on the disk.
    """
    path = _path_of(store_path)
    with os.fdopen(private_opener(str(path), os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # A deposed leader that is slow must not lower it.
        if (before := last_confirmed(store_path)) < revision:
            file.write(2 * seal(_KEY, revision.to_bytes(_REVISION_BYTES)))  # One may get damaged.
            if not before:
                file.truncate()
                sync(path.parent)
            os.fdatasync(file.fileno())


def _path_of(store_path: Path) -> Path:
    return store_path.with_name(f"{store_path.name}-{_KEY}")
