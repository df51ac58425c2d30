"""What every store promises, held against SQLite and against three real etcd members."""

import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from bondchain.config.cluster import Config, CoordinatorConfig
from bondchain.protocol.ledger import note_key
from bondchain.runtime.store.cache import LedgerCache
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import CommitTooLarge, Store, StoreError
from tests.etcd_cluster import eventually, running_cluster

Opener = Callable[..., Store]


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def config(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Config]:
    folder: Path = tmp_path_factory.mktemp("store")
    if request.param == "sqlite":
        yield Config(
            coordinators=(CoordinatorConfig(name="c0", machine="m0", host="localhost", data_dir=folder),)
        )
    else:
        with running_cluster(folder) as cluster:
            yield cluster.config


@pytest.fixture
def connect(config: Config) -> Iterator[Opener]:
    """Opens the store, which starts out empty and with no leader. Leases are long unless asked."""
    with closing(open_store(config)) as store:
        store.commit(eventually(lambda: store.lead("cleaner")), dict.fromkeys(store.read("")))
    with ExitStack() as stack:
        yield lambda lease_s=3600: stack.enter_context(closing(open_store(replace(config, lease_s=lease_s))))


def test_commits_set_and_delete_and_reads_go_by_prefix(connect: Opener) -> None:
    store = connect()
    term = store.lead("a")
    first = store.commit(term, {"run/2": b"two", "run/1": b"", "run0": b"\x00\xff", "run/é": b"e", "x": b"x"})
    second = store.commit(term, {"run/2": b"2", "x": None, "never set": None})
    assert term < first < second < store.commit(term, {})
    assert list(connect().read("run/").items()) == [("run/1", b""), ("run/2", b"2"), ("run/é", b"e")]
    assert store.read("").keys() == {"run/1", "run/2", "run/é", "run0"}
    assert store.read("none") == {}
    eventually(lambda: store.read("run0", stale=True) == {"run0": b"\x00\xff"})
    eventually(lambda: store.read_keys(["run/1", "run/", "x", "run/2"]) == {"run/1": b"", "run/2": b"2"})


def test_one_of_many_contenders_leads_even_under_the_same_name(connect: Opener) -> None:
    stores = [connect() for _ in range(6)]
    with ThreadPoolExecutor(6) as pool:
        terms = list(pool.map(lambda store: store.lead("twin"), stores))
    assert terms.count(None) == 5
    assert [store.lead("twin") for store in stores] == terms


def test_a_resigned_term_never_returns_or_commits(connect: Opener) -> None:
    store = connect()
    old_term = store.lead("a")
    revision = store.commit(old_term, {"key": b"kept"})
    store.resign()
    for term in (old_term, 0):
        with pytest.raises(StoreError):
            store.commit(term, {"key": b"late"})
    assert store.lead("a") > revision
    with pytest.raises(StoreError):
        store.commit(old_term, {"key": None, "other": b"late"})
    assert store.read("") == {"key": b"kept"}


def test_a_silent_leader_is_replaced_and_fenced(connect: Opener) -> None:
    sleeper, rival = connect(), connect(lease_s=0.5)
    old_term = sleeper.lead("sleeper")
    revision = sleeper.commit(old_term, {"key": b"kept"})
    assert eventually(lambda: rival.lead("rival")) > revision
    with pytest.raises(StoreError):
        sleeper.commit(old_term, {"key": b"late"})
    sleeper.resign()
    assert sleeper.lead("sleeper") is None
    assert rival.read("") == {"key": b"kept"}


def test_a_lost_term_does_not_return_when_the_lease_is_free_again(connect: Opener) -> None:
    sleeper, rival = connect(), connect(lease_s=0.5)
    sleeper.lead("sleeper")
    rival_term = eventually(lambda: rival.lead("rival"))
    rival.resign()
    assert sleeper.lead("sleeper") > rival_term


def test_renewing_keeps_the_lease(connect: Opener) -> None:
    holder, rival = connect(), connect(lease_s=3)
    term = holder.lead("holder")
    until = time.monotonic() + 4
    while time.monotonic() < until:
        assert (holder.lead("holder"), rival.lead("rival")) == (term, None)
        time.sleep(0.1)


def test_readers_see_whole_commits_from_several_threads(connect: Opener) -> None:
    writer, reader = connect(), connect()
    term = writer.lead("a")
    with ThreadPoolExecutor(4) as pool:
        commits = [pool.submit(writer.commit, term, dict.fromkeys("abcdef", bytes([i]))) for i in range(100)]
        while not commits[-1].done():
            assert len(set(reader.read("").values())) <= 1
    revisions = [commit.result() for commit in commits]
    assert len(set(revisions)) == 100
    assert reader.read("a") == {"a": bytes([revisions.index(max(revisions))])}


def test_large_commits_and_reads(connect: Opener) -> None:
    store, draw = connect(), random.Random(1)
    term = store.lead("a")
    expected = {"large": draw.randbytes(6_000_000)}
    store.commit(term, expected)
    for batch in range(4):
        changes = {f"many/{batch}/{i}": draw.randbytes(100) for i in range(5000)}
        store.commit(term, changes)
        expected |= changes
    assert store.read("") == expected


def test_a_commit_that_is_too_large_has_not_happened_and_the_term_goes_on(
    connect: Opener, config: Config
) -> None:
    if config.store == "sqlite":
        pytest.skip("it takes commits of any size")
    store = connect()
    term = store.lead("a")
    for mebibytes in 32, 40:  # etcd refuses the first, and gRPC the second.
        with pytest.raises(CommitTooLarge):
            store.commit(term, {"vast": random.Random(0).randbytes(mebibytes * 2**20)})
    store.commit(term, {"small": b"1"})
    assert store.read("") == {"small": b"1"}


def test_a_standby_has_the_ledger_as_it_is_after_any_writes_and_deletions(connect: Opener) -> None:
    store, draw, notes = connect(), random.Random(0), dict[str, bytes]()
    term, standby = store.lead("a"), LedgerCache(connect())
    for set_count, delete_count in [(3500, 0), (0, 1), (5, 5), (0, 0), (900, 2000), (1, 9999)]:
        changes: dict[str, bytes | None] = dict.fromkeys(
            draw.sample(list(notes), min(delete_count, len(notes)))
        )
        changes |= {f"{draw.randrange(10_000)}": draw.randbytes(4) for _ in range(set_count)}
        store.commit(term, {note_key(name): value for name, value in changes.items()} | {"other": b""})
        notes = {name: value for name, value in (notes | changes).items() if value is not None}
        standby.catch_up()
        assert standby.ledger.notes == notes


def test_changes_are_read_afresh_from_a_store_that_has_gone_back(connect: Opener) -> None:
    store = connect()
    revision = store.commit(store.lead("a"), {"run/1": b"one", "run/10": b"ten"})
    assert store.read("run/1", limit=1) == {"run/1": b"one"}
    changes = store.read_changes("run/", revision + 10**6, {"run/1", "run/2"})[1]
    assert changes == {"run/1": b"one", "run/10": b"ten", "run/2": None}


def test_coordinators_that_do_not_lead_exchange_notes(connect: Opener, config: Config) -> None:
    connect().exchange("a", b"first")
    assert connect().exchange("b", b"second") == ({"a": b"first"} if config.store == "etcd" else {})
