"""A machine's own note of which data folder it has had, so that it can tell a bare mount point from its disk.

The ledger has such a mark too, but a store that is put back may be older than the machine. The note lies
outside the data folder, beside `last-job`. There is one for each store, so a blank one overwrites nothing,
and one for each time that the operator has said that the disk may be new.

Beside it lies a note of the store's last commit: see protocol/cluster/progress_notes.py. The data folder has
that too, where it cannot be put back without the files for which it speaks.
"""

import os
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from bondchain.config.cluster import Config
from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.protocol.files import WHOLE_NAME, folder_of, is_sound
from bondchain.protocol.messages import FileOrders, ProgressNote
from bondchain.runtime.store.founded import NotesDisk, flag_path
from bondchain.system.files import write_whole

PROGRESS_BYTES = 512  # One sector, which is overwritten in place: that works on a full disk too.


class FolderNote:
    """It lasts as long as this object does."""

    def __init__(self, machine: str) -> None:
        self._machine = machine
        self._marks: dict[str, str] = {}  # By note.
        self._progress: dict[str, ProgressNote] = {}  # By store, as it was last ordered.

    def follow(self, orders: FileOrders | None) -> None:
        """Note the store's progress. It never waits."""
        if orders and orders.progress and orders.store_id.isalnum():
            before, self._progress[orders.store_id] = self._progress.get(orders.store_id), orders.progress
            if orders.progress != before:
                self._write_progress_soon(orders.store_id)

    def progress(self, store_id: str, keeper_epoch: tuple[int, int]) -> ProgressNote | None:
        """It is no older than the keeper epoch."""
        return self._progress.get(store_id)

    def after_scan(self, note_id: str, expected_mark: str, found: Collection[str]) -> str:
        """Note the first folder, and any that the store has since accepted.

        Returns the noted mark. A first one that could not be written is none, as it would prove nothing.
        """
        if not note_id.isalnum():
            return ""
        if note_id not in self._marks:
            self._marks[note_id] = self._read(note_id)
        mark = before = self._marks[note_id]
        if expected_mark in found:
            mark = expected_mark
        elif not (expected_mark or before):
            own = machine_mark_folder(self._machine)
            mark = min((name for name in found if folder_of(name) == own and is_sound(name)), default="")
        if mark != before and (self._write(note_id, mark) or before):
            self._marks[note_id] = mark
        return self._marks[note_id]

    def _read(self, note_id: str) -> str:
        return ""

    def _write(self, note_id: str, mark: str) -> bool:
        return True

    def _write_progress_soon(self, store_id: str) -> None:
        pass


class DurableFolderNote(FolderNote):
    """A machine that cannot keep the file still works, so an error or a hung disk is only logged."""

    def __init__(self, config: Config, machine: str, data_dir: Path | None = None) -> None:
        super().__init__(machine)
        self._folder = flag_path(config).parent
        self._disk = NotesDisk(self._folder)
        self._progress_disks = {data_dir: NotesDisk(data_dir)} if data_dir else {}
        self._progress_disks[self._folder] = self._disk
        self._unwritten: set[Path] = set()  # The notes of progress that wait for their disks.
        self._last_read: tuple[object, ProgressNote | None] = None, None

    def progress(self, store_id: str, keeper_epoch: tuple[int, int]) -> ProgressNote | None:
        """It is read once in each epoch, as another node may have been the keeper."""
        if not store_id.isalnum():
            return None
        if self._last_read[0] != (asked := (store_id, keeper_epoch)):
            notes = []
            for path, disk in self._progress_files(store_id):
                with suppress(OSError, UnicodeError, msgspec.DecodeError):
                    data = disk.in_time(partial(_read_if_writable, path))
                    notes.append(msgspec.json.decode(data, type=ProgressNote))
            newest = max(notes, key=lambda each: (each.forked_through, each.count), default=None)
            self._last_read = asked, newest
        return self._last_read[1]

    def after_scan(self, note_id: str, expected_mark: str, found: Collection[str]) -> str:
        try:
            return super().after_scan(note_id, expected_mark, found)
        except TimeoutError as error:  # There may well be a note, so the next scan asks again.
            self._disk.warn(error)
            return self._marks.get(note_id, "")

    def _path(self, note_id: str) -> Path:
        return self._folder / f"folder-{self._machine}-{note_id}"

    def _read(self, note_id: str) -> str:
        mark = self._disk.in_time(lambda: _text_of(self._path(note_id)))
        return mark if WHOLE_NAME.fullmatch(mark) else ""

    def _write(self, note_id: str, mark: str) -> bool:
        try:
            self._disk.in_time(lambda: write_whole(self._path(note_id), mark.encode()))
        except TimeoutError:
            raise
        except OSError as error:
            self._disk.warn(error)
            return False
        return True

    def _progress_files(self, store_id: str) -> list[tuple[Path, NotesDisk]]:
        name = f"progress-{self._machine}-{store_id}"
        return [(folder / name, disk) for folder, disk in self._progress_disks.items()]

    def _write_progress_soon(self, store_id: str) -> None:
        for path, disk in self._progress_files(store_id):
            if path not in self._unwritten:
                self._unwritten.add(path)
                disk.thread.submit(self._write_progress, store_id, path, disk)

    def _write_progress(self, store_id: str, path: Path, disk: NotesDisk) -> None:
        self._unwritten.discard(path)
        data = msgspec.json.encode(self._progress[store_id])
        try:
            with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600), "wb") as file:
                file.write(data.ljust(PROGRESS_BYTES))
        except OSError as error:
            if disk is self._disk:  # Status tells of a data folder's troubles.
                disk.warn(error)
            with suppress(OSError):
                path.unlink()  # An old note would speak for an old store.


def _read_if_writable(path: Path) -> bytes:
    """A note that can be neither renewed nor removed may be old, and would speak for an old store."""
    with os.fdopen(os.open(path, os.O_RDWR), "rb") as file:
        return file.read()


def _text_of(path: Path) -> str:
    with suppress(OSError):
        return path.read_text(errors="replace")
    return ""
