"""What only SQLite does. The promises of both stores are in test_store.py."""

import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import pytest

from bondchain.runtime.store.sqlite import SqliteStore, accept_loss, peek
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


def kill_a_holder(path: Path) -> None:
    command = [sys.executable, "-c", HOLDER, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        holder.kill()


def lose_the_last_commit(path: Path) -> None:
    """A bit flips in the log of a store whose holder was killed."""
    kill_a_holder(path)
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


@pytest.mark.parametrize("harm", ["flip a bit", "cut short", "remove"])
def test_a_lost_commit_is_noticed_though_its_record_is_destroyed(tmp_path: Path, harm: str) -> None:
    lose_the_last_commit(tmp_path / "store")
    log = tmp_path / "store-wal"
    if harm == "cut short":
        log.write_bytes(log.read_bytes()[:-200])
    if harm == "remove":
        log.unlink()
    (tmp_path / "store-confirmed").write_bytes(b"\xff" * 24)
    with pytest.raises(StoreError, match="but had confirmed 2"):
        SqliteStore(tmp_path / "store", lease_s=1).lead("c0")


def as_an_earlier_release_leaves_it(path: Path) -> None:
    """Killed, and with no record of its last revision."""
    kill_a_holder(path)
    remove_records(path)


def remove_records(path: Path) -> None:
    for record in "confirmed", "revision":
        path.with_name(f"store-{record}").unlink()


LAST_FRAME = -(24 + 4096)
PLACES = {
    "the magic": 1,
    "the page size": 10,
    "the header": 17,
    "the first page": 1000,
    "the last salt": LAST_FRAME + 9,
    "the last page": -100,
}


@pytest.mark.parametrize("place", PLACES)
def test_with_no_record_at_all_the_log_shows_its_damage_and_the_loss_can_be_accepted(
    tmp_path: Path, place: str
) -> None:
    as_an_earlier_release_leaves_it(path := tmp_path / "store")
    flip_a_bit(tmp_path / "store-wal", PLACES[place])
    store = SqliteStore(path, lease_s=1)
    for call in (lambda: peek(path, ""), lambda: store.lead("c0"), store.close, lambda: peek(path, "")):
        with pytest.raises(StoreError, match="but had confirmed") if call != store.close else nullcontext():
            call()
    accept_loss(path, is_meant=True)
    assert store.lead("c0")


def test_a_sound_log_with_no_record_goes_on_also_when_it_has_been_reused(tmp_path: Path) -> None:
    as_an_earlier_release_leaves_it(path := tmp_path / "store")
    store = SqliteStore(path, lease_s=1)
    term = store.lead("c0")
    for size in 5_000_000, 10, 10:  # After the first, SQLite begins its log again, over the old frames.
        store.commit(term, {"more": bytes(size)})
    remove_records(path)
    assert (tmp_path / "store-wal").stat().st_size > 5_000_000
    assert SqliteStore(path, lease_s=1).read("") == {"key": b"kept", "more": bytes(10)}


def test_it_opens_where_connect_takes_only_keywords_as_in_python_3_15(tmp_path, monkeypatch):
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda database, **options: connect(database, **options))
    store = SqliteStore(tmp_path / "store", lease_s=3600)
    store.commit(store.lead("c0"), {"key": b"kept"})
    store.close()
    assert peek(tmp_path / "store", "") == {"key": b"kept"}


# The disk is a mock: no write may go beyond some offset. On a full disk that copies on write, that is 0.
DELETER_ON_A_FULL_DISK = """
import pathlib, resource, sys
from bondchain.runtime.store.sqlite import SqliteStore
from bondchain.runtime.store.store import StoreError
store = SqliteStore(path := pathlib.Path(sys.argv[1]), lease_s=3600)
term = store.lead("first")
store.commit(term, {"run": bytes(2**16)})
limit_bytes = 0 if sys.argv[2] == "True" else max(each.stat().st_size for each in path.parent.iterdir())
resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
try:
    store.commit(term, {"run": None})
except StoreError as error:
    if "is full" not in str(error):
        raise
print(list(store.read("run")))
"""
CANNOT_OVERWRITE = pytest.mark.xfail(
    reason="once the reserve is spent, the store can only overwrite", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("copies_on_write", [False, pytest.param(True, marks=CANNOT_OVERWRITE)])
def test_it_deletes_on_a_full_disk_with_no_reserve_left(tmp_path: Path, copies_on_write: bool) -> None:
    command = [sys.executable, "-c", DELETER_ON_A_FULL_DISK, tmp_path / "store", str(copies_on_write)]
    assert subprocess.check_output(command, text=True) == "[]\n"
