"""A machine's own note of which data folder it has had, so that it can tell a bare mount point from its disk.

The ledger has such a mark too, but a store that is put back may be older than the machine. The note lies
outside the data folder, beside `last-job`. There is one for each store, so a blank one overwrites nothing,
and one for each time that the operator has said that the disk may be new.
"""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from bondchain.config.cluster import Config
from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.protocol.files import WHOLE_NAME, folder_of, is_sound
from bondchain.runtime.store.founded import NotesDisk, flag_path
from bondchain.system.files import write_whole


class FolderNote:
    """It lasts as long as this object does."""

    def __init__(self, machine: str) -> None:
        self._machine = machine
        self._marks: dict[str, str] = {}  # By note.

    def after_scan(self, note_id: str, expected_mark: str, found: Collection[str]) -> str:
        """Note the first folder, and any that the store has since accepted. Returns the noted mark."""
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
        if mark != before:
            self._write(note_id, mark)
            self._marks[note_id] = mark
        return mark

    def _read(self, note_id: str) -> str:
        return ""

    def _write(self, note_id: str, mark: str) -> None:
        pass


class DurableFolderNote(FolderNote):
    """A machine that cannot keep the file still works, so an error or a hung disk is only logged."""

    def __init__(self, config: Config, machine: str) -> None:
        super().__init__(machine)
        self._folder = flag_path(config).parent
        self._disk = NotesDisk(self._folder)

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

    def _write(self, note_id: str, mark: str) -> None:
        try:
            self._disk.in_time(lambda: write_whole(self._path(note_id), mark.encode()))
        except TimeoutError:
            raise
        except OSError as error:
            self._disk.warn(error)


def _text_of(path: Path) -> str:
    with suppress(OSError):
        return path.read_text(errors="replace")
    return ""
