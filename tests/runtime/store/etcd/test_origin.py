"""No member's disk is erased for a store that lacks what it has, or started together with another store's."""

import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from msgspec import msgpack

from bondchain.protocol.ledger import Cluster, Ledger, Lineage
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.log import LogState
from bondchain.runtime.store.etcd.origin import OriginNote, StoreOrigin
from bondchain.runtime.store.etcd.start_rules import EtcdPhase, EtcdReport, StartStep, decide
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster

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
        Ledger.LINEAGE_KEY: Lineage(dict(earlier)),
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


def test_nor_is_the_newer_store_erased_for_a_backup(cluster):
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


def test_a_member_that_has_missed_some_terms_joins(cluster):
    cluster.kill("c0")
    save(cluster, last_job=3, first=6, second=7, third=9)
    cluster.start("c0")
    cluster.wait_until_serving()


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
