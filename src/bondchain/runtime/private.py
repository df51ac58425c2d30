"""Keeping a cluster's files from other logins. Circuits, results, logs and the store are nobody else's.

The supervisor sets the mask of all the cluster's processes, so whatever they create is private without each
place having to say so. The functions here are for what commands create, and for what was there before.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

from bondchain.errors import BadInput

MASK = 0o077


def opener(path: str, flags: int) -> int:
    """For `open`: a file that it creates is private from its first moment."""
    return os.open(path, flags, 0o600)


def close_to_others(path: Path) -> None:
    """If it exists and is ours. A folder that is shared on purpose, as /tmp is, stays as it is."""
    with suppress(OSError):  # A failing disk is reported by whoever needs it.
        status = path.stat()
        if status.st_uid == os.geteuid() and not status.st_mode & stat.S_ISVTX:
            path.chmod(stat.S_IMODE(status.st_mode) & ~MASK)


def check_others_cannot_write(folder: Path) -> None:
    """Whoever can write to a cluster's folder can put their own keys, or links to our files, in it."""
    status = folder.stat()
    if status.st_uid not in (0, os.geteuid()) or status.st_mode & stat.S_IWOTH:
        raise BadInput(
            f"{folder}: other users can write to this folder, and so could take over a cluster in it.",
            f"use a folder of your own, such as {folder / 'bondchain'}.",
        )
