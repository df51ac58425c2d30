"""What only SQLite does. The promises of both stores are in test_store.py."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from bondchain.runtime.store.sqlite import SqliteStore, peek
from bondchain.runtime.store.store import StoreError

HOLDER = """
import pathlib, sys
from bondchain.runtime.store.sqlite import SqliteStore
store = SqliteStore(pathlib.Path(sys.argv[1]), 3600)
print(store.commit(store.lead("first"), {"key": b"kept"}), flush=True)
input()
"""


def test_a_killed_holder_frees_the_lease_at_once_and_its_commits_stay(tmp_path: Path) -> None:
    store = SqliteStore(tmp_path / "store", lease_s=3600)
    command = [sys.executable, "-c", HOLDER, tmp_path / "store"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        revision = int(holder.stdout.readline())
        assert store.lead("second") is None
        holder.kill()
    assert store.lead("second") > revision
    assert store.read("") == {"key": b"kept"}


def test_many_may_open_a_new_file_at_once(tmp_path: Path) -> None:
    stores = [SqliteStore(tmp_path / "store", lease_s=3600) for _ in range(8)]
    with ThreadPoolExecutor(8) as pool:
        terms = list(pool.map(lambda store: store.lead("any"), stores))
    assert terms.count(None) == 7


def test_a_flipped_bit_is_an_error_and_not_a_value(tmp_path: Path) -> None:
    path = tmp_path / "store"
    store = SqliteStore(path, lease_s=1)
    store.commit(store.lead("c0"), {"key": b"gate 80000"})
    store.close()
    path.write_bytes(path.read_bytes().replace(b"gate 80000", b"gate 80200"))
    with pytest.raises(StoreError, match="damaged"):
        SqliteStore(path, lease_s=1).read("")


@pytest.mark.parametrize("harm", ["flip a bit of the log", "remove the log", "remove the database"])
def test_a_store_that_has_lost_commits_is_neither_led_nor_read(tmp_path: Path, harm: str) -> None:
    path, log = tmp_path / "store", tmp_path / "store-wal"
    command = [sys.executable, "-c", HOLDER, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        holder.kill()
    data = log.read_bytes()
    log.write_bytes(data[:-100] + bytes([data[-100] ^ 1]) + data[-99:])
    if harm != "flip a bit of the log":
        log.unlink()
    if harm == "remove the database":
        path.unlink()
    store = SqliteStore(path, lease_s=1)
    for call in (lambda: peek(path, ""), lambda: store.lead("c0"), lambda: store.read("", stale=True)):
        with pytest.raises(StoreError, match="but had confirmed 2"):
            call()


@pytest.mark.parametrize("content", [None, b"", b"\xff" * 4096])
def test_a_store_with_no_record_of_its_last_revision_goes_on(tmp_path: Path, content: bytes | None) -> None:
    """As that of an earlier release does."""
    store, record = SqliteStore(tmp_path / "store", lease_s=1), tmp_path / "store-confirmed"
    store.commit(store.lead("c0"), {"key": b"kept"})
    store.close()
    record.unlink()
    if content is not None:
        record.write_bytes(content)
    assert store.lead("c0") and store.read("") == {"key": b"kept"}
    assert len(record.read_bytes()) == 24


def lose_the_last_commit(path: Path) -> None:
    """A bit flips in the log of a store whose holder was killed."""
    command = [sys.executable, "-c", HOLDER, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        holder.kill()
    flip_a_bit(path.with_name("store-wal"), -100)


def flip_a_bit(path: Path, place: int) -> None:
    data = bytearray(path.read_bytes())
    data[place] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("place", [0, 11, -12, -1])
def test_a_lost_commit_is_noticed_though_a_bit_has_flipped_in_its_record(tmp_path: Path, place: int) -> None:
    lose_the_last_commit(tmp_path / "store")
    flip_a_bit(tmp_path / "store-confirmed", place)
    with pytest.raises(StoreError, match="but had confirmed 2"):
        SqliteStore(tmp_path / "store", lease_s=1).lead("c0")


@pytest.mark.xfail(strict=True, reason="nothing else knows the last revision: see journal/bugs/store/")
def test_a_lost_commit_is_noticed_though_its_record_is_destroyed(tmp_path: Path) -> None:
    lose_the_last_commit(tmp_path / "store")
    (tmp_path / "store-confirmed").write_bytes(b"\xff" * 24)
    with pytest.raises(StoreError):
        SqliteStore(tmp_path / "store", lease_s=1).lead("c0")
