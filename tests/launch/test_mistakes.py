"""An operator's honest mistakes with the steps of docs/operating/. Once undone, each has cost nothing."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.launch.one_host import HostCluster, HostOptions, load_config, read_store
from bondchain.results.ladder import Ladder
from bondchain.runtime.store.sqlite import accept_loss
from bondchain.runtime.store.store import read_ledger
from tests.etcd_cluster import eventually
from tests.launch.test_data_folders import finish, remove_marks, running
from tests.service.clusters import bell, submission

Mistake = Callable[[Path, Path], None]  # Given the cluster's folder and a backup of it.


def climb(client: Client, folder: Path, *caps: int) -> None:
    asked = submission(caps[-1], key="ladder", ladder=Ladder(caps), keep_state=True)
    client.wait(client.submit(bell(folder.parent), asked))


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """It has a stopped `cluster`, and a `backup` of that from before its ladder was extended."""
    top = tmp_path_factory.mktemp("mistakes")
    with running(folder := top / "cluster") as client:
        climb(client, folder, 2, 4)
    shutil.copytree(folder, top / "backup")
    with running(folder) as client:
        climb(client, folder, 2, 4, 8)
    return top


@contextmanager
def in_place_of(path: Path, other: Path) -> Iterator[None]:
    aside = path.rename(path.with_name("aside"))
    shutil.copytree(other, path)
    yield
    shutil.rmtree(path)
    aside.rename(path)


def restore_only_the_store(folder: Path, backup: Path) -> None:
    with in_place_of(folder / "coordinator", backup / "coordinator"), running(folder) as client:
        eventually(lambda: client.status("r1").stray_count)
        climb(client, folder, 2, 4, 8)


def restore_only_the_database_and_accept_the_loss(folder: Path, backup: Path) -> None:
    shutil.copytree(folder / "coordinator", mixed := backup.with_name("mixed"))
    (mixed / "store.sqlite-shm").unlink(missing_ok=True)
    for name in "store.sqlite", "store.sqlite-wal":
        shutil.copy(backup / "coordinator" / name, mixed)
    with in_place_of(folder / "coordinator", mixed):
        accept_loss(load_config(folder).sqlite_path, is_meant=True)
        with running(folder) as client:
            climb(client, folder, 2, 4, 8)


def restore_only_the_data_folders(folder: Path, backup: Path) -> None:
    with in_place_of(folder / "machines", backup / "machines"), running(folder) as client:
        eventually(lambda: any("are missing there" in each for each in client.status("r1").warnings))


def swap_two_disks(folder: Path, _: Path) -> None:
    first, second = folder / "machines/m0", folder / "machines/m1"
    aside = first.rename(folder / "aside")
    second.rename(first)
    aside.rename(second)
    with running(folder) as client:
        finish(client, folder)


def remove_the_marks_and_the_keys_for_no_reason(folder: Path, _: Path) -> None:
    remove_marks(folder)
    shutil.rmtree(folder / "keys")
    with running(folder) as client:
        assert finish(client, folder) == "r2"


def start_with_fewer_machines(folder: Path, _: Path) -> None:
    with HostCluster(HostOptions(1, machines=1, folder=folder)) as cluster:
        finish(Client.as_operator(cluster.config, patience_s=120), folder)


def drain_everything_and_wipe_a_disk_without_waiting(folder: Path, _: Path) -> None:
    with running(folder) as client:
        eventually(lambda: all(each.nodes for each in client.machines()))
        for machine in "m0", "m1":
            client.declare(machine, "draining")
    shutil.rmtree(folder / "machines/m1")
    with running(folder) as client:
        for machine in "m0", "m1":
            client.declare(machine, "serving")


def call_a_machine_gone_whose_disk_is_not_mounted(folder: Path, _: Path) -> None:
    (blank := folder.with_name("blank")).mkdir()
    with in_place_of(folder / "machines/m1", blank), running(folder) as client:
        with suppress(BadInput):  # It is refused once the machine has listed its files.
            client.declare("m1", "gone")
        finish(client, folder)


MISTAKES: list[Mistake] = [
    restore_only_the_store,
    restore_only_the_database_and_accept_the_loss,
    restore_only_the_data_folders,
    swap_two_disks,
    remove_the_marks_and_the_keys_for_no_reason,
    start_with_fewer_machines,
    drain_everything_and_wipe_a_disk_without_waiting,
    call_a_machine_gone_whose_disk_is_not_mounted,
]


@pytest.mark.parametrize("mistake", MISTAKES, ids=lambda each: each.__name__)
def test_the_result_and_the_kept_state_outlast_it(original: Path, tmp_path: Path, mistake: Mistake) -> None:
    folder, backup = (shutil.copytree(original / name, tmp_path / name) for name in ("cluster", "backup"))
    saved = read_ledger(lambda prefix: read_store(folder, prefix)).saved
    mistake(folder, backup)
    with running(folder) as client:
        assert [rung.max_bond for rung in client.result("r1").rungs] == [2, 4, 8]
        assert len(list(client.state("r1"))) == 2
        files = [name for each in saved.values() for name in each.copies]
        eventually(lambda: all(len(list(folder.glob(f"machines/*/{name}"))) == 2 for name in files))
