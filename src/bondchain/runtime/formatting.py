"""Formatting a data folder, and reading its marks. protocol/cluster/disks.py says what they mean."""

import logging
import os
import shlex
from collections.abc import Collection
from pathlib import Path

from bondchain.errors import BadInput
from bondchain.protocol.files import (
    FORMAT_TEXT,
    FORMATTED,
    LASTING_MARKS,
    WHOLE_NAME,
    is_formatted,
    is_vouched_for,
)
from bondchain.protocol.names import job_number
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.system.files import make_folder

MOST_MARKS = 16  # That a node reports. A folder has three, and one more for each other name that it has had.

log = logging.getLogger(__name__)


def marks_in(folder: Path) -> tuple[str, ...]:
    """The names under which the lasting marks were written. A mark counts even if its bytes have rotted."""
    paths = (path for kind in (FORMATTED, *LASTING_MARKS) for path in folder.glob(f"{kind}*/*.mark*"))
    names = {str(path.relative_to(folder)).rpartition(".mark")[0] + ".mark" for path in paths}
    return tuple(sorted(filter(WHOLE_NAME.fullmatch, names))[:MOST_MARKS])


def format_folder(folder: Path) -> bool:
    """Add the mark of a real disk, and change nothing else. Returns False if the folder has it already."""
    try:
        if not folder.parent.is_dir():
            raise BadInput(f"there is no folder {folder.parent}.", "mount the disk, or make that folder.")
        if folder.exists() and not folder.is_dir():
            raise BadInput(f"{folder} is not a folder.", "name the machine's own data folder.")
        if os.geteuid() == 0 and (folder if folder.exists() else folder.parent).stat().st_uid != 0:
            fix = "format it as the user who runs the nodes, or they could not write there."
            raise BadInput(f"{folder} does not belong to root.", fix)
        if is_vouched_for(marks_in(folder)):
            return False
        make_folder(folder, 0o700)  # One that exists keeps its mode, as it may be named by mistake.
        _write_mark(folder)
    except OSError as error:
        raise BadInput(f"{folder}: cannot format it: {error.strerror}.") from None
    return True


def format_own_folder(folder: Path, cluster_folder: Path, is_new: bool = False) -> None:
    """For a cluster that lives in one folder, unless the data folder may be a bare mount point.

    It may be one if a link leads out to it, or if it is there with nothing mounted on it, and is not new.
    """
    try:
        is_inside = folder.resolve().is_relative_to(cluster_folder.resolve())
        is_a_disk = is_new or not folder.exists() or folder.is_mount()
        if not is_inside or is_vouched_for(marks := marks_in(folder)):
            return
        if is_a_disk:
            _write_mark(folder)
        elif not marks and any(job_number(each.name) for each in folder.glob("r*")):
            _write_mark(folder, b"from before marks")  # Like a leader's, this mark lets no drain end.
    except OSError as error:  # The node starts all the same, and status tells of its disk.
        log.warning("cannot format %s: %s", folder, error)


def _write_mark(folder: Path, text: bytes = FORMAT_TEXT) -> None:
    """Its bytes are fixed, so that all the nodes of a machine, which start at once, write the same file."""
    Disk(FileSystem(folder)).mark(FORMATTED, text=text)


class FormatReminder:
    """Logs each time that a node finds its data folder unformatted."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._was_formatted = folder, True

    def see(self, marks: Collection[str]) -> None:
        was_formatted, self._was_formatted = self._was_formatted, is_formatted(marks)
        if was_formatted and not self._was_formatted:
            log.warning(
                "%s is not formatted, so it may be a bare mount point. Mount its disk. If the disk is new, "
                "run `bondchain format %s`",
                self._folder,
                shlex.quote(str(self._folder)),
            )
