"""A store and its data folders know each other, so that one being away costs the other nothing."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.launch.one_host import HostCluster, HostOptions, load_config
from bondchain.protocol.names import short_id
from bondchain.runtime.disk import Disk, FileSystem
from tests.etcd_cluster import eventually
from tests.service.clusters import bell, submission


@contextmanager
def running(folder: Path) -> Iterator[Client]:
    with HostCluster(HostOptions(2, machines=2, folder=folder)) as cluster:
        yield Client.as_operator(cluster.config, patience_s=120)


def finish(client: Client, folder: Path) -> str:
    client.wait(run := client.submit(bell(folder.parent), submission()))
    return short_id(run)


def saved_files(folder: Path) -> set[Path]:
    return {*folder.glob("machines/*/r1-*/input/*"), *folder.glob("machines/*/r1-*/points/*")}


def remove_marks(folder: Path) -> None:
    for marks in folder.glob("machines/*/identity"):
        shutil.rmtree(marks)


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    """Of a cluster that has finished r1 and is stopped."""
    with running(folder := tmp_path / "cluster") as client:
        finish(client, folder)
        eventually(lambda: len(list(folder.glob("machines/*/identity/store-*/*.mark"))) == 2)
    return folder


@contextmanager
def with_a_blank_store(folder: Path) -> Iterator[Client]:
    """Afterwards the real store is back, and must find its run as it was."""
    before, away = saved_files(folder), (folder / "coordinator").rename(folder.with_name("away"))
    with running(folder) as client:
        yield client
    shutil.rmtree(folder / "coordinator")
    away.rename(folder / "coordinator")
    with running(folder) as client:
        assert client.result("r1").observables and saved_files(folder) == before
        finish(client, folder)


def test_a_blank_store_is_refused_the_folders_of_another(folder: Path) -> None:
    with with_a_blank_store(folder) as client, pytest.raises(BadInput, match="belong to another store"):
        client.submit(bell(folder.parent), submission())


def test_beside_folders_with_no_marks_a_blank_store_gives_out_no_id_again(folder: Path) -> None:
    """So it is for folders of earlier releases, and after the operator has removed the marks."""
    remove_marks(folder)
    with with_a_blank_store(folder) as client:
        assert finish(client, folder) == "r2"
        client.delete("r2")
        eventually(lambda: not list(folder.glob("machines/*/r2-*")))


def test_folders_with_no_marks_are_adopted(folder: Path) -> None:
    remove_marks(folder)
    with running(folder) as client:
        eventually(lambda: len(list(folder.glob("machines/*/identity/store-*/*.mark"))) == 2)
        assert client.result("r1").observables


def test_disks_that_are_mounted_late_cost_nothing(folder: Path) -> None:
    before, away = saved_files(folder), (folder / "machines").rename(folder.with_name("away"))
    with running(folder) as client:
        eventually(lambda: any("are missing there" in each for each in client.status("r1").warnings))
    shutil.rmtree(folder / "machines", ignore_errors=True)
    away.rename(folder / "machines")
    with running(folder) as client:
        assert client.result("r1").observables and saved_files(folder) == before


def test_nothing_is_saved_in_place_of_a_folder_that_has_been_moved(tmp_path: Path) -> None:
    disk = Disk(FileSystem(root := tmp_path / "data"))
    name = disk.write("r1/points", ".point", lambda file: file.write(b"first"))
    assert disk.scan(()) == {name}
    root.rename(tmp_path / "away")
    with pytest.raises(OSError, match="has vanished"):
        disk.write("r1/points", ".point", lambda file: file.write(b"second"))
    with pytest.raises(OSError, match="has vanished"):
        disk.scan(())
    (tmp_path / "away").rename(root)
    assert disk.scan(()) == {name}


def test_a_folder_that_is_moved_before_its_first_use_is_not_made_anew(tmp_path: Path) -> None:
    (root := tmp_path / "data").mkdir()
    disk = Disk(FileSystem(root))
    root.rename(tmp_path / "away")
    with pytest.raises(OSError, match="has vanished"):
        disk.mark("identity/machine-1")
    assert not root.exists()


def test_a_folder_that_is_moved_right_after_the_check_is_not_made_anew(tmp_path: Path) -> None:
    class MovedMeanwhile(FileSystem):
        def check_root(self) -> None:
            super().check_root()
            self.root.rename(tmp_path / "away")

    (root := tmp_path / "data").mkdir()
    with pytest.raises(FileNotFoundError):
        Disk(MovedMeanwhile(root)).mark("identity/machine-1")
    assert not root.exists()


def test_a_submission_does_not_make_anew_a_folder_that_has_been_moved(folder: Path) -> None:
    def refusal() -> str:
        with pytest.raises(Unreachable) as raised:
            Client.as_operator(load_config(folder), patience_s=0).submit(bell(folder.parent), submission())
        assert not (folder / "machines").exists()
        return str(raised.value)

    with running(folder) as client:
        assert client.result("r1").observables
        eventually(lambda: all(each.nodes for each in client.machines()))  # A later start would make it.
        away = (folder / "machines").rename(folder.with_name("away"))
        eventually(lambda: "has vanished" in refusal())
        away.rename(folder / "machines")


def test_a_blank_store_confirms_nothing_on_the_folders_that_have_never_held_a_run(folder: Path) -> None:
    """The leader's own is blank too, as it lies on the same disk as the store."""
    shutil.rmtree(folder / "coordinator")
    shutil.rmtree(folder / "machines" / "m0")
    with HostCluster(HostOptions(3, machines=3, folder=folder)) as cluster:
        client = Client.as_operator(cluster.config, patience_s=120)
        eventually(lambda: all(each.nodes for each in client.machines()))
        with pytest.raises(BadInput, match="belong to another store"):
            client.submit(bell(folder.parent), submission())


def test_a_blank_store_gives_out_no_id_again_while_every_marked_folder_is_away(folder: Path) -> None:
    for part in "coordinator", "machines":
        (folder / part).rename(folder.with_name(f"away-{part}"))
    with running(folder) as client, pytest.raises(BadInput, match=r"has had runs.*keys/last-job"):
        client.submit(bell(folder.parent), submission())
    (folder / "keys" / "last-job").unlink()  # The operator's word that they are lost for good.
    with running(folder) as client:
        assert finish(client, folder) == "r1"


def test_a_backup_gives_out_no_id_again_while_the_folders_that_know_later_runs_are_away(folder: Path) -> None:
    backup = {part: folder.with_name(f"backup-{part}") for part in ("coordinator", "machines")}
    for part, path in backup.items():
        shutil.copytree(folder / part, path)
    with running(folder) as client:
        client.wait(forgotten := client.submit(bell(folder.parent), submission()))
    for part, path in backup.items():
        shutil.rmtree(folder / part)
        path.rename(folder / part)
    with running(folder) as client:
        assert client.submit(bell(folder.parent), submission()) != forgotten
        with pytest.raises(BadInput, match=f"there is no run {forgotten}"):
            client.status(forgotten)


def test_a_new_folder_is_not_refused_for_the_notes_of_another_cluster(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("BONDCHAIN_NOTES", str(tmp_path))
    for name in "first", "second":
        with running(folder := tmp_path / name) as client:
            assert finish(client, folder) == "r1"


def test_a_word_about_a_machine_does_not_make_a_blank_store_confirm_runs(folder: Path) -> None:
    for part in "coordinator", "machines":
        (folder / part).rename(folder.with_name(f"away-{part}"))
    with running(folder) as client:
        client.declare("m1", "serving")
        with pytest.raises(BadInput, match="has had runs"):
            client.submit(bell(folder.parent), submission())
