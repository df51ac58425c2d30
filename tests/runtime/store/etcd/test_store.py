"""What only etcd does. The promises of both stores are in tests/runtime/store/test_store.py."""

import signal
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.store import StoreError
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[EtcdCluster]:
    with running_cluster(tmp_path) as cluster:
        yield cluster


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_a_leader_keeps_its_term_when_its_own_member_fails(cluster: EtcdCluster, fault: int) -> None:
    name = cluster.etcd_leader()
    with closing(cluster.store(name)) as store:
        term = store.lead(name)
        cluster.signal(name, fault)
        eventually(lambda: store.commit(term, {"key": b"value"}))
        assert store.lead(name) == term
        assert store.read("") == {"key": b"value"}


def test_without_a_quorum_only_stale_reads_answer(cluster: EtcdCluster) -> None:
    with closing(cluster.store("c0")) as store:
        term = store.lead("c0")
        store.commit(term, {"key": b"value"})
        eventually(lambda: store.read("", stale=True))
        cluster.kill("c1", "c2")
        for call in (lambda: store.commit(term, {"other": b""}), lambda: store.read("")):
            with pytest.raises(StoreError):
                call()
        assert store.read("", stale=True) == {"key": b"value"}
        assert store.read_keys(["key", "none"]) == {"key": b"value"}
        store.resign()  # etcd never hears of this.
        cluster.start("c1", "c2")
        assert eventually(lambda: store.lead("c0")) > term


def test_requests_that_arrive_twice_or_late_change_nothing(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    call, requests = EtcdClient.call, []

    def lose_the_first_answer(client: EtcdClient, path: str, request: Any, **options: Any) -> Any:
        if path == "kv/txn":
            requests.append(request)
            call(client, path, request, **options)
        return call(client, path, request, **options)

    with (
        closing(cluster.store()) as store,
        closing(EtcdClient(cluster.config, cluster.config.coordinators)) as late,
    ):
        with monkeypatch.context() as patch:
            patch.setattr(EtcdClient, "call", lose_the_first_answer)
            term = store.lead("c0")
            assert store.commit(term, {"key": b"first"}) == term + 1
        store.commit(term, {"key": b"second"})
        for request in requests:
            late.call("kv/txn", request)
        assert store.read("") == {"key": b"second"}
        assert store.lead("c0") == term
