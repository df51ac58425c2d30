"""A machine's own note of the store's last commit: see protocol/cluster/progress_notes.py.

It lies beside `last-job`, and also in the data folder, where it cannot be put back without the files for
which it speaks. There is one for each store, so a blank one overwrites nothing.
"""

import os
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from bondchain.config.cluster import Config
from bondchain.protocol.messages import FileOrders, ProgressNote
from bondchain.runtime.store.founded import NotesDisk, flag_path

PROGRESS_BYTES = 512  # One sector, which is overwritten in place: that works on a full disk too.


class FolderNote:
    """It lasts as long as this object does."""

    def __init__(self, machine: str) -> None:
        self._machine = machine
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
