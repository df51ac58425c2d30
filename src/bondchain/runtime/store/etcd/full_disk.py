"""Keeps a member running on a disk that another program has filled, so that results can still be fetched.

etcd ends when a write fails, and whatever is freed for it goes to that program first. So it must need no new
room. It sets aside that of its log by itself, and we that of its database, behind the file's end. Only its
snapshots are new files. So a member that one has ended keeps its disk, and is started with fewer of them.
"""

import ctypes
import tempfile
from contextlib import suppress
from pathlib import Path

from bondchain.runtime.disk_room import NO_ROOM
from bondchain.runtime.store.reserve import MOST_BYTES, allocate

_KEEP_SIZE = 1  # Linux's FALLOC_FL_KEEP_SIZE.
_SNAPSHOT_BYTES = 2**16  # A snapshot's file has only the list of members.

_libc = ctypes.CDLL(None)


def is_full(folder: Path, wanted_bytes: int = _SNAPSHOT_BYTES) -> bool:
    """It tries, since a disk's free room does not show a quota."""
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            return not allocate(file.fileno(), 0, wanted_bytes)
    except OSError as error:
        return error.errno in NO_ROOM


def hold_room_for_database(etcd_dir: Path, size_bytes: int) -> None:
    """As far as the disk can. That changes neither the file's content nor its length."""
    with suppress(OSError), (etcd_dir / "member/snap/db").open("r+b") as file:
        _libc.fallocate(file.fileno(), _KEEP_SIZE, ctypes.c_int64(size_bytes), ctypes.c_int64(MOST_BYTES))


def reuse_spare_log(etcd_dir: Path) -> None:
    """For a stopped member. etcd gives its spare file two names in turn, and starts with the first."""
    with suppress(OSError):
        (etcd_dir / "member/wal/1.tmp").rename(etcd_dir / "member/wal/0.tmp")
