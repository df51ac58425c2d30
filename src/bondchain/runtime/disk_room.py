"""How much room a file system has, as far as its own counts can be believed.

A disk has *enough* room, is *short* of it, or its room is *unknown*. Some file systems count nothing, and say
0 or -1 instead. Only a plausible count shows a shortage here. The one other proof is a write that is refused.
"""

import errno
import os
import tempfile
from pathlib import Path
from typing import NamedTuple

NO_ROOM = errno.ENOSPC, errno.EDQUOT  # No other error says anything about room.
AMPLE_FREE_BYTES, AMPLE_FREE_SHARE = 2**30, 0.1  # A disk with less than both is nearly full.
AMPLE_FREE_INODES = 2**16  # The same share holds for these.
UNCOUNTED_BYTES = 2**50  # What is taken to be free where that is unknown. No report may say more.
TRIAL_BYTES = 2**16  # A full disk may still take a file that fits in its inode.


class FreeRoom(NamedTuple):
    free_bytes: int = UNCOUNTED_BYTES
    ample_bytes: int = 0  # So many should stay free.
    lacking_inodes: int = 0  # Of those that should stay free.


def room_of(folder: Path) -> FreeRoom:
    """What is unknown is given as plenty, so that nothing is erased or refused for it. Raises OSError."""
    disk, room = os.statvfs(folder), FreeRoom()
    has_byte_count = _is_count(disk.f_bavail, disk.f_blocks) and disk.f_frsize > 0
    if has_byte_count and (disk.f_bavail or disk.f_bfree > 0 or not _takes_a_file(folder, TRIAL_BYTES)):
        ample_bytes = min(AMPLE_FREE_BYTES, int(AMPLE_FREE_SHARE * disk.f_blocks * disk.f_frsize))
        room = FreeRoom(min(disk.f_bavail * disk.f_frsize, UNCOUNTED_BYTES), ample_bytes)
    if _is_count(disk.f_favail, disk.f_files) and (disk.f_favail or not _takes_a_file(folder, 0)):
        ample_inodes = min(AMPLE_FREE_INODES, int(AMPLE_FREE_SHARE * disk.f_files))
        room = room._replace(lacking_inodes=max(0, ample_inodes - disk.f_favail))
    return room


def share_their_room(one: Path, other: Path) -> bool:
    """A quota on a folder shows as a size of its own. That of a pooled file system varies a little."""
    if one.stat().st_dev != other.stat().st_dev:
        return False
    smaller, larger = sorted(os.statvfs(each).f_blocks for each in (one, other))
    return larger - smaller <= abs(larger) // 100


def _is_count(free: int, total: int) -> bool:
    return 0 <= free <= total and 0 < total < 2**63


def _takes_a_file(folder: Path, size_bytes: int) -> bool:
    """Then a count which says that nothing at all is left is no count."""
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            file.write(os.urandom(size_bytes))  # Zeros might take no room.
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        return error.errno not in NO_ROOM
    return True
