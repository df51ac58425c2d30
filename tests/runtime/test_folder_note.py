"""A machine remembers its data folder, whatever store serves and whatever is mounted."""

import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import msgspec
import pytest

from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.protocol.messages import FileOrders, ProgressNote
from bondchain.runtime import folder_note
from bondchain.runtime.folder_note import DurableFolderNote
from tests.etcd_cluster import etcd_config, eventually

DISK, MOUNT_POINT = (f"{machine_mark_folder('m1')}/{digit * 64}-32.mark" for digit in "01")


def test_the_first_folder_is_remembered_until_its_own_store_accepts_another(tmp_path):
    config = etcd_config(tmp_path)

    def after_a_restart(store, expected, found):
        return DurableFolderNote(config, "m1").after_scan(store, expected, {found})

    assert after_a_restart("ours", "", DISK) == DISK
    assert after_a_restart("blank", MOUNT_POINT, MOUNT_POINT) == MOUNT_POINT
    assert after_a_restart("ours", "", MOUNT_POINT) == after_a_restart("ours", DISK, MOUNT_POINT) == DISK
    assert (
        after_a_restart("ours", MOUNT_POINT, MOUNT_POINT) == after_a_restart("ours", "", DISK) == MOUNT_POINT
    )


def test_a_note_that_cannot_be_written_fails_no_scan_and_vouches_for_no_folder(tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("BONDCHAIN_NOTES", str(tmp_path / "absent"))
    assert DurableFolderNote(etcd_config(tmp_path), "m1").after_scan("ours", "", {DISK}) == ""
    assert "cannot keep a note" in caplog.text


@pytest.mark.parametrize("step", [(Path, "read_text"), (folder_note, "write_whole")])
def test_nor_does_one_whose_disk_hangs_and_it_counts_once_that_is_back(tmp_path, monkeypatch, step):
    config, is_back, do = etcd_config(tmp_path), threading.Event(), getattr(*step)
    if has_note := step[0] is Path:
        DurableFolderNote(config, "m1").after_scan("ours", "", {DISK})
    note, found = DurableFolderNote(config, "m1"), {MOUNT_POINT if has_note else DISK}
    with monkeypatch.context() as patch, ThreadPoolExecutor(1) as keeper:
        patch.setattr(*step, lambda *given, **named: is_back.wait() and do(*given, **named))
        patch.setattr("bondchain.runtime.store.founded.HUNG_AFTER_S", 0.05)
        try:
            keeper.submit(lambda: [note.after_scan("ours", "", found) for _ in range(3)]).result(30)
        finally:
            is_back.set()
    eventually(lambda: note.after_scan("ours", "", found) == DISK)
    eventually(lambda: DurableFolderNote(config, "m1").after_scan("ours", "", ()) == DISK)


def test_the_next_keeper_reads_the_last_commit_of_its_store_and_takes_a_damaged_note_for_none(tmp_path):
    config, epochs = etcd_config(tmp_path), ((1, number) for number in count())
    first, second = DurableFolderNote(config, "m1"), DurableFolderNote(config, "m1")
    for note in ProgressNote("1_a_longer_name", 9, 0, 0), ProgressNote("2_b", 10, 3, 1):
        first.follow(FileOrders((1, 0), 0, store_id="ours", progress=note))
        eventually(lambda note=note: second.progress("ours", next(epochs)) == note)
    assert second.progress("blank", next(epochs)) is None
    (config.keys_dir / "progress-m1-ours").write_bytes(bytes(512))
    assert second.progress("ours", next(epochs)) is None


@pytest.mark.parametrize("put_back", ["the notes", "the data folder"])
def test_the_last_commit_is_known_though_one_of_its_two_notes_is_put_back(tmp_path, put_back):
    config, newer = etcd_config(tmp_path), ProgressNote("1_a", 9, 0, 0)
    files = {
        "the notes": config.keys_dir / "progress-m1-ours",
        "the data folder": tmp_path / "progress-m1-ours",
    }
    DurableFolderNote(config, "m1", tmp_path).follow(FileOrders((1, 0), 0, store_id="ours", progress=newer))
    eventually(lambda: all(each.exists() and each.stat().st_size for each in files.values()))
    files[put_back].write_bytes(msgspec.json.encode(ProgressNote("1_a", 8, 0, 0)))
    assert DurableFolderNote(config, "m1", tmp_path).progress("ours", (2, 0)) == newer


def test_a_note_on_a_read_only_disk_speaks_for_no_store(tmp_path, monkeypatch):
    config, epochs, really_open = (
        etcd_config(tmp_path),
        ((1, number) for number in count()),
        folder_note.os.open,
    )
    (note := DurableFolderNote(config, "m1")).follow(
        FileOrders((1, 0), 0, store_id="ours", progress=ProgressNote("1_a", 9, 0, 0))
    )
    eventually(lambda: note.progress("ours", next(epochs)))

    def open_only_to_read(path, flags, *others, **named):
        if flags & (folder_note.os.O_RDWR | folder_note.os.O_WRONLY) and "progress-" in str(path):
            raise OSError("Read-only file system")
        return really_open(path, flags, *others, **named)

    monkeypatch.setattr(folder_note.os, "open", open_only_to_read)
    assert note.progress("ours", next(epochs)) is None
