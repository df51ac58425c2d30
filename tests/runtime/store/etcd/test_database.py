"""A backup that was made while etcd ran, with a database that is ahead of its log."""

import shutil
from contextlib import closing, suppress
from pathlib import Path

import pytest

from bondchain.errors import BadInput
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.database import read_applied_index
from bondchain.runtime.store.etcd.log import read_disk
from bondchain.runtime.store.etcd.process import EtcdProcess
from bondchain.runtime.store.etcd.survey import accept_loss
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster

AHEAD = "is ahead of every log"


def put(cluster: EtcdCluster, count: int) -> None:
    with closing(EtcdClient(cluster.config, cluster.config.coordinators)) as client:
        for _ in range(count):
            eventually(lambda: client.call("kv/put", {"key": b"filler"}))


def is_loss_accepted(cluster: EtcdCluster) -> bool:
    """The command is refused, or misses a guard, if one is slow to answer."""
    with suppress(BadInput):
        accept_loss(cluster.config)
    return any(member.pid for member in cluster.members.values())


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_it_waits_for_the_operator_and_then_all_members_have_the_same_values(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_snapshot: bool
) -> None:
    with running_cluster(tmp_path) as cluster:
        cluster.write(early=b"kept")
        if has_snapshot:
            restart_to_take_a_snapshot(cluster, monkeypatch)
        for name in cluster.names:
            cluster.back_up(name)
        cluster.write(late=b"only in the databases")
        put(cluster, 30)
        ends = [read_disk(cluster.disk(name).with_name("backup")).last_index for name in cluster.names]
        for name in cluster.names:
            eventually(lambda name=name: read_applied_index(cluster.disk(name)) >= max(ends) + 30)
        cluster.kill(*cluster.names)
        for disk in map(cluster.disk, cluster.names):
            shutil.copy(disk / "member/snap/db", disk.with_name("backup") / "member/snap/db")
        for name in cluster.names:
            cluster.spoil(name, "old")

        cluster.start(*cluster.names)
        eventually(lambda: AHEAD in cluster.members["c0"].state or cluster.members["c0"].serving)
        assert not cluster.members["c0"].serving
        eventually(lambda: is_loss_accepted(cluster))
        cluster.wait_until_serving()
        cluster.write(new=b"confirmed")
        first, *others = (cluster.contents(name) for name in cluster.names)
        assert others == [first, first] and first.items() >= {"early": b"kept", "new": b"confirmed"}.items()
        assert ("late" in first) == has_snapshot


def restart_to_take_a_snapshot(cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    settings = EtcdProcess._settings
    for changed in {"snapshot-count": 2}, {}:
        monkeypatch.setattr(EtcdProcess, "_settings", lambda *given, own=changed: settings(*given) | own)
        cluster.kill(*cluster.names)
        cluster.start(*cluster.names)
        cluster.wait_until_serving()
        put(cluster, 10)
        for name in cluster.names:
            eventually(lambda name=name: list(cluster.disk(name).glob("member/snap/*.snap")))


def test_what_is_no_database_tells_nothing(tmp_path: Path) -> None:
    assert read_applied_index(tmp_path) == 0
    (tmp_path / "member/snap").mkdir(parents=True)
    for content in b"", bytes(2**14), b"\xff" * 2**14, bytes(range(256)) * 64:
        (tmp_path / "member/snap/db").write_bytes(content)
        assert read_applied_index(tmp_path) == 0


def test_a_log_whose_snapshot_is_damaged_does_not_stall_a_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A member that joined has no entries from before its snapshot, so only that says who votes."""
    with running_cluster(tmp_path) as cluster:
        cluster.write(early=b"kept")
        restart_to_take_a_snapshot(cluster, monkeypatch)
        cluster.kill("c2")
        cluster.start("c2")
        cluster.wait_until_serving()
        put(cluster, 10)
        cluster.kill(*cluster.names)
        for path in cluster.disk("c2").glob("member/snap/*.snap"):
            path.write_bytes(path.read_bytes()[:-1] + b"\xff")
        with pytest.raises(OSError, match="damaged"):
            read_disk(cluster.disk("c2"))
        cluster.start(*cluster.names)
        cluster.wait_until_serving()
        assert cluster.contents("c2") == {"early": b"kept"}
