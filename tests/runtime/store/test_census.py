"""A key that damage has hidden is missed, and never passes for one that was deleted."""

import re
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from bondchain.protocol.ledger import Ledger, note_key
from bondchain.runtime.store.cache import LedgerCache
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.sqlite import SqliteStore, peek
from bondchain.runtime.store.store import Store, StoreError
from tests.etcd_cluster import eventually, running_cluster

NOTES = {name: name.encode() for name in "abcd"}


def fill(store: Store, with_census: bool = True) -> None:
    term, cache = eventually(lambda: store.lead("c0")), LedgerCache(store)
    changes = {note_key(name): value for name, value in NOTES.items()}
    store.commit(term, cache.with_census(changes) if with_census else changes)


def notes_in(store: Store) -> dict[str, bytes]:
    (cache := LedgerCache(store)).catch_up()
    return cache.ledger.notes


def change_sqlite(path: Path, script: str) -> None:
    with closing(sqlite3.connect(path)) as db:
        db.executescript(script)


@pytest.mark.parametrize("with_census", [True, False])
def test_a_flipped_bit_in_the_index_of_sqlite_is_found_and_mended(tmp_path: Path, with_census: bool) -> None:
    with closing(SqliteStore(path := tmp_path / "store", 1)) as store:
        fill(store, with_census)
    change_sqlite(path, "VACUUM")
    data = bytearray(path.read_bytes())
    page_bytes, index_leaf = int.from_bytes(data[16:18]), 10
    places = (found.start() for found in re.finditer(note_key("b").encode(), data))
    data[next(at for at in places if data[at - at % page_bytes] == index_leaf)] ^= 1
    path.write_bytes(data)
    with pytest.raises(StoreError, match="damaged"):
        peek(path, Ledger.PREFIX)
    with closing(SqliteStore(path, 1)) as store:
        assert notes_in(store) == NOTES


@pytest.mark.parametrize("by_an_earlier_release", [False, True])
def test_a_key_may_leave_sqlite_uncounted_only_under_an_earlier_release(
    tmp_path: Path, by_an_earlier_release: bool
) -> None:
    with closing(SqliteStore(path := tmp_path / "store", 1)) as store:
        fill(store)
    change_sqlite(path, f"DELETE FROM entries WHERE key = CAST('{note_key('b')}' AS BLOB)")
    if by_an_earlier_release:
        change_sqlite(path, "UPDATE head SET revision = revision + 1, term = revision + 1")
    with closing(SqliteStore(path, 1)) as store:
        assert store.lead("c0")
        if by_an_earlier_release:
            assert notes_in(store).keys() == set("acd")
        else:
            with pytest.raises(StoreError, match="has 4 keys, and should have 5"):
                notes_in(store)


def test_a_key_may_leave_etcd_uncounted_only_under_an_earlier_release(tmp_path: Path) -> None:
    with running_cluster(tmp_path) as cluster, closing(cluster.store()) as store:
        fill(store)
        store.resign()
        with closing(EtcdClient(cluster.config, cluster.config.coordinators)) as client:
            client.call("kv/deleterange", {"key": f"data/{note_key('b')}".encode()})
            with pytest.raises(StoreError, match="has 4 keys, and should have 5"):
                notes_in(store)
            client.call("kv/put", {"key": b"pulse", "value": b""})
        eventually(lambda: store.lead("c0"))
        assert notes_in(store).keys() == set("acd")


@pytest.mark.parametrize("with_census", [True, False])
def test_an_etcd_member_with_a_hidden_key_gets_a_fresh_copy(tmp_path: Path, with_census: bool) -> None:
    key = f"data/{note_key('b')}".encode()
    with running_cluster(tmp_path) as cluster:
        with closing(cluster.store()) as store:
            fill(store, with_census)
        path = cluster.disk("c2") / "member" / "snap" / "db"
        cluster.write(later=b"It makes the member write the earlier keys to its database.")
        eventually(lambda: b"data/later" in path.read_bytes())
        cluster.kill(*cluster.names)
        path.write_bytes(path.read_bytes().replace(key, b"e" + key[1:]))
        cluster.start(*cluster.names)
        cluster.wait_until_serving()
        assert note_key("b") in cluster.contents("c2")
