"""`bondchain format` adds one mark to a folder, and harms nothing that is there."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from bondchain.errors import BadInput
from bondchain.launch import one_host
from bondchain.launch.this_host import new_data_folders
from bondchain.protocol.files import DAMAGED, FORMATTED, is_formatted, is_vouched_for, store_mark_folder
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.formatting import FormatReminder, format_folder, format_own_folder, marks_in
from tests.command import BONDCHAIN


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_formatting_twice_adds_one_mark_and_keeps_every_file(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    disk.write("r1/points", ".point", lambda file: file.write(b"saved"))
    disk.mark(store_mark_folder("ab12")), disk.record_drain("1")
    (tmp_path / "revocations").write_text("a line")
    before = contents(tmp_path)
    said = [subprocess.check_output([BONDCHAIN, "format", tmp_path], text=True) for _ in range(2)]
    assert "is now formatted" in said[0] and "formatted already" in said[1]
    (new,) = contents(tmp_path).items() - before.items()
    assert new[0].parent == tmp_path / FORMATTED and before.items() < contents(tmp_path).items()


def test_a_new_folder_is_made_and_is_private(tmp_path):
    assert format_folder(folder := tmp_path / "m1")
    assert is_formatted(marks_in(folder)) and folder.stat().st_mode & 0o077 == 0


def test_a_folder_that_is_named_by_mistake_stays_open_to_its_users(tmp_path):
    tmp_path.chmod(0o755)
    assert format_folder(tmp_path) and tmp_path.stat().st_mode & 0o777 == 0o755


@pytest.mark.parametrize(
    ("name", "says"),
    [("file", "is not a folder"), ("unmounted/m1", "there is no folder"), ("dangling", "cannot format it")],
)
def test_what_cannot_be_a_data_folder_is_refused_and_nothing_is_made(tmp_path, name, says):
    (tmp_path / "file").write_text("kept"), (tmp_path / "dangling").symlink_to(tmp_path / "nowhere")
    with pytest.raises(BadInput, match=says):
        format_folder(tmp_path / name)
    assert {path.name for path in tmp_path.iterdir()} == {"file", "dangling"}
    assert (tmp_path / "file").read_text() == "kept"


def test_root_does_not_format_another_users_folder(tmp_path, monkeypatch):
    class OthersPath(type(tmp_path)):
        def stat(self, **options):
            found = super().stat(**options)
            return os.stat_result((*found[:4], 1000, *found[5:]))

    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(BadInput, match="does not belong to root"):
        format_folder(OthersPath(tmp_path))
    assert not contents(tmp_path)


def test_a_rotten_mark_still_counts_and_a_stray_file_does_not(tmp_path):
    (tmp_path / FORMATTED).mkdir(parents=True), (tmp_path / FORMATTED / "my.mark").touch()
    assert marks_in(tmp_path) == ()
    format_folder(tmp_path)
    (mark,) = marks_in(tmp_path)
    (tmp_path / mark).rename(tmp_path / (mark + DAMAGED))
    assert marks_in(tmp_path) == (mark,)


def test_a_cluster_formats_its_own_folders_but_not_one_that_a_link_leads_out_to(tmp_path):
    (cluster := tmp_path / "cluster").mkdir(), (bare := tmp_path / "bare").mkdir()
    (cluster / "m1").symlink_to(bare)
    with ThreadPoolExecutor(8) as nodes:
        list(nodes.map(lambda name: format_own_folder(cluster / name, cluster), ["m0"] * 8 + ["m1"]))
    assert len(marks_in(cluster / "m0")) == 1 and not contents(bare)


def test_the_log_names_the_command_once_each_time_that_a_folder_is_blank(tmp_path, caplog):
    reminder = FormatReminder(tmp_path)
    format_folder(tmp_path)
    for marks in marks_in(tmp_path), (), (), marks_in(tmp_path), ():
        reminder.see(marks)
    assert caplog.text.count(f"bondchain format {tmp_path}") == 2


def test_a_cluster_that_has_had_jobs_formats_no_folder_that_may_be_a_bare_mount_point(tmp_path):
    config = one_host.configure(tmp_path, one_host.HostOptions(3, machines=3))
    used, bare, missing = (each.data_dir for each in config.machines)
    bare.mkdir(parents=True)
    assert new_data_folders(config) == {used, bare, missing}
    Disk(FileSystem(used)).mark(store_mark_folder("a"))
    assert new_data_folders(config) == {missing}
    for folder in used, bare, missing:
        format_own_folder(folder, tmp_path)
    assert [is_vouched_for(marks_in(each)) for each in (used, bare, missing)] == [False, False, True]


def test_the_operator_can_format_a_folder_that_an_upgrade_has_marked(tmp_path):
    Disk(FileSystem(tmp_path)).mark(FORMATTED)
    assert not is_vouched_for(marks_in(tmp_path))
    assert format_folder(tmp_path) and is_vouched_for(marks_in(tmp_path))
