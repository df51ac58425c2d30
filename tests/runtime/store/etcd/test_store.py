"""What only etcd does. The promises of both stores are in tests/runtime/store/test_store.py."""

import json
import random
import signal
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from bondchain.protocol.effects import StoreRoom
from bondchain.runtime.store.etcd import room
from bondchain.runtime.store.etcd import store as etcd_store
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.member import EtcdMember
from bondchain.runtime.store.etcd.process import EtcdProcess
from bondchain.runtime.store.etcd.room import Gauge
from bondchain.runtime.store.store import StoreError, StoreFull
from tests.etcd_cluster import EtcdCluster, etcd_config, eventually, running_cluster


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


def test_a_leader_takes_no_answer_from_before_its_term(cluster: EtcdCluster, monkeypatch) -> None:
    """Some releases of etcd can answer so from a member that lags, even when asked for a quorum's word."""
    post, answers = EtcdClient._post, {}

    def always_as_at_first(client: EtcdClient, member: int, path: str, body: bytes, *more: Any) -> bytes:
        answer = post(client, member, path, body, *more)
        is_of_our_keys = client is store._client and b"range_end" in body
        return answers.setdefault(body, answer) if is_of_our_keys else answer

    with closing(cluster.store()) as store:
        reads = lambda: store.read(""), lambda: store.read_changes("", 1, set())
        monkeypatch.setattr(EtcdClient, "_post", always_as_at_first)
        for read in reads:
            eventually(lambda read=read: [read()])
        cluster.write(confirmed=b"by the leader before")
        eventually(lambda: store.lead("next"))
        for read in reads:
            with pytest.raises(StoreError, match="before term"):
                read()
        monkeypatch.undo()
        assert eventually(reads[0]) == {"confirmed": b"by the leader before"}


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


def test_stale_reads_do_not_wait_again_for_a_member_that_is_paused(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.write(key=b"value")
    with closing(cluster.store("c0")) as store:
        cluster.signal("c0", signal.SIGSTOP)
        eventually(lambda: store.read("", stale=True))
        monkeypatch.setattr(etcd_store, "_READ_PATIENCE", {"slow_after_s": 3600, "timeout_s": 30})
        post, asked = EtcdClient._post, []

        def note(client: EtcdClient, member: int, path: str, *arguments: Any) -> bytes:
            if client is store._client:
                asked.append(member)
            return post(client, member, path, *arguments)

        monkeypatch.setattr(EtcdClient, "_post", note)
        for _ in range(3):
            assert store.read_keys(["key"]) == {"key": b"value"}
        assert asked.count(0) <= 1

        def asks_only_its_own_member() -> bool:
            asked.clear()
            store.read_keys(["key"])
            return asked == [0]

        cluster.signal("c0", signal.SIGCONT)
        eventually(asks_only_its_own_member)


def test_a_full_store_can_be_led_and_emptied(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    settings, draw = EtcdProcess._settings, random.Random(0)
    monkeypatch.setattr(
        EtcdProcess, "_settings", lambda *given: settings(*given) | {"quota-backend-bytes": 2**25}
    )
    with running_cluster(tmp_path) as cluster, closing(cluster.store()) as store:
        term, keys = eventually(lambda: store.lead("c0")), [f"history/r1/{serial}" for serial in range(600)]
        with pytest.raises(StoreError, match="the store is full"):
            for key in keys:
                store.commit(term, {key: draw.randbytes(2**16)})
        store.resign()
        term = eventually(lambda: store.lead("c0"))
        store.commit(term, dict.fromkeys(keys))
        eventually(lambda: store.lead("c0") and not store.room().shortage)
        store.commit(term, {"key": draw.randbytes(2**16)})


def test_a_late_compaction_leaves_a_full_store_below_its_quota(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    settings, draw = EtcdProcess._settings, random.Random(0)
    monkeypatch.setattr(
        EtcdProcess, "_settings", lambda *given: settings(*given) | {"quota-backend-bytes": 2**25}
    )
    monkeypatch.setattr(EtcdMember, "_tidy", lambda *_: None)
    with (
        running_cluster(tmp_path) as cluster,
        closing(cluster.store()) as store,
        closing(EtcdClient(cluster.config, cluster.config.coordinators[:1])) as client,
    ):
        term = eventually(lambda: store.lead("c0"))
        for serial in range(600):
            try:
                revision = store.commit(term, {f"history/r1/{serial}": draw.randbytes(2**16)})
            except StoreFull:
                break
            except StoreError:
                continue  # An election.
        with suppress(StoreError):  # On a slow disk the answer may be too late.
            client.call("kv/compaction", {"revision": revision, "physical": True}, slow_after_s=3)
        eventually(lambda: room.measure(client).file_bytes > 2**24)
        assert eventually(lambda: room.measure(client)).file_bytes < 2**25


def _shortages(*looks: tuple[int, int, int], written_between: int = 0) -> list[bool]:
    """Whether one gauge finds the store short at each look. A look has each member's percent of the quota."""

    def page(file_bytes: int) -> bytes:
        sizes = "mvcc_db_total_size_in_use_in_bytes 1", f"mvcc_db_total_size_in_bytes {file_bytes}"
        return "\netcd_".join(["", *sizes, "server_quota_backend_bytes 100"]).encode()

    client = Mock()
    client.call = lambda *_, parse=bool, **__: parse(page(file_sizes[0]))
    client.get_from_each = lambda _: list(map(page, file_sizes))
    gauge, are_short = Gauge(client), []
    for file_sizes in looks:  # noqa: B007 - the client reads it
        are_short.append(bool(gauge.room().shortage))
        gauge.follow(written_between, revision=len(are_short))
    return are_short


def test_a_full_store_stays_so_until_every_member_has_shrunk_its_file() -> None:
    assert _shortages((80, 99, 99), (10, 99, 10), (10, 10, 10)) == [True, True, False]


def test_a_member_that_lags_does_not_hide_that_the_others_are_full() -> None:
    assert _shortages((10, 10, 10), (10, 80, 80), written_between=70) == [False, True]


def test_a_commit_of_many_keys_gets_time_for_each(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """20,000 deletions took etcd 3 s on a busy host, and over 8 s on a crowded one."""
    monkeypatch.setattr(EtcdClient, "call", call := Mock(side_effect=StoreError))
    config = etcd_config(tmp_path)
    with closing(etcd_store.EtcdStore(config, config.coordinators)) as store, pytest.raises(StoreError):
        store.commit(1, dict.fromkeys(map(str, range(20_000))))
    assert call.call_args.kwargs["slow_after_s"] > 10 and call.call_args.kwargs["timeout_s"] > 20


def test_large_commits_are_pushed_out_of_the_members_memory(cluster: EtcdCluster) -> None:
    """A member holds a fixed number of its last entries, so it is their mean size that must be bounded."""
    with (
        closing(cluster.store()) as store,
        closing(EtcdClient(cluster.config, cluster.config.coordinators)) as client,
    ):

        def entry_count() -> int:
            return int(client.call("maintenance/status", {})["raftIndex"])

        term, before = eventually(lambda: store.lead("c0")), entry_count()
        for seed in range(5):
            store.commit(term, {"ledger/saved/r1": random.Random(seed).randbytes(400_000)})
        eventually(lambda: entry_count() - before >= 5 * 400_000 / 25_000, within_s=60)


def test_the_store_is_crowded_before_it_refuses_everybody(monkeypatch: pytest.MonkeyPatch) -> None:
    def room_at(used_gib: float) -> StoreRoom:
        monkeypatch.setattr(room, "measure", lambda _: room.Usage(used_gib, used_gib, 10))
        return room.Gauge(Mock()).room()

    assert room_at(5.9) == StoreRoom() and room_at(6.1) == StoreRoom(is_crowded=True)
    assert room_at(6.6).is_crowded and room_at(6.6).shortage


def test_reading_in_pages_does_not_make_etcd_walk_all_later_keys_for_each(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    keys = [f"history/r{run}/{event:04}" for run in range(1000) for event in range(6)]
    keys += ["", "h", "history/r1", "history/r5\U0010ffff", "history/r5\U0010ffff/1", "timeline/é"]
    cluster.write(**dict.fromkeys(keys, b""))
    post, walked_counts = EtcdClient._post, []

    def counting(client: EtcdClient, *arguments: Any) -> bytes:
        answer = post(client, *arguments)
        if client is store._client:
            walked_counts.append(int(json.loads(answer).get("count", 0)))
        return answer

    with closing(cluster.store()) as store:
        monkeypatch.setattr(etcd_store, "_MOST_PAGE_KEYS", 16)
        monkeypatch.setattr(EtcdClient, "_post", counting)
        assert [key for page in store.pages("") for key in page] == sorted(keys)
    assert sum(walked_counts) < 30 * len(keys)
