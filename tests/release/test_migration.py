"""The migration, on the stores that earlier releases have really written."""

import errno
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol import migration
from bondchain.protocol.failures import Failure, FailureHistory, FailureRecord, Level, ProgramPlace
from bondchain.protocol.ledger import Inputs, Ledger, Run, Saved, Spec, run_key, saved_key
from bondchain.runtime.store.backup import open_backup, write_backup
from bondchain.runtime.store.cache import LedgerCache
from bondchain.runtime.store.sqlite import SqliteStore, peek
from bondchain.runtime.store.store import DamagedValue, StoreError, read_ledger
from tests.command import bondchain
from tests.release.make_old_clusters import unpack

STORE = "cluster/coordinator/store.sqlite"


@pytest.fixture(params=["0.1-sqlite", "b0c0a14", "24e3b521"])
def store(request, tmp_path: Path) -> Iterator[SqliteStore]:
    unpack(request.param, tmp_path)
    with closing(SqliteStore(tmp_path / STORE, lease_s=60)) as opened:
        yield opened


def take_over(store: SqliteStore) -> LedgerCache:
    store.resign()
    term, cache = store.lead("c0"), LedgerCache(store)
    cache.catch_up()
    cache.commit_migration(term, store._path.parent)
    return cache


def as_stored(store: SqliteStore) -> Ledger:
    """With no help from the migration."""
    (ledger := Ledger()).apply(store.read(Ledger.PREFIX))
    return ledger


def test_readers_see_the_ledger_that_the_leader_will_commit_and_change_nothing(store):
    before, follower = store.read(""), LedgerCache(store)
    follower.catch_up()
    seen = read_ledger(store.read)
    assert follower.ledger == seen and store.read("") == before
    for job in seen.job_ids():
        one = read_ledger(store.read, job)
        assert (one.job(job), one.runs_in(job)) == (seen.job(job), seen.runs_in(job))

    assert take_over(store).ledger == as_stored(store) == read_ledger(store.read) == seen
    follower.catch_up()
    assert follower.ledger == seen
    assert migration.version_of(store.read(Ledger.PREFIX)) == migration.VERSION
    assert store.read("history/") == {
        key: value for key, value in before.items() if key.startswith("history/")
    }


def test_the_first_leader_leaves_one_backup_of_the_store_as_it_was(store, tmp_path):
    store.lead("c0")  # A term drops a census that the last leader has not kept.
    before = store.read("")
    take_over(store)
    take_over(store)
    (path,) = (tmp_path / STORE).parent.glob("*.backup")
    with open_backup(path) as backup:
        assert backup.read("") == before != store.read("")
    assert not path.stat().st_mode & 0o077


def test_a_store_is_left_as_it_was_until_there_is_room_for_its_backup(store, tmp_path):
    term, cache = store.lead("c0"), LedgerCache(store)
    before = store.read("")
    cache.catch_up()
    with pytest.raises(StoreError, match="not upgraded until it has a backup"):
        cache.commit_migration(term, tmp_path / "a disk that is gone")
    assert store.read("") == before
    assert take_over(store).ledger == as_stored(store)


def test_a_store_that_was_switched_back_and_used_gets_a_backup_of_its_own(store, tmp_path):
    before = store.read("")
    take_over(store)
    (first,) = tmp_path.rglob("before-upgrade-*.backup")
    store.resign()
    switching_back = dict.fromkeys(store.read(Ledger.PREFIX)) | before | {"history/r9/0000000001": b"{}"}
    store.commit(store.lead("c0"), switching_back)
    take_over(store)
    assert len(set(tmp_path.rglob("before-upgrade-*.backup")) - {first}) == 1


def test_the_backup_before_an_upgrade_may_use_the_reserve(store, monkeypatch):
    reserve = store._path.with_name("store.sqlite-reserve")

    def write_if_there_is_room(*arguments):
        if reserve.stat().st_size:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_backup(*arguments)

    assert not store.room().shortage
    monkeypatch.setattr("bondchain.runtime.store.cache.write_backup", write_if_there_is_room)
    assert take_over(store).ledger == as_stored(store)
    assert list(reserve.parent.glob("before-upgrade-*.backup")) and reserve.stat().st_size


@pytest.mark.parametrize("arithmetic", [None, "that of 0.3"])
def test_a_job_that_has_begun_goes_on_being_traversed(arithmetic):
    """Though it has saved nothing. The store may be a backup, and the run adopt what it has read since."""
    run = Run("r1", Spec("ada", "k", "old", Inputs("a-1.p", "b-1.r", Truncation(4)), 2, 1), 0.0)
    keys = {
        run_key("r1"): msgpack.encode(replace(run, phase="active", arithmetic=arithmetic)),
        saved_key("r1"): msgpack.encode(Saved()),
    }
    assert bool(migration._jobs_to_read_locally(keys)) == (arithmetic is None)


def test_a_blank_store_needs_no_backup(tmp_path):
    with closing(SqliteStore(tmp_path / "store.sqlite", lease_s=60)) as store:
        take_over(store)
    assert not list(tmp_path.glob("*.backup"))


def test_the_renamed_fields_keep_their_values(store):
    old = {key: msgpack.decode(raw) for key, raw in store.read(run_key("")).items()}
    new = take_over(store).ledger.runs.values()
    assert any(run["mark"] for run in old.values())
    for run in new:
        was = old[run_key(run.id)]
        assert (run.checkpoint_serial, run.compiler_edition) == (was["mark"], was.get("compiler_edition", 0))
        assert (run.plan and list(run.plan.participants)) == (was["plan"] and list(was["plan"]["members"]))


def test_a_history_of_failures_keeps_its_values():
    inputs = {"program": "a-1.p", "request": "b-1.r", "truncation": {"max_bond": 4, "cutoff": 1e-14}}
    spec = {"owner": "ada", "key": "k", "name": "old", "inputs": inputs, "site_count": 2, "gate_count": 1}
    failure = {"kind": "crash", "text": "died", "spots": [["r1", "gates", 0, 1, 5, 5]]}
    suspicion = {"is_isolated": True, "isolation_count": 2, "trouble_layer": 5}
    suspicion["strikes"] = [{"failure": failure, "node": "n0", "machine": "m0"}]
    run = {"id": "r1", "spec": spec, "submitted_at": 0.0, "phase": "active", "suspicion": suspicion}
    keys = {
        run_key("r1"): msgpack.encode(run),
        Ledger.CLUSTER_KEY: msgpack.encode({"machines": {"m1": "gone"}}),
    }
    (ledger := Ledger()).apply(migration.upgraded(keys, dict))
    record = FailureRecord(Failure("crash", "died", (ProgramPlace("r1", "gates", 0, 1, 5, 5),)), "n0", "m0")
    expected = FailureHistory(Level.ELSEWHERE, quarantine_count=2, failed_layer=5, failures=(record,))
    assert ledger.runs["r1"].failure_history == expected
    assert ledger.cluster.written_off == ("m1",)


@pytest.mark.parametrize(
    ("old_history", "level"),
    [
        ({}, Level.CLEAR),
        ({"lost_attempts": 1}, Level.WATCHED),
        ({"lost_attempts": 3, "is_isolated": True}, Level.ELSEWHERE),
        ({"lost_attempts": 3, "is_isolated": True, "least_threads": 4}, Level.MORE_MEMORY),
    ],
)
@pytest.mark.parametrize(
    ("old_failure", "kind"),
    [
        ({"kind": "too large", "was_brief": False, "is_squeezed": False}, "too large"),
        ({"kind": "too large", "was_brief": True}, "brief"),
        ({"kind": "too large", "was_brief": True, "is_squeezed": True}, "squeezed"),
        ({"kind": "crowded", "is_squeezed": True}, "crowded"),
        ({"kind": "crowded", "is_unexplained": True}, "unexplained"),
    ],
)
def test_flags_and_counts_become_kinds_and_levels(store, old_history, level, old_failure, kind):
    key, raw = next(iter(store.read(run_key("")).items()))
    record = {"failure": old_failure | {"text": ""}, "node": "n0", "machine": "m0"}
    run = msgpack.decode(raw) | {"suspicion": old_history | {"futile_attempts": 2, "strikes": [record]}}
    keys = {key: migration.upgraded({key: msgpack.encode(run)}, dict)[key]}
    assert key not in migration.changes_for(keys, dict)
    (ledger := Ledger()).apply(keys)
    history = ledger.runs[run["id"]].failure_history
    assert (history.level, history.count, history.failures[0].failure.kind) == (level, 2, kind)


@pytest.mark.parametrize("is_commit_made", [False, True])
def test_a_leader_may_die_at_every_commit_of_the_migration(store, monkeypatch, is_commit_made):
    monkeypatch.setattr(migration, "PORTION_KEYS", 3)
    seen, follower, commit, death_count = read_ledger(store.read), LedgerCache(store), store.commit, 0
    commits = []

    def commit_once_and_die(term, changes):
        if not commits or is_commit_made:
            commits.append(revision := commit(term, changes))
            if len(commits) == 1:
                return revision
        raise StoreError("no answer")

    monkeypatch.setattr(store, "commit", commit_once_and_die)
    while migration.version_of(store.read(Ledger.PREFIX)) < migration.VERSION:
        commits.clear()
        try:
            take_over(store)
        except StoreError:
            death_count += 1
        follower.catch_up()
        assert follower.ledger == read_ledger(store.read) == seen
        with pytest.raises(DecodeError):  # So releases 0.1 and 0.2 stop at it, as they read a run's files.
            msgpack.decode(store.read("ledger/saved/")[Ledger.VERSION_KEY], type=dict)
    assert death_count and as_stored(store) == seen


def test_no_portion_is_large():
    changes = {run_key(f"r{number}"): b"x" * (200_000 if number < 50 else 1) for number in range(5000)}
    today = b"%d" % migration.VERSION
    portions = list(migration.portions(changes | {Ledger.VERSION_KEY: today}, old_version=0))
    assert max(sum(len(value or b"") for value in each.values()) for each in portions) < 2**21
    assert max(map(len, portions)) < 1010
    assert [each[Ledger.VERSION_KEY] for each in portions] == [b"0"] * (len(portions) - 1) + [today]
    assert {key: value for each in portions for key, value in each.items()}.items() >= changes.items()


@pytest.mark.parametrize(("error", "leads"), [(StoreError("no quorum"), False), (DamagedValue("bad"), True)])
def test_nobody_leads_without_a_history_that_could_be_read_later(tmp_path, monkeypatch, error, leads):
    """Cancelling the extension would then cancel the finished job with it."""

    def fail(prefix):
        assert prefix.startswith("history/")
        raise error

    unpack("b0c0a14", tmp_path)
    with closing(SqliteStore(tmp_path / STORE, lease_s=60)) as store:
        monkeypatch.setattr(store, "read", fail)
        if leads:
            assert take_over(store).ledger.jobs
        else:
            with pytest.raises(StoreError, match="no quorum"):
                take_over(store)
    assert bool(peek(tmp_path / STORE, Ledger.VERSION_KEY)) == leads


def test_the_store_of_a_later_release_is_refused_and_left_as_it_was(tmp_path):
    def contents() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in (tmp_path / "cluster").rglob("*") if path.is_file()}

    unpack("b0c0a14", tmp_path)
    with closing(SqliteStore(tmp_path / STORE, lease_s=60)) as store:
        store.commit(
            store.lead("c0"), {Ledger.VERSION_KEY: b"%d" % (migration.VERSION + 1), run_key("r1"): b"?"}
        )
        for call in LedgerCache(store).check_is_not_newer, LedgerCache(store).catch_up:
            with pytest.raises(StoreError, match="reads only those up to"):
                call()
    with closing(sqlite3.connect(tmp_path / STORE)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    before = contents()
    for command in (
        ["cluster", "up"],
        ["run", "short.qasm", "--max-bond", 4],
        ["status"],
        ["history"],
        ["verify"],
    ):
        done = bondchain(*command, "--dir", "cluster", cwd=tmp_path)
        assert done.returncode == 2 and "reads only those up to" in done.stderr, done.stderr
    assert contents() == before
