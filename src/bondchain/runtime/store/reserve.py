"""The *reserve*: a file that only holds room, so that a store on a full disk can still lead and delete.

It is given up a piece at a time, because the nodes share the disk, and soon take whatever the store leaves.
"""

import os
import shutil
from contextlib import suppress
from pathlib import Path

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

    def refill(self) -> float:
        """Take back what the disk can spare, and return the share of the reserve that is then held.

        A piece is taken only if another would fit too. Raises OSError if the file cannot be opened.
        """
        piece_bytes = self._piece_bytes()
        whole_bytes = PIECE_COUNT * piece_bytes
        with open(self._path, "ab", opener=private_opener) as file:
            held_bytes = file.tell()
            if held_bytes < whole_bytes:
                with suppress(OSError):
                    while held_bytes < whole_bytes:
                        os.posix_fallocate(file.fileno(), held_bytes, 2 * piece_bytes)
                        held_bytes += piece_bytes
                file.truncate(held_bytes)
        return held_bytes / whole_bytes

    def _piece_bytes(self) -> int:
        """On a tiny disk the reserve is an eighth. Some file systems give their size as 0."""
        return min(MOST_BYTES, shutil.disk_usage(self._path.parent).total // 8 or MOST_BYTES) // PIECE_COUNT
