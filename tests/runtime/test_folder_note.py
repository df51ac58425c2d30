"""A machine remembers its store's last commit."""

from itertools import count

import msgspec
import pytest

from bondchain.protocol.messages import FileOrders, ProgressNote
from bondchain.runtime import folder_note
from bondchain.runtime.folder_note import DurableFolderNote
from tests.etcd_cluster import etcd_config, eventually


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
