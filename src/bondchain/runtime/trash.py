"""A data folder's trash, where the files of deleted jobs wait in case a copy of the store still names them.

    trash/SERIAL-DATE-BYTES-RUN/     the run's folder, as it was less working copies and half-written files

A run gets here by one rename, so a crash leaves it in one place or the other, and nothing but the names has
to be kept. SERIAL says which entry is the oldest, whatever the clock has done. DATE is in seconds since 1970.
Anybody may remove an entry at any time, or copy it into the trash of another data folder.

The trash counts as free room. So it *gives way*, oldest first, to keep some room unused at all times: before
each large write, once a second, and when a write is refused all the same, as under a quota.
The leader orders what goes in and what comes back: see protocol/leader/tidying.py.
"""

import errno
import os
import re
import shutil
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from bondchain.protocol.files import PARTIAL, TRASH
from bondchain.protocol.names import job_of

STAYS_S = 30 * 24 * 3600.0
WRONG_DATE_LASTS_S = 24 * 3600.0  # An entry goes for its age only once the date has said so for this long.
AMPLE_FREE_BYTES, AMPLE_FREE_SHARE = 2**30, 0.1  # A disk with less than both is nearly full.
AMPLE_FREE_INODES = 2**16  # The same share holds for these.
NO_ROOM = errno.ENOSPC, errno.EDQUOT
LIST_AGAIN_S = 30.0  # A folder's time of change is too coarse to show every change by another process.

_ENTRY = re.compile(r"(\d{1,18})-(\d{1,18})-(\d{1,18})-(r\d[\w-]{0,199})", re.ASCII)


class _TrashedRun(NamedTuple):
    serial: int
    deleted_at: int
    size_bytes: int
    run: str
    name: str


class _Contents(NamedTuple):
    """As last listed. A trash may have 100,000 entries, and is asked about several times a second."""

    entries: dict[str, _TrashedRun]  # By name, oldest first.
    jobs: frozenset[str] = frozenset()
    size_bytes: int = 0


def ample_bytes(total_bytes: int) -> int:
    return min(AMPLE_FREE_BYTES, int(AMPLE_FREE_SHARE * total_bytes))


class Trash:
    """Any thread of any process may use it. Calls block, and raise OSError."""

    def __init__(self, root: Path) -> None:
        self._root, self._folder = root, root / TRASH
        self.least_unused_bytes = 0  # For a store on the same disk that needs more than is ample for files.
        self._known = _Contents({})
        self._last_serial = 0
        self._listed: tuple[int, float] | None = None  # The folder's time of change then, and our own time.
        self._old_since_s: dict[str, float] = {}

    def put(self, run: str) -> None:
        """Move the run's folder here. Where not even that finds room, erase it."""
        source = self._root / run
        shutil.rmtree(source / "work", ignore_errors=True)
        for partial in source.glob(f"*/*{PARTIAL}"):
            partial.unlink(missing_ok=True)
        if not (sizes_bytes := _sizes_of_files(source)):
            shutil.rmtree(source, ignore_errors=True)
            return
        known = (self._known if self._known.entries else self._contents()).entries.values()
        newest_serial = next((each.serial for each in reversed(known)), 0)
        self._last_serial = serial = max(self._last_serial, newest_serial) + 1
        deleted_at = max(time.time(), source.stat().st_mtime, 0)  # The clock may have been put back.
        try:
            self._folder.mkdir(exist_ok=True)
            source.rename(self._folder / f"{serial:09}-{deleted_at:.0f}-{sum(sizes_bytes)}-{run}")
        except OSError as error:
            if error.errno not in NO_ROOM:
                raise
            if self.erase_oldest(1):
                self.put(run)
            else:
                shutil.rmtree(source)
        self._listed = None

    def take_back(self, jobs: Collection[str]) -> None:
        """Put all files of these jobs where they were. If that is broken off, the rest is still here."""
        self._listed = None
        for entry in (each for each in self._entries() if job_of(each.run) in jobs):
            for folder, _, names in os.walk(self._folder / entry.name, onerror=_raise_unless_missing):
                home = self._root / entry.run / Path(folder).relative_to(self._folder / entry.name)
                for name in names:
                    home.mkdir(parents=True, exist_ok=True)
                    if not (home / name).exists():  # One that is there may be the sounder copy.
                        Path(folder, name).rename(home / name)
            with suppress(FileNotFoundError):
                shutil.rmtree(self._folder / entry.name)
            self._listed = None

    def jobs(self) -> frozenset[str]:
        return self._contents().jobs

    def size_bytes(self) -> int:
        return self._contents().size_bytes

    def spare_bytes(self) -> int | None:
        """How much can be written before the trash has to give way. None if it is empty."""
        return max(0, self._unused()[0]) if self._entries() else None

    def tend(self) -> None:
        """Erase what has had its time, and then as much as the disk needs."""
        now_s, last_date = time.monotonic(), time.time() - STAYS_S
        old = [each for each in self._entries() if each.deleted_at < last_date]
        self._old_since_s = {each.name: self._old_since_s.get(each.name, now_s) for each in old}
        for entry in old:
            if now_s - self._old_since_s[entry.name] >= WRONG_DATE_LASTS_S:
                self._erase(entry)
        self.make_room(0)

    def make_room(self, needed_bytes: int) -> None:
        """Give way until so many bytes can be written, and the disk is still not nearly full."""

        def is_short() -> bool:
            unused_bytes, unused_inodes = self._unused()
            return unused_bytes < needed_bytes or unused_inodes < 0

        with suppress(FileNotFoundError):  # There is no trash.
            for entry in self._entries() if is_short() else ():
                self._erase(entry)
                if not is_short():
                    return

    def erase_oldest(self, wanted_bytes: int) -> bool:
        """Give way by so much, whatever the disk says of its room. Returns whether anything was erased."""
        self._listed, has_erased = None, False
        for entry in self._entries():
            if self._erase(entry):
                has_erased, wanted_bytes = True, wanted_bytes - entry.size_bytes
                if wanted_bytes <= 0:
                    break
        return has_erased

    def _erase(self, entry: _TrashedRun) -> bool:
        """One that cannot be erased must not keep the later ones from going."""
        shutil.rmtree(self._folder / entry.name, ignore_errors=True)
        self._listed = None
        return not os.path.lexists(self._folder / entry.name)

    def _unused(self) -> tuple[int, int]:
        """The bytes and the inodes that are free beyond what is ample. Some file systems count neither."""
        disk = os.statvfs(self._folder)
        kept_bytes = max(ample_bytes(disk.f_blocks * disk.f_frsize), self.least_unused_bytes)
        unused_bytes = disk.f_bavail * disk.f_frsize - kept_bytes if disk.f_blocks else 2**60
        return unused_bytes, disk.f_favail - min(AMPLE_FREE_INODES, int(AMPLE_FREE_SHARE * disk.f_files))

    def _entries(self) -> Collection[_TrashedRun]:
        return self._contents().entries.values()

    def _contents(self) -> _Contents:
        """A trash that cannot be read is taken for empty, as no serving store needs it yet."""
        try:
            changed_ns, now_s, listed = self._folder.stat().st_mtime_ns, time.monotonic(), self._listed
            if not (listed and listed[0] == changed_ns and now_s - listed[1] < LIST_AGAIN_S):
                known, names = self._known.entries, os.listdir(self._folder)  # noqa: PTH208 - it may have 100,000
                entries = sorted(filter(None, (known.get(name) or _parse(name) for name in names)))
                self._known = _Contents(
                    {each.name: each for each in entries},
                    frozenset(job_of(each.run) for each in entries),
                    sum(each.size_bytes for each in entries),
                )
                self._listed = changed_ns, now_s
        except OSError:
            return _Contents({})
        return self._known


def _parse(name: str) -> _TrashedRun | None:
    found = _ENTRY.fullmatch(name)
    return _TrashedRun(int(found[1]), int(found[2]), int(found[3]), found[4], name) if found else None


def _sizes_of_files(folder: Path) -> list[int]:
    sizes_bytes = []
    for parent, _, names in os.walk(folder, onerror=_raise_unless_missing):
        for name in names:
            with suppress(FileNotFoundError):  # A late write has just renamed it.
                sizes_bytes.append(os.lstat(f"{parent}/{name}").st_size)
    return sizes_bytes


def _raise_unless_missing(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error
