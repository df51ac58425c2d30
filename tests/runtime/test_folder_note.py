"""A machine remembers its data folder, whatever store serves and whatever is mounted."""

from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.runtime.folder_note import DurableFolderNote
from tests.etcd_cluster import etcd_config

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


def test_a_note_that_cannot_be_written_fails_no_scan(tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("BONDCHAIN_NOTES", str(tmp_path / "absent"))
    assert DurableFolderNote(etcd_config(tmp_path), "m1").after_scan("ours", "", {DISK}) == DISK
    assert "cannot keep a note" in caplog.text
