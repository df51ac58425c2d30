"""The entries of one trash folder. Nothing but their names has to be kept.

    trash/SERIAL-DATE-BYTES-RUN/        a deleted run's folder, less working copies and half-written files
    trash/SERIAL-DATE-BYTES-RUN.TAG/    a part of a run's folder, which the term with that tag has pruned

DATE is in seconds since 1970. SERIAL is in microseconds, but above all earlier ones of its trash. So it says
which entry is the oldest both across machines, and whatever one machine's clock has done.
"""

import os
import re
import time
from pathlib import Path
from typing import NamedTuple

from bondchain.protocol.files import trash_label
from bondchain.protocol.names import TAG, job_of

LIST_AGAIN_S = 30.0  # A folder's time of change is too coarse to show every change by another process.
LEAST_TIMED_SERIAL = 10**12  # A smaller one only counts the deletions of the disk that gave it.

_ENTRY = re.compile(rf"(\d{{1,18}})-(\d{{1,18}})-(\d{{1,18}})-(r\d[\w-]{{0,199}})(?:\.({TAG}))?", re.ASCII)


class TrashEntry(NamedTuple):
    """Entries sort with the oldest first, whichever trashes they are from."""

    rank: int
    serial: int
    deleted_at: int
    size_bytes: int
    run: str
    label: str  # See `trash_label`.
    name: str
    trash: Path

    @property
    def path(self) -> Path:
        return self.trash / self.name


class Contents(NamedTuple):
    entries: dict[str, TrashEntry]  # By name, oldest first.
    labels: frozenset[str] = frozenset()
    size_bytes: int = 0


class TrashFolder:
    """It keeps its last listing, as it may have 100,000 entries and is asked several times a second."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._known, self._last_serial = Contents({}), 0
        self._listed: tuple[int, float] | None = None  # The folder's time of change then, and our own time.

    def note_change(self) -> None:
        self._listed = None

    def new_entry(self, run: str, pruner: str, size_bytes: int, changed_at: float) -> Path:
        """`changed_at` is the date of the files, as the clock may have been put back since."""
        known = (self._known if self._known.entries else self.contents()).entries.values()
        newest_serial = next((each.serial for each in reversed(known)), 0)
        serial = max(self._last_serial + 1, newest_serial + 1, int(time.time() * 1e6), LEAST_TIMED_SERIAL)
        self._last_serial, date = serial, max(time.time(), changed_at, 0)
        return self.path / f"{serial}-{date:.0f}-{size_bytes}-{trash_label(run, pruner)}"

    def contents(self) -> Contents:
        """A trash that cannot be read is taken for empty, as no serving store needs it yet."""
        try:
            changed_ns, now_s, listed = self.path.stat().st_mtime_ns, time.monotonic(), self._listed
            if not (listed and listed[0] == changed_ns and now_s - listed[1] < LIST_AGAIN_S):
                known, names = self._known.entries, os.listdir(self.path)  # noqa: PTH208 - it may have 100,000
                entries = sorted(filter(None, (known.get(name) or self._parse(name) for name in names)))
                self._known = Contents(
                    {each.name: each for each in entries},
                    frozenset(each.label for each in entries),
                    sum(each.size_bytes for each in entries),
                )
                self._listed = changed_ns, now_s
        except OSError:
            return Contents({})
        return self._known

    def _parse(self, name: str) -> TrashEntry | None:
        if (found := _ENTRY.fullmatch(name)) is None:
            return None
        (serial, date, size_bytes), run = map(int, found.groups()[:3]), found[4]
        rank, label = (
            serial if serial >= LEAST_TIMED_SERIAL else date,
            trash_label(job_of(run), found[5] or ""),
        )
        return TrashEntry(rank, serial, date, size_bytes, run, label, name, self.path)
