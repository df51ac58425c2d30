"""A data folder's trash, where deleted and pruned files wait in case a copy of the store still names them.

Files get here by one rename, so a crash leaves them in one place or the other. Anybody may remove an entry
(trash_entries.py) at any time, or copy it into the trash of another data folder. The leader orders what goes
in and what comes back: see protocol/leader/tidying.py.

The trash counts as free room, so it *gives way*: before each large write, once a second, and when a write is
refused all the same, as under a quota. It does so

    - only for a shortage that a refusal or a plausible count shows (disk_room.py), and while that helps;
    - never for a file that would not fit even then (`FileSystem.could_take`);
    - never for what the serving store has, and so not before the process knows what that is;
    - oldest first among all data folders that share their room.
"""

import errno
import heapq
import os
import shutil
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from bondchain.protocol.files import (
    DAMAGED,
    PARTIAL,
    TRASH,
    UNREADABLE,
    WHOLE_NAME,
    run_of,
    store_mark_folder,
)
from bondchain.runtime.disk_room import NO_ROOM, room_of, share_their_room
from bondchain.runtime.trash_entries import TrashEntry, TrashFolder
from bondchain.schemas.shards import fits_name

STAYS_S = 30 * 24 * 3600.0
WRONG_DATE_LASTS_S = 24 * 3600.0  # An entry goes for its age only once the date has said so for this long.
WORD_LASTS_S = 3.0  # A leader repeats it several times a second. After a silence, another store may serve.
LEAST_NEW_SHORTAGE_BYTES = 2**20  # A count drifts by less, as logs grow.

IsWanted = Callable[[str], bool]  # Given the label of an entry: would the serving store take it back?


class _Lack(NamedTuple):
    """Of the room that should stay free. The bytes are negative if there is more."""

    size_bytes: int
    inodes: int


class Trash:
    """Any thread of any process may use it. Calls block, and raise OSError."""

    def __init__(self, root: Path) -> None:
        self._root, self._own = root, TrashFolder(root / TRASH)
        self.least_unused_bytes = 0  # For a store on the same disk that needs more than is ample for files.
        self.other_data_folders: Callable[[], Iterable[Path]] = tuple  # Those that this host may see.
        # It gives None while this process cannot tell what the store has. A coordinator puts its own here.
        self.ask_the_store: Callable[[], IsWanted | None] = self._as_the_leader_said
        self._is_unwanted_until_s = -float("inf")
        self._spared = frozenset[str]()  # The labels that the leader has excepted from that.
        self._coming_back: set[str] = set()  # The labels that we have been asked for, and have yet to return.
        self._others: dict[Path, TrashFolder] = {}
        self._old_since_s: dict[str, float] = {}
        self._in_vain: tuple[_Lack, int] | None = (
            None  # What lacked after so many bytes had gone for nothing.
        )

    def hear_leader(self, may_erase: bool, spared: Iterable[str] = ()) -> None:
        """Call it for all orders. It does not block."""
        self._spared = frozenset(spared)
        self._is_unwanted_until_s = time.monotonic() + WORD_LASTS_S if may_erase else -float("inf")

    def put(self, path: str, pruner: str = "") -> None:
        """Move here a deleted run's folder, or a folder or file of a run that the term `pruner` lets go.

        Where not even that finds room in an empty trash, erase it.
        """
        run, source = run_of(path), self._root / path
        if path in (run, f"{run}/work"):
            shutil.rmtree(self._root / run / "work", ignore_errors=True)
        if not (sizes_bytes := _sizes_of_whole_files(source)):
            _remove(source)
            return
        entry = self._own.new_entry(run, pruner, sum(sizes_bytes), source.stat().st_mtime)
        target = entry / Path(path).relative_to(run)
        while True:
            try:
                self._own.path.mkdir(exist_ok=True)
                target.parent.mkdir(parents=True, exist_ok=True)
                source.rename(target)
                break
            except OSError as error:
                if error.errno not in NO_ROOM or self.ask_the_store() is None:
                    raise
                shutil.rmtree(entry, ignore_errors=True)
                if not self.erase_oldest(1):
                    _remove(source)
                    break
        self._own.note_change()

    def take_back(self, labels: Collection[str]) -> None:
        """Put all files with these labels where they were. If that is broken off, the rest is still here."""
        self._coming_back.update(labels)
        self._own.note_change()
        for entry in [each for each in self._entries() if each.label in labels]:
            try:
                self._take_back_files(entry)
            except OSError as error:
                if error.errno not in NO_ROOM:
                    raise
                _move_missing_folders(entry.path, self._root / entry.run)
                self._take_back_files(entry)
            with suppress(FileNotFoundError):
                shutil.rmtree(entry.path)
            self._own.note_change()
        self._coming_back.difference_update(labels)

    def _take_back_files(self, entry: TrashEntry) -> None:
        for folder, _, names in os.walk(entry.path, onerror=_raise_unless_missing):
            for name in names:
                trashed = Path(folder, name)
                self._take_back_file(trashed, f"{entry.run}/{trashed.relative_to(entry.path)}")

    def _take_back_file(self, trashed: Path, listed: str) -> None:
        """Of two copies, the one that is in place stays, unless only the other is sound."""
        home, name = self._root / listed, listed.removesuffix(UNREADABLE).removesuffix(DAMAGED)
        home.parent.mkdir(parents=True, exist_ok=True)
        if home.exists():
            with suppress(OSError):
                if not WHOLE_NAME.fullmatch(name) or _is_sound(home, name):
                    return
            if not _is_sound(trashed, name):
                return
        trashed.replace(home)

    def jobs(self) -> frozenset[str]:
        """The labels of the entries: see `trash_label`."""
        return self._own.contents().labels

    def size_bytes(self) -> int:
        return self._own.contents().size_bytes

    def shared_size_bytes(self) -> int:
        """With the other trashes that give way to a write here."""
        return sum(each.contents().size_bytes for each in self._folders())

    def shared_room_bytes(self, enough_bytes: int) -> int:
        """What those take on the disk, which is far more for small files. It counts only so far."""
        room_bytes = 0
        for entry in self._oldest_first():
            for folder, _, names in os.walk(entry.path):
                for path in folder, *(f"{folder}/{name}" for name in names):
                    with suppress(OSError):
                        room_bytes += 512 * os.lstat(path).st_blocks
                if room_bytes >= enough_bytes:
                    return room_bytes
        return room_bytes

    def spare_bytes(self) -> int | None:
        """How much can be written before the trash has to give way. None if it is empty."""
        return max(0, -self._lack(0).size_bytes) if self._entries() else None

    def tend(self) -> None:
        """Erase what has had its time, and then as much as the disk needs."""
        now_s, last_date = time.monotonic(), time.time() - STAYS_S
        old = [each for each in self._entries() if each.deleted_at < last_date]
        self._old_since_s = {each.name: self._old_since_s.get(each.name, now_s) for each in old}
        due = (each for each in old if now_s - self._old_since_s[each.name] >= WRONG_DATE_LASTS_S)
        for entry in self._unwanted(due, self.ask_the_store()):
            self._erase(entry)
        self.make_room(0)

    def make_room(self, needed_bytes: int) -> None:
        """Give way until so many bytes can be written, and the disk is still not nearly full.

        An older entry of another machine is left to that machine, and counted as gone.
        """
        with suppress(FileNotFoundError):  # The data folder has vanished.
            if self._entries() and self._is_short(self._lack(needed_bytes)):
                # Listed first, so that what another machine erases meanwhile is not erased here once more.
                queue = self._unwanted(self._oldest_first(), self.ask_the_store())
                self._erase_for_counts(queue, needed_bytes)

    def check_could_make_room(self, needed_bytes: int) -> None:
        """As far as the counts tell. Raises OSError as a full disk does."""
        lacking_bytes = needed_bytes - room_of(self._root).free_bytes
        if lacking_bytes > self.shared_size_bytes() and lacking_bytes > self.shared_room_bytes(lacking_bytes):
            raise OSError(errno.ENOSPC, f"No space for {needed_bytes:,} more bytes, even without the trash")

    def erase_oldest(self, wanted_bytes: int, is_wanted: IsWanted | None = None) -> bool:
        """After a refused write, give way by so much. Returns whether anything was erased."""
        for folder in self._own, *self._others.values():
            folder.note_change()
        has_erased = False
        for entry in self._unwanted(self._oldest_first(), is_wanted or self.ask_the_store()):
            if self._erase(entry):
                has_erased, wanted_bytes = True, wanted_bytes - entry.size_bytes
                if wanted_bytes <= 0:
                    break
        return has_erased

    def _erase_for_counts(self, queue: Iterable[TrashEntry], needed_bytes: int) -> None:
        """No more goes than should suffice, as a count may show a gain late or, under a snapshot, never."""
        first = lack = self._lack(needed_bytes)
        erased_bytes = others_bytes = others_count = 0
        for entry in queue:
            lacking_bytes = min(lack.size_bytes, first.size_bytes - erased_bytes)
            if lacking_bytes <= others_bytes and lack.inodes <= others_count:
                break
            if entry.trash != self._own.path:
                others_bytes, others_count = others_bytes + entry.size_bytes, others_count + 2
            elif self._erase(entry):
                before, lack = lack, self._lack(needed_bytes)
                erased_bytes += max(1, entry.size_bytes)
                if lack == before or (lacking_bytes <= others_bytes and lack.inodes == before.inodes):
                    break
        if erased_bytes:
            has_gained = lack.size_bytes < first.size_bytes or lack.inodes < first.inodes
            self._in_vain = None if has_gained else (self._lack(0), erased_bytes)

    def _is_short(self, lack: _Lack) -> bool:
        """Where erasing has gained nothing, only a count that has moved since is a reason to try again."""
        if lack.size_bytes <= 0 and not lack.inodes:
            return False
        if not (in_vain := self._in_vain):
            return True
        (then, erased_bytes), now = in_vain, self._lack(0)
        has_gain_shown = then.size_bytes - now.size_bytes >= erased_bytes / 2
        is_worse = now.size_bytes - then.size_bytes >= max(erased_bytes, LEAST_NEW_SHORTAGE_BYTES)
        return has_gain_shown or is_worse or now.inodes != then.inodes

    def _lack(self, needed_bytes: int) -> _Lack:
        room = room_of(self._root)
        kept_bytes = max(room.ample_bytes, self.least_unused_bytes)
        return _Lack(kept_bytes + needed_bytes - room.free_bytes, room.lacking_inodes)

    def _as_the_leader_said(self) -> IsWanted | None:
        return self._spared.__contains__ if time.monotonic() < self._is_unwanted_until_s else None

    def _unwanted(self, entries: Iterable[TrashEntry], is_wanted: IsWanted | None) -> Iterator[TrashEntry]:
        for entry in entries:
            if is_wanted is None:
                return
            if not (entry.label in self._coming_back or is_wanted(entry.label)):
                yield entry

    def _erase(self, entry: TrashEntry) -> bool:
        """One that cannot be erased must not keep the later ones from going."""
        shutil.rmtree(entry.path, ignore_errors=True)
        self._others.get(entry.trash, self._own).note_change()
        return not os.path.lexists(entry.path)

    def _entries(self) -> Collection[TrashEntry]:
        return self._own.contents().entries.values()

    def _oldest_first(self) -> Iterator[TrashEntry]:
        return heapq.merge(*[each.contents().entries.values() for each in self._folders()])

    def _folders(self) -> list[TrashFolder]:
        """Ours, and those of the same store that share its room. Any may be mounted late."""
        found, own_root, own_stores = [self._own], self._root.resolve(), _stores_of(self._root)
        for root in sorted({each.resolve() for each in self.other_data_folders()} - {own_root}):
            with suppress(OSError):
                if share_their_room(own_root, root / TRASH) and len(own_stores | _stores_of(root)) <= 1:
                    found.append(self._others.setdefault(root / TRASH, TrashFolder(root / TRASH)))
        return found


def trashed_copies(data_folder: Path, name: str) -> Iterator[Path]:
    """Where a saved file may lie between a restore and the next start."""
    run, _, rest = name.partition("/")
    for entry in f"*-{run}", f"*-{run}.*":
        yield from sorted(data_folder.glob(f"{TRASH}/{entry}/{rest}"))


def _move_missing_folders(source: Path, target: Path) -> None:
    """Unlike making them, this needs no room."""
    if not target.exists():
        source.rename(target)
        return
    for each in list(filter(Path.is_dir, source.iterdir())):
        _move_missing_folders(each, target / each.name)


def _stores_of(root: Path) -> set[str]:
    with suppress(OSError):
        return {each.name for each in root.glob(store_mark_folder("*"))}
    return set()


def _is_sound(path: Path, name: str) -> bool:
    with path.open("rb") as file:
        return fits_name(file, name)


def _sizes_of_whole_files(source: Path) -> list[int]:
    """It removes the half-written ones."""
    paths = [source] if source.is_file() else []
    for parent, _, names in () if paths else os.walk(source, onerror=_raise_unless_missing):
        paths += (Path(parent, name) for name in names)
    sizes_bytes = []
    for path in paths:
        with suppress(FileNotFoundError):  # A late write has just renamed it.
            if path.name.endswith(PARTIAL):
                path.unlink()
            else:
                sizes_bytes.append(path.lstat().st_size)
    return sizes_bytes


def _remove(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink(missing_ok=True)


def _raise_unless_missing(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error
