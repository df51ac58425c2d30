"""Keeping a log from filling the disk."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

MAX_BYTES = 8 * 2**20


def rotate(path: Path) -> None:
    """Move a log that has grown too large to NAME.1, in place of the one before.

    It is copied and emptied rather than renamed, because its writers keep it open. They append, so they go on
    at its new end. A line that is written during the copy may be lost.
    """
    with suppress(OSError):  # There may be no log yet, and a failing disk is reported by whoever needs it.
        if path.stat().st_size > MAX_BYTES:
            try:
                shutil.copyfile(path, f"{path}.1")
            finally:
                os.truncate(path, 0)  # Also if the disk has no room for the copy.
