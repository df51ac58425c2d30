"""Other logins can read nothing of a cluster's, and cannot plant anything in its folder."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from bondchain.errors import BadInput
from bondchain.system import files
from bondchain.system.files import filled_whole, is_empty_folder
from tests.command import bondchain
from tests.etcd_cluster import eventually
from tests.service.clusters import bell, files_in, one_host


@pytest.fixture(autouse=True)
def usual_mask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def open_to_others(folder: Path) -> set[str]:
    found = set()
    for path in [*(Path(at) for at, _, _ in os.walk(folder)), *files_in(folder)]:
        with suppress(FileNotFoundError):  # A running cluster removes files.
            found |= {str(path.relative_to(folder))} if path.stat().st_mode & 0o077 else set()
    return found


def run_in(folder: Path):
    return bondchain(
        "run", bell(folder.parent), "--max-bond", 2, "--nodes", 2, "--machines", 2, "--dir", folder
    )


def test_all_that_a_run_leaves_is_private(tmp_path):
    assert run_in(tmp_path / "run").returncode == 0
    assert open_to_others(tmp_path / "run") == set()


def test_an_older_folder_is_closed_but_what_else_it_holds_is_left_alone(tmp_path):
    folder = tmp_path / "run"
    assert run_in(folder).returncode == 0
    (folder / "notes").touch()
    for path in {folder, *folder.iterdir()} - {folder / "keys"}:
        path.chmod(0o755)
    assert run_in(folder).returncode == 0
    assert open_to_others(folder) == {".", "notes"}


def test_a_folder_that_others_can_write_to_is_refused(tmp_path):
    (folder := tmp_path / "run").mkdir()
    folder.chmod(0o1777)
    done = run_in(folder)
    assert done.returncode == 2 and "other users can write" in done.stderr
    assert not list(folder.iterdir())


def test_a_clusters_log_is_rotated_and_its_processes_write_on(tmp_path):
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        log = cluster.folder / "log"
        with log.open("a") as file:
            file.write("an old line\n" * 2**20)
        eventually(lambda: log.stat().st_size < 2**20)
        cluster.user("ada")
        assert "added a token" in log.read_text() and "\0" not in log.read_text()
        assert "an old line" in (cluster.folder / "log.1").read_text()


def test_a_file_is_replaced_only_if_that_is_allowed_and_no_draft_is_left(tmp_path):
    path = tmp_path / "key"
    files.write_whole(path, b"first", replace=False)
    with pytest.raises(FileExistsError):
        files.write_whole(path, b"second", replace=False)
    assert path.read_bytes() == b"first" and open_to_others(tmp_path) <= {"."}
    files.write_whole(path, b"third", mode=0o644)
    assert path.read_bytes() == b"third" and open_to_others(tmp_path) - {"."} == {"key"}
    assert list(tmp_path.iterdir()) == [path]


def test_an_output_that_cannot_be_written_leaves_the_earlier_one(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(28, "No space left on device")

    files.write_output(out := tmp_path / "out.json", b"earlier")
    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(BadInput, match="No space"):
        files.write_output(out, b"later")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"earlier"]


def test_an_output_keeps_its_mode_and_the_link_to_it(tmp_path):
    (out := tmp_path / "out.json").touch(0o640)
    (link := tmp_path / "link").symlink_to(out)
    mode = out.stat().st_mode
    files.write_output(link, b"later")
    assert link.is_symlink() and (out.read_bytes(), out.stat().st_mode) == (b"later", mode)


def test_each_new_folder_is_made_durable_in_its_parent(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "sync", (synced := []).append)
    files.make_folder(tmp_path / "runs" / "first")
    assert set(synced) == {tmp_path, tmp_path / "runs"}


def test_an_output_that_cannot_be_replaced_is_written_in_place(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(16, "Device or resource busy")  # As of a file that is mounted into a container.

    files.write_output(longest := tmp_path / ("x" * 255), b"result")
    (mounted := tmp_path / "out.json").touch()
    monkeypatch.setattr(os, "replace", refuse)
    files.write_output(mounted, b"result")
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == {
        longest: b"result",
        mounted: b"result",
    }


def test_a_folder_that_exists_is_never_replaced(tmp_path):
    """A mount point cannot be, and a working folder must not be."""
    before = tmp_path.stat().st_ino
    with filled_whole(tmp_path) as draft:
        assert draft.is_relative_to(tmp_path), "its parent may be on another disk, or not ours"
        (draft / "a").touch()
        (draft / "b").mkdir()
        assert is_empty_folder(tmp_path), "a writer that is killed now must not be in the way of the next"
    assert tmp_path.stat().st_ino == before and sorted(each.name for each in tmp_path.iterdir()) == ["a", "b"]


@pytest.mark.parametrize("name", ["", "new"])
def test_two_writers_never_mix_their_files(tmp_path, name):
    with pytest.raises(OSError, match="not empty"), filled_whole(tmp_path / name) as slow:
        (slow / "a").touch()
        with filled_whole(tmp_path / name) as quick:
            (quick / "b").touch()
    assert [each.name for each in (tmp_path / name).iterdir()] == ["b"]


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_an_output_to_a_redirected_stream_takes_its_place_in_it(tmp_path, stream, mode, is_linked):
    (link := tmp_path / "link").symlink_to(f"/dev/{stream}")
    program = (
        "import sys, pathlib; from bondchain.system.files import write_output\n"
        f"print('before', file=sys.{stream})\n"
        f"write_output(pathlib.Path('{link if is_linked else link.readlink()}'), b'the result\\n')\n"
        f"print('after', file=sys.{stream})"
    )
    (log := tmp_path / "log").write_text("earlier\n")
    with log.open(mode) as file:
        subprocess.run([sys.executable, "-c", program], check=True, **{stream: file})
    assert log.read_text() == "earlier\n" * (mode == "a") + "before\nthe result\nafter\n"


@pytest.mark.parametrize("name", ["/dev/fd/3", "descriptors/3", "/proc/self/fd/3", "//dev/fd/3", "log"])
def test_an_output_to_any_inherited_descriptor_is_appended_under_any_name(tmp_path, name):
    (tmp_path / "descriptors").symlink_to("/dev/fd")
    (log := tmp_path / "log").write_text("earlier\n")
    program = (
        f"import pathlib, bondchain.system.files as f; f.write_output(pathlib.Path('{name}'), b'result')"
    )
    subprocess.run(["sh", "-c", '"$0" -c "$1" 3>>log', sys.executable, program], check=True, cwd=tmp_path)
    assert log.read_text() == "earlier\nresult"
