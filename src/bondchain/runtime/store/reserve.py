"""The *reserve*: a file that only holds room, so that a store on a full disk can still lead and delete.

It is given up a piece at a time, because the nodes share the disk, and soon take whatever the store leaves.
"""

import errno
import io
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from bondchain.runtime.disk_room import NO_ROOM
from bondchain.system.files import private_opener

MOST_BYTES = 16 * 2**20  # Enough to delete a run with the longest history.
PIECE_COUNT = 16


class Reserve:
    def __init__(self, store_path: Path) -> None:
        self._path = store_path.with_name(f"{store_path.name}-reserve")

    def give_a_piece(self) -> bool:
        """Return False if none is left."""
        with suppress(OSError):
            if size_bytes := self._path.stat().st_size:
                os.truncate(self._path, max(0, size_bytes - self._piece_bytes()))
                return True
        return False

    @contextmanager
    def lent(self) -> Iterator[None]:
        """All of it, if there is one. What the block has left is then taken back."""
        if has_one := self._path.exists():
            os.truncate(self._path, 0)
        try:
            yield
        finally:
            if has_one:
                with suppress(OSError):
                    self.refill()

    def refill(self) -> float:
        """Take back what the disk can spare, and return the share of the reserve that is then held.

        A piece is taken only if another would fit too. Raises OSError for any trouble but want of room.
        """
        piece_bytes = self._piece_bytes()
        whole_bytes = PIECE_COUNT * piece_bytes
        handle = private_opener(str(self._path), os.O_RDWR | os.O_CREAT | os.O_CLOEXEC)
        with io.FileIO(handle, "r+") as file:
            if (held_bytes := os.fstat(handle).st_size) < whole_bytes:
                try:
                    while held_bytes < whole_bytes and allocate(handle, held_bytes, 2 * piece_bytes):
                        held_bytes += piece_bytes
                finally:
                    file.truncate(held_bytes)
        return held_bytes / whole_bytes

    def _piece_bytes(self) -> int:
        """On a tiny disk the reserve is an eighth. Some file systems give their size as 0 or -1."""
        eighth_bytes = max(0, shutil.disk_usage(self._path.parent).total // 8)
        return min(MOST_BYTES, eighth_bytes or MOST_BYTES) // PIECE_COUNT


def allocate(handle: int, offset: int, size_bytes: int) -> bool:
    """False if the disk or quota is full. The file must be open for reading too, and not for appending."""
    try:
        try:
            os.posix_fallocate(handle, offset, size_bytes)
        except OSError as error:
            if error.errno not in (errno.EOPNOTSUPP, errno.EINVAL, errno.ENOSYS):
                raise
            stop = offset + size_bytes  # Neither the file system nor the C library can do it.
            while offset < stop:
                offset += os.pwrite(handle, os.urandom(stop - offset), offset)
            os.fsync(handle)
    except OSError as error:
        if error.errno not in NO_ROOM:
            raise
        return False
    return True
