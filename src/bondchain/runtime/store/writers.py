"""Who has a SQLite store open for writing, and whether we can read it beside them.

Those who use SQLite's write-ahead log must share its index, a file that they map into memory. Two hosts that
see one folder do not share that memory. A reader on the second host then finds an old index, and takes a
sound store for a damaged one. So each writer locks one byte of the log, whose place says which memory it
has. SQLite itself never locks the log, and the log is there for as long as anybody has the store open.
"""

import fcntl
import hashlib
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

_FLOCK = struct.Struct("hhqqi4x")  # Linux's `struct flock`: kind, whence, start, length and process.
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")  # Containers on one kernel share it, and their memory too.
_TO_THE_END = 0  # As a length.


def announce_writer(store_path: Path) -> BinaryIO:
    """Call it once SQLite has opened the store. We count as a writer until the returned file is closed."""
    log = _beside(store_path, "wal").open("rb")
    try:
        _ask(log, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, _own_place(store_path), 1)
    except OSError:
        log.close()
        raise
    return log


def has_writer(store_path: Path) -> bool:
    return _is_locked(_beside(store_path, "wal"), 0, _TO_THE_END)


def is_open(store_path: Path) -> bool:
    """Releases before 0.3 do not announce themselves, so this also looks for SQLite's own locks.

    Never ask in a process that has the store open: to close one of these files drops that process's locks.
    """
    locked_by_sqlite = store_path, _beside(store_path, "shm")
    return has_writer(store_path) or any(_is_locked(path, 0, _TO_THE_END) for path in locked_by_sqlite)


def has_writer_elsewhere(store_path: Path) -> bool:
    """Is there one whose index we do not share?"""
    place, log = _own_place(store_path), _beside(store_path, "wal")
    return _is_locked(log, 0, place) or _is_locked(log, place + 1, _TO_THE_END)


def _own_place(store_path: Path) -> int:
    """A number above 0 that stands for this kernel and for the index as we see it."""
    identity = hashlib.blake2s(_BOOT_ID.read_bytes() if _BOOT_ID.exists() else os.uname().nodename.encode())
    with suppress(FileNotFoundError):
        identity.update(b"%d" % _beside(store_path, "shm").stat().st_ino)
    return 1 + int.from_bytes(identity.digest()[:7])


def _is_locked(path: Path, start: int, length: int) -> bool:
    """This only asks, so two who ask at once do not take each other for writers."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        return _ask(file, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, start, length) != fcntl.F_UNLCK
    return False


def _ask(file: BinaryIO, command: int, kind: int, start: int, length: int) -> int:
    """Returns the kind of lock in the kernel's answer."""
    answer = fcntl.fcntl(file, command, _FLOCK.pack(kind, os.SEEK_SET, start, length, 0))
    return int(_FLOCK.unpack(answer)[0])


def _beside(store_path: Path, suffix: str) -> Path:
    return store_path.with_name(f"{store_path.name}-{suffix}")
