"""No member's disk is erased for a store that lacks what it has, or started together with another store's."""

import shutil
from collections.abc import Iterator
from contextlib import closing
from itertools import product
from pathlib import Path

import pytest
from msgspec import msgpack

from bondchain.protocol.ledger import Cluster, Ledger, RecentTerms
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.database import read_applied_index
from bondchain.runtime.store.etcd.log import LogState, read_disk
from bondchain.runtime.store.etcd.origin import OriginNote, StoreOrigin, last_logged_progress
from bondchain.runtime.store.etcd.padding import append_empty_entry
from bondchain.runtime.store.etcd.start_rules import EtcdPhase, EtcdReport, StartStep, decide
from bondchain.runtime.store.etcd.store import EtcdStore
from bondchain.runtime.store.etcd.survey import Question
from bondchain.runtime.store.folder import stores_set_aside
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster
from tests.runtime.store.etcd.test_database import put

LACKS = "its disk holds runs that the others' store lacks"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[EtcdCluster]:
    with running_cluster(tmp_path) as cluster:
        save(cluster, last_job=1, first=5)
        yield cluster


def save(cluster: EtcdCluster, last_job: int, **counts: int) -> None:
    """As if these terms had saved so often."""
    *earlier, last = ("", 0), *counts.items()
    keys = {
        Ledger.CLUSTER_KEY: Cluster(last_job),
        Ledger.RECENT_TERMS_KEY: RecentTerms(dict(earlier)),
        Ledger.PROGRESS_KEY: last,
    }
    cluster.write(**{key: msgpack.encode(value) for key, value in keys.items()})
    for note in (OriginNote(cluster.disk(name)) for name in cluster.members):
        eventually(lambda note=note: (origin := note.read()) and last in origin.counts.items())


def swap(cluster: EtcdCluster, *names: str) -> None:
    """Give these stopped members their other disks, which are blank at first."""
    for name in names:
        disk, other = cluster.disk(name), cluster.disk(name).with_name("backup")
        other.mkdir(exist_ok=True)
        aside = disk.rename(disk.with_name("aside"))
        other.rename(disk)
        aside.rename(other)


def restart_with_other_disks(cluster: EtcdCluster) -> None:
    cluster.kill(*cluster.names)
    swap(cluster, *cluster.names)
    cluster.start(*cluster.names)
    cluster.wait_until_serving()


def put_back_one_and_then_the_others(cluster: EtcdCluster) -> None:
    cluster.kill("c0")
    swap(cluster, "c0")
    cluster.start("c0")
    eventually(lambda: LACKS in cluster.members["c0"].state or cluster.members["c0"].serving)
    assert not cluster.members["c0"].serving
    cluster.kill("c1", "c2")
    swap(cluster, "c1", "c2")
    cluster.start("c1", "c2")
    cluster.wait_until_serving()


@pytest.mark.parametrize("has_notes", [True, False])
def test_a_disk_that_is_mounted_late_is_not_erased_for_a_blank_store(cluster, has_notes):
    """An earlier release left no notes. Its log then has to be the longer one, as a used store's is."""
    with closing(EtcdClient(cluster.config, cluster.config.coordinators)) as client:
        for _ in range(0 if has_notes else 200):
            eventually(lambda: client.call("kv/put", {"key": b"filler"}))
    real = cluster.contents()
    restart_with_other_disks(cluster)
    for name in () if has_notes else cluster.names:
        (cluster.disk(name).with_name("backup") / "origin.json").unlink()
    put_back_one_and_then_the_others(cluster)
    assert cluster.contents() == real


def test_the_newer_store_is_not_erased_for_a_backup(cluster):
    cluster.kill(*cluster.names)
    for name in cluster.names:
        shutil.copytree(cluster.disk(name), cluster.disk(name).with_name("backup"))
    cluster.start(*cluster.names)
    cluster.wait_until_serving()
    save(cluster, last_job=1, first=5, second=7)
    newer = cluster.contents()
    restart_with_other_disks(cluster)
    save(cluster, last_job=2, first=5, restored=9)
    put_back_one_and_then_the_others(cluster)
    assert cluster.contents() == newer


@pytest.mark.parametrize("how", ["plainly", "with notes that lag", "with entries that make no revision"])
def test_the_newer_store_is_not_started_with_a_backup_that_has_run_for_longer_and_saved_nothing(
    cluster, monkeypatch, how
):
    notes_lag, makes_revisions = how == "with notes that lag", how != "with entries that make no revision"
    for name in cluster.names:
        cluster.back_up(name)
    put(cluster, 0 if makes_revisions else 50)
    save(cluster, last_job=2, first=7)
    newer = cluster.contents()
    if not makes_revisions:  # As if the ends of the logs were too far apart to be compared.
        monkeypatch.setattr("bondchain.runtime.store.etcd.log._TAIL_ENTRIES", 0, raising=False)
    if notes_lag:
        monkeypatch.setattr(OriginNote, "update", lambda *_: None)
    restart_with_other_disks(cluster)
    with closing(EtcdClient(cluster.config, cluster.config.coordinators)) as client:
        for _ in range(0 if makes_revisions else 100):
            eventually(lambda: append_empty_entry(client) or True)
        put(cluster, 50 if makes_revisions else 1)
        revision = int(eventually(lambda: client.call("kv/range", {"key": b"any"}))["header"]["revision"])
    for note in () if notes_lag else map(OriginNote, map(cluster.disk, cluster.names)):
        eventually(lambda note=note: (origin := note.read()) and origin.revision >= revision)
    cluster.kill(*cluster.names)
    ids = {name: read_disk(cluster.disk(name).with_name("backup")).member_id for name in cluster.names}
    first = next(name for name in cluster.names if read_disk(cluster.disk(name)).member_id == ids[name])
    swap(cluster, first)
    cluster.start(*cluster.names)
    members = cluster.members.values()
    eventually(lambda: any(each.pid or "hold different stores" in each.state for each in members))
    assert not any(each.pid for each in members)
    others = set(cluster.names) - {first}
    cluster.kill(*others)
    swap(cluster, *others)
    cluster.start(*others)
    cluster.wait_until_serving()
    assert cluster.contents() == newer


def test_one_that_differs_only_by_its_last_half_second_is_set_aside_each_time_and_never_replaced(cluster):
    """Its note is that of a member which has only lagged, and its last commit may have been refused."""
    note = (cluster.disk("c0") / "origin.json").read_bytes()
    for name in cluster.names:
        cluster.back_up(name)
    save(cluster, last_job=1, first=6)
    eventually(lambda: last_logged_progress(cluster.disk("c0")) == ("first", 6))
    restart_with_other_disks(cluster)
    (newer := cluster.disk("c0").with_name("backup")).joinpath("origin.json").write_bytes(note)
    for _ in range(2):
        cluster.kill("c0")
        cluster.spoil("c0", "empty")
        shutil.copytree(newer, cluster.disk("c0"))
        cluster.start("c0")
        cluster.wait_until_serving()
    assert [last_logged_progress(each) for each in set_aside(cluster)] == [("first", 6)] * 2


def set_aside(cluster: EtcdCluster) -> list[Path]:
    return list(map(Path, stores_set_aside(cluster.disk("c0").parent)))


def test_a_disk_that_differs_only_by_its_last_commits_is_set_aside_and_can_be_put_back(cluster, monkeypatch):
    cluster.kill(*cluster.names)
    for name in cluster.names:
        shutil.copytree(cluster.disk(name), cluster.disk(name).with_name("backup"))
    cluster.start(*cluster.names)
    cluster.wait_until_serving()
    save(cluster, last_job=1, first=5)  # Each has a note again.
    lagging_note = eventually(lambda: OriginNote(cluster.disk("c0")).read())
    save(cluster, last_job=1, first=6)
    eventually(lambda: last_logged_progress(cluster.disk("c0")) == ("first", 6))
    newer = cluster.contents()
    restart_with_other_disks(cluster)
    assert not set_aside(cluster)
    cluster.kill("c0")
    swap(cluster, "c0")
    monkeypatch.setattr(OriginNote, "read", lambda _: lagging_note)
    for _ in range(2):  # A plain restart leaves it there.
        cluster.start("c0")
        cluster.wait_until_serving()
        cluster.kill("c0")
    cluster.kill("c1", "c2")
    monkeypatch.undo()
    cluster.spoil("c0", "empty")
    (aside,) = set_aside(cluster)
    aside.rename(cluster.disk("c0"))
    assert last_logged_progress(cluster.disk("c0")) == ("first", 6)
    swap(cluster, "c1", "c2")
    cluster.start(*cluster.names)
    cluster.wait_until_serving()
    assert cluster.contents() == newer


def test_a_member_that_has_missed_some_terms_joins(cluster):
    cluster.kill("c0")
    save(cluster, last_job=3, first=6, second=7, third=9)
    cluster.start("c0")
    cluster.wait_until_serving()
    assert not set_aside(cluster)


def wait_until_all_serve(cluster: EtcdCluster) -> None:
    """It fails as soon as one refuses to join."""
    members = cluster.members.values()
    eventually(lambda: all(each.serving for each in members) or any(LACKS in each.state for each in members))
    assert not [name for name, member in cluster.members.items() if LACKS in member.state]


def save_into_every_database(cluster: EtcdCluster) -> None:
    """Afterwards each is ahead of all logs as they are now."""
    disks = list(map(cluster.disk, cluster.names))
    last_index = max(read_disk(disk).last_index for disk in disks)
    save(cluster, last_job=2, first=7)
    eventually(lambda: min(map(read_applied_index, disks)) > last_index)


def test_a_disk_whose_log_cannot_be_read_is_not_started_with_another_stores(cluster):
    restart_with_other_disks(cluster)
    cluster.kill("c0")
    swap(cluster, "c0")
    with next(cluster.disk("c0").glob("member/wal/*.wal")).open("r+b") as file:
        file.write(b"\xff" * 64)
    cluster.start("c0")
    eventually(lambda: LACKS in cluster.members["c0"].state or cluster.members["c0"].serving)
    assert not cluster.members["c0"].serving


def test_a_flipped_bit_in_its_note_keeps_no_member_out(cluster):
    cluster.kill("c0")
    path, note = cluster.disk("c0") / "origin.json", OriginNote(cluster.disk("c0"))
    intact, origin = path.read_bytes(), note.read()
    for at, bit in product(range(len(intact.rstrip())), range(8)):
        path.write_bytes(intact[:at] + bytes([intact[at] ^ 1 << bit]) + intact[at + 1 :])
        assert note.read() in (None, origin)
    path.write_bytes(intact.replace(b'"last_job":1', b'"last_job":3'))
    cluster.start("c0")
    wait_until_all_serve(cluster)


@pytest.mark.parametrize("place", ["key", "value"])
def test_a_flipped_bit_in_the_name_of_the_store_keeps_no_member_out(cluster, place):
    founding = eventually(OriginNote(cluster.disk("c0")).read).founding
    save_into_every_database(cluster)
    cluster.kill(*cluster.names)
    longest = max(cluster.names, key=lambda name: (read_disk(cluster.disk(name)).progress, name))
    intact = b"founding" if place == "key" else bytes.fromhex(founding)
    database = cluster.disk(longest) / "member/snap/db"
    assert intact in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(intact, bytes([intact[0] ^ 1]) + intact[1:]))
    cluster.start(*cluster.names)
    wait_until_all_serve(cluster)
    for member in cluster.config.coordinators:
        with closing(EtcdStore(cluster.config, [member])) as store:
            assert eventually(store.founding) == founding


@pytest.mark.parametrize("harm", ["copied while it ran", "garbled database", "garbled log"])
def test_an_unsound_disk_joins_once_its_loss_is_accepted(cluster, harm):
    for name in cluster.names:
        cluster.back_up(name)
    save_into_every_database(cluster)
    cluster.kill(*cluster.names)
    if harm == "copied while it ran":
        for name, later in product(cluster.names, ["member/snap/db", "origin.json"]):
            shutil.copy(cluster.disk(name) / later, cluster.disk(name).with_name("backup") / later)
        for name in "c1", "c2":
            cluster.spoil(name, "old")
    else:
        pattern = "member/wal/*.wal" if harm == "garbled log" else "member/snap/db"
        for name in "c1", "c2":
            with next(cluster.disk(name).glob(pattern)).open("r+b") as file:
                file.write(b"\xff" * 2**14)
    cluster.spoil("c0", "old")
    cluster.start(*cluster.names)
    cluster.wait_until_saying("c0", ". Put ")
    for member in cluster.members.values():
        member._answer(Question(give_up=[]))  # The command itself may miss a guard that is slow.
    wait_until_all_serve(cluster)


BACKUP = StoreOrigin("ours", 1, {"": 0, "first": 5})
NEWER = StoreOrigin("ours", 2, {"": 0, "first": 6, "second": 7})


@pytest.mark.parametrize(
    ("other", "is_one_store"),
    [
        (BACKUP, True),
        (StoreOrigin("ours"), True),
        (None, True),
        (StoreOrigin("ours", 9, {"much later": 900, "last": 901}), True),
        (StoreOrigin("blank"), False),
        (StoreOrigin("ours", 3, {"": 0, "first": 5, "restored": 30}), False),
    ],
)
def test_only_the_disks_of_one_store_are_started_together(other, is_one_store):
    names, voters = ["c0", "c1", "c2"], frozenset(range(3))
    reports = [
        EtcdReport(name, EtcdPhase.STOPPED, LogState(at, 2, 2, 10 + at, 5, voters, voters), origin=origin)
        for at, (name, origin) in enumerate(zip(names, [NEWER, NEWER, other], strict=True))
    ]
    decision = decide("c2", names, reports)
    assert decision.step is (StartStep.RESUME if is_one_store else StartStep.WAIT)
    assert ("hold different stores" in decision.reason) != is_one_store
