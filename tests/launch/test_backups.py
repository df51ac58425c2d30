"""Backups and restores of both kinds of store, by keys. tests/cli/test_store.py has whole clusters."""

import itertools
import os
import secrets
import shutil
import socket
import sqlite3
import tarfile
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.config.cluster import Config
from bondchain.errors import BadInput, Unreachable
from bondchain.launch import backups
from bondchain.protocol import migration
from bondchain.protocol.files import store_mark_folder
from bondchain.protocol.leader.commit_count import next_count
from bondchain.protocol.ledger import Ledger, gone_key, note_key, run_key, saved_key
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.store.backup import open_backup
from bondchain.runtime.store.cache import LedgerCache
from bondchain.runtime.store.counter import Counter
from bondchain.runtime.store.folder import hold_for_coordinator, stores_set_aside
from bondchain.runtime.store.founded import flag_path
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.restored import last_job_in
from bondchain.runtime.store.sqlite import SqliteStore, peek
from bondchain.runtime.store.store import StoreError
from bondchain.runtime.store_room import RoomForStore
from bondchain.schemas.refusals import NotLeader
from tests.etcd_cluster import EtcdCluster, etcd_config, eventually, running_cluster

TOKEN, REVOKED = note_key("token/ada"), note_key("revoked/token/ada")
KEPT = {Ledger.STORE_KEY: b"ours", **{f"history/r1/{n:05}": b"%d" % n * 200 for n in range(5000)}}
KEPT |= {Ledger.VERSION_KEY: b"%d" % migration.VERSION, **next_count(Ledger(), "founder")}
KEYS = KEPT | {Ledger.CLUSTER_KEY: msgpack.encode({"last_run": 7, "unknown": "kept"}), TOKEN: b"{}"}


def commit(config: Config, changes: dict[str, bytes]) -> None:
    with closing(open_store(config)) as store:
        eventually(lambda: (term := store.lead("writer")) and store.commit(term, changes))


def commit_counted(config: Config, changes: dict[str, bytes]) -> None:
    """As a new leader would."""
    commit(config, changes | next_count(migrated(config), secrets.token_hex(8)))


def restore(config: Config, file: Path, *names: str, keep_tokens: bool = False) -> backups.RestoreOutcome:
    with open_backup(file) as backup:
        return backups.restore(config, backup, names, keep_tokens)


def assert_is_restored(found: dict[str, bytes], last_job: int = 100_007) -> None:
    assert found.items() >= KEPT.items() and TOKEN not in found and REVOKED in found
    assert msgpack.decode(found[Ledger.CLUSTER_KEY]) == {"last_run": last_job, "unknown": "kept"}


def sqlite_config(folder: Path) -> Config:
    config = etcd_config(folder)  # For its address and its keys.
    config = replace(config, store="sqlite", coordinators=config.coordinators[:1])
    return replace(config, defaults=replace(config.defaults, data_dir=folder / "data"))


@pytest.fixture
def config(tmp_path: Path) -> Config:
    """Of a SQLite store that has had one more commit since `file`."""
    commit(config := sqlite_config(tmp_path), KEYS)
    backups.back_up(config, tmp_path / "backup")
    commit(config, {"later": b"newer"})
    return config


@pytest.fixture
def file(config: Config, tmp_path: Path) -> Path:
    return tmp_path / "backup"


def stores_aside(config: Config) -> list[dict[str, bytes]]:
    return [peek(Path(each, "store.sqlite"), "") for each in stores_set_aside(config.sqlite_path.parent)]


@contextmanager
def started(config: Config) -> Iterator[EtcdCluster]:
    cluster = EtcdCluster(config)
    try:
        cluster.start(*cluster.names)
        yield cluster
    finally:
        cluster.kill(*cluster.members)
        for each in config.coordinators:  # etcd reserves 128 MB for each log.
            for path in list(each.data_dir.rglob("member")):
                shutil.rmtree(path)


def test_each_restore_keeps_the_store_that_it_replaces_and_skips_numbers_again(config, file) -> None:
    newer = peek(config.sqlite_path, "")
    assert restore(config, file).first_job == 100_008
    assert_is_restored(first := peek(config.sqlite_path, ""))
    assert "later" not in first
    assert restore(config, file, keep_tokens=True).first_job == 200_008
    assert TOKEN in peek(config.sqlite_path, "")
    assert sorted(stores_aside(config), key=last_job_in) == [newer, first]


class Interrupted(BaseException):
    pass


def test_a_restore_may_be_interrupted_at_any_step(tmp_path: Path, file, monkeypatch) -> None:
    """The old store's last commit is only in its log, so its files must stay together."""
    for step in itertools.count():
        config, live = sqlite_config(tmp_path / f"step{step}"), tmp_path / f"live{step}"
        with closing(SqliteStore(live / "store.sqlite", 1)) as store:
            store.commit(store.lead("c0"), newer := KEYS | {"later": b"newer"})
            shutil.copytree(live, folder := config.sqlite_path.parent)
        steps = itertools.count()

        def or_interrupt(do, step=step, steps=steps):
            def done(*arguments, **options):
                if next(steps) >= step:
                    raise Interrupted
                return do(*arguments, **options)

            return done

        with monkeypatch.context() as patch:
            for name in "rename", "mkdir", "rmdir":
                patch.setattr(os, name, or_interrupt(getattr(os, name)))
            try:
                restore(config, file)
                break
            except Interrupted:
                pass
        try:
            hold_for_coordinator(folder).close()
        except BadInput as refusal:
            assert "run the same `bondchain store restore` again" in str(refusal)
        else:  # A coordinator would start, so it must find one store or the other.
            if (found := peek(config.sqlite_path, "")) != newer:
                assert_is_restored(found)
        first_job = restore(config, file).first_job
        assert_is_restored(peek(config.sqlite_path, ""), first_job - 1)
        assert newer in stores_aside(config)
        hold_for_coordinator(folder).close()
    assert step > 15


@pytest.mark.parametrize("how", ["by its lock", "by its connection"])
def test_a_running_coordinator_keeps_a_restore_out(config, file, how: str) -> None:
    with (
        closing(open_store(config)) as store,
        hold_for_coordinator(config.sqlite_path.parent) as lock,
    ):
        if how == "by its connection":
            store.read("")
            lock.close()
        with pytest.raises(BadInput, match=r"running.*Nothing was changed"):
            restore(config, file)
    assert "later" in peek(config.sqlite_path, "") and not stores_aside(config)


@pytest.mark.parametrize("how", ["by SQLite's locks", "by its port"])
def test_a_coordinator_of_a_release_that_takes_no_lock_of_ours_keeps_a_restore_out(
    config, file, how: str
) -> None:
    if how == "by its port":
        running = socket.create_server((config.coordinators[0].host, config.coordinators[0].port))
    else:
        (running := sqlite3.connect(config.sqlite_path)).execute("SELECT * FROM head").fetchall()
    with closing(running), pytest.raises(BadInput, match=r"running.*Nothing was changed"):
        restore(config, file)
    assert not stores_aside(config)


def test_the_file_on_a_host_that_is_not_the_coordinators_is_read_only_at_the_operators_word(
    config, file, monkeypatch
) -> None:
    monkeypatch.setattr("bondchain.launch.this_host._is_own_address", lambda host: False)
    monkeypatch.setattr(backups, "PATIENCE_S", 0.0)
    with pytest.raises(Unreachable, match=r"may be out of date.*--name c0"):
        backups.back_up(config, file)
    assert backups.back_up(config, file, ["c0"]).key_count == len(KEYS) + 1


@pytest.mark.parametrize("sign", ["last-job", "a mark", "a run's folder"])
def test_a_blank_store_is_neither_backed_up_nor_restored_once_there_were_jobs(tmp_path, sign: str) -> None:
    commit(config := sqlite_config(tmp_path), {Ledger.VERSION_KEY: b"%d" % migration.VERSION})
    backups.back_up(config, blank := tmp_path / "blank")
    restore(sqlite_config(tmp_path / "new"), blank)
    if sign == "last-job":
        Counter(flag_path(config)).raise_to(1)
    else:
        folder = store_mark_folder("ours") if sign == "a mark" else "r1"
        (config.machine("m0").data_dir / folder).mkdir(parents=True)
    with pytest.raises(BadInput, match="store is blank"):
        backups.back_up(config, tmp_path / "later")
    with pytest.raises(BadInput, match="backup of a blank store"):
        restore(config, blank)
    assert not (tmp_path / "later").exists() and not stores_aside(config)


def test_a_backup_from_before_the_first_job_is_still_this_clusters(tmp_path) -> None:
    commit(config := sqlite_config(tmp_path), {Ledger.STORE_KEY: b"ours", TOKEN: b"{}"})
    backups.back_up(config, file := tmp_path / "backup")
    commit(config, KEYS)
    assert restore(config, file).first_job == 100_008


def test_a_second_restore_skips_the_numbers_of_the_first_though_its_store_is_lost(config, file) -> None:
    first_job = restore(config, file).first_job
    Counter(flag_path(config)).raise_to(first_job - 1)  # As the coordinator does when it starts.
    shutil.rmtree(config.sqlite_path.parent)
    assert restore(config, file).first_job == first_job + 100_000


def store_of_release_0_1(folder: Path) -> Config:
    with tarfile.open(Path(__file__).parents[1] / "release/data/0.1-sqlite.tar.xz") as archive:
        archive.extractall(folder / "unpacked", filter="data")
    old = sqlite_config(folder / "old")
    next((folder / "unpacked").rglob("store.sqlite")).parent.rename(old.sqlite_path.parent)
    return old


def test_a_backup_of_release_0_1_has_no_count_of_commits_so_only_an_equal_one_replaces_it(config, tmp_path):
    old = store_of_release_0_1(tmp_path)
    keys = backups.back_up(old, file := tmp_path / "old.backup").ledger_keys
    assert Ledger.STORE_KEY not in keys and backups.back_up(old, file).ledger_keys == keys
    with pytest.raises(BadInput, match="backup of another store"):
        backups.back_up(config, file)
    upgrade(old)
    commit_counted(old, {})
    with pytest.raises(BadInput, match="have work that this store lacks"):
        backups.back_up(old, file)


def test_a_backup_of_release_0_1_is_converted_as_it_is_restored(tmp_path) -> None:
    """That release stops at the version's key. It would erase the files of the numbers that are skipped."""
    old = store_of_release_0_1(tmp_path)
    last_job = last_job_in(backups.back_up(old, file := tmp_path / "old.backup").ledger_keys)
    before = migrated(old)
    assert restore(old, file).first_job == last_job + 100_001
    assert last_job_in(keys := peek(old.sqlite_path, Ledger.PREFIX)) == last_job + 100_000
    assert migration.changes_for(keys, lambda prefix: {}) == {}
    after = migrated(old)
    assert (after.runs, after.saved, after.store_id) == (before.runs, before.saved, before.store_id)
    assert after.cluster.last_unmarked_job == last_job


def test_the_placeholders_that_a_restore_by_release_0_3_has_left_are_no_jobs(tmp_path) -> None:
    before = migrated(old := store_of_release_0_1(tmp_path))
    run = msgpack.decode(peek(old.sqlite_path, run_key("r1"))[run_key("r1")])
    run |= {
        "id": "r99",
        "phase": "cancelled",
        "submitted_at": 1.0,
        "spec": run["spec"] | {"owner": "(restore)"},
    }
    commit(old, {run_key("r99"): msgpack.encode(run), saved_key("r99"): msgpack.encode({})})
    assert (migrated(old).runs, migrated(old).store_id) == (before.runs, before.store_id)


def migrated(config: Config) -> Ledger:
    (ledger := Ledger()).apply(migration.upgraded(peek(config.sqlite_path, Ledger.PREFIX), lambda prefix: {}))
    return ledger


def add_old_run(config: Config, name: str) -> None:
    run = msgpack.decode(peek(config.sqlite_path, run_key("r1"))[run_key("r1")])
    run |= {"id": name, "submitted_at": run["submitted_at"] + 1e6}
    commit(config, {run_key(name): msgpack.encode(run), saved_key(name): msgpack.encode({})})


def upgrade(config: Config) -> None:
    commit(config, migration.changes_for(peek(config.sqlite_path, Ledger.PREFIX), lambda prefix: {}))


NO_RUN_IN_COMMON = pytest.mark.xfail(reason="only a run tells its cluster", raises=BadInput, strict=True)


@pytest.mark.parametrize("count", [1, -1, pytest.param(None, marks=NO_RUN_IN_COMMON)])
def test_a_backup_of_release_0_1_gets_its_clusters_id_though_its_oldest_runs_were_deleted(
    tmp_path, count
) -> None:
    old = store_of_release_0_1(tmp_path)
    backups.back_up(old, file := tmp_path / "old.backup")
    deleted = {
        key_of(job): None for job in migrated(old).job_ids()[:count] for key_of in (run_key, saved_key)
    }
    add_old_run(old, "r99")
    commit(old, deleted)
    upgrade(old)
    store_id = migrated(old).store_id
    restore(old, file)
    assert "r1" in migrated(old).runs and migrated(old).store_id == store_id


def test_a_plain_copy_of_release_0_1_gets_its_clusters_id_by_the_mark_in_its_coordinators_folder(
    tmp_path,
) -> None:
    copy, newer = store_of_release_0_1(tmp_path), store_of_release_0_1(tmp_path / "newer")
    commit(newer, {run_key("r1"): None, saved_key("r1"): None})
    (tmp_path / store_mark_folder(store_id := migrated(newer).store_id)).mkdir(parents=True)
    with closing(open_store(copy)) as store:
        (cache := LedgerCache(store, tmp_path)).catch_up()
        cache.commit_migration(eventually(lambda: store.lead("leader")), tmp_path)
    assert migrated(copy).store_id == store_id


def test_a_store_without_an_id_does_not_pass_for_another_clusters(config, tmp_path) -> None:
    old, other = store_of_release_0_1(tmp_path), store_of_release_0_1(tmp_path / "other")
    backups.back_up(old, file := tmp_path / "old.backup")
    runs = peek(other.sqlite_path, run_key("")).items()
    commit(other, {key: msgpack.encode(msgpack.decode(raw) | {"submitted_at": 1.0}) for key, raw in runs})
    for each in config, other:
        with pytest.raises(BadInput, match="backup of another cluster"):
            restore(each, file)
        with pytest.raises(BadInput, match="backup of another store"):
            backups.back_up(each, file)


def test_a_deleted_job_is_no_work_that_a_restored_store_has_lost(tmp_path) -> None:
    upgrade(old := store_of_release_0_1(tmp_path))
    commit_counted(old, {})
    backups.back_up(old, nightly := tmp_path / "nightly")
    job = migrated(old).job_ids()[-1]
    commit_counted(old, {run_key(job): None, saved_key(job): None})
    backups.back_up(old, tmp_path / "moving")
    restore(old, tmp_path / "moving")
    assert run_key(job) not in backups.back_up(old, nightly).ledger_keys


@pytest.mark.parametrize("counts_commits", [True, False])
def test_a_result_that_an_older_store_has_deleted_unseen_is_work_that_it_lacks(
    tmp_path, counts_commits
) -> None:
    upgrade(old := store_of_release_0_1(tmp_path))
    backups.back_up(old, tmp_path / "older")
    if counts_commits:
        commit(old, next_count(migrated(old), "term"))
    backups.back_up(old, nightly := tmp_path / "nightly")
    restore(old, tmp_path / "older")
    job = next(name for name, run in migrated(old).runs.items() if run.phase == "done")
    unfinished = msgpack.encode({job: (False, -1, -1, (), 0, 0, "")})  # As release 0.3 wrote it.
    commit(old, {run_key(job): None, saved_key(job): None, gone_key(job): unfinished})
    backups.back_up(old, tmp_path / "moving")
    restore(old, tmp_path / "moving")
    with pytest.raises(BadInput, match="have work that this store lacks"):
        backups.back_up(old, nightly)


def test_a_later_backup_of_an_older_store_does_not_make_that_the_newer_one(tmp_path) -> None:
    old = store_of_release_0_1(tmp_path)
    commit(old, migration.changes_for(peek(old.sqlite_path, Ledger.PREFIX), lambda prefix: {}))
    keys = backups.back_up(old, nightly := tmp_path / "nightly").ledger_keys
    commit(older := sqlite_config(tmp_path / "older"), KEYS | {Ledger.STORE_KEY: keys[Ledger.STORE_KEY]})
    backups.back_up(older, tmp_path / "later")
    restore(older, tmp_path / "later")
    with pytest.raises(BadInput, match="have work that this store lacks"):
        backups.back_up(older, nightly)


def test_a_table_whose_damage_hides_rows_replaces_no_backup(config, file) -> None:
    before, data = file.read_bytes(), bytearray(config.sqlite_path.read_bytes())
    page_bytes = int.from_bytes(data[16:18])
    data[data.index(b"1234" * 200) // page_bytes * page_bytes + 4] -= 1  # The page's count of rows.
    config.sqlite_path.write_bytes(data)
    with pytest.raises(Unreachable, match="damaged"):
        backups.back_up(config, file)
    assert file.read_bytes() == before


@pytest.mark.parametrize("how", ["a copy", "a copy that has gone on", "a restore"])
def test_a_store_that_was_put_back_does_not_replace_a_newer_backup(config, file, tmp_path, how) -> None:
    shutil.copytree(folder := config.sqlite_path.parent, tmp_path / "copy")
    commit_counted(config, {Ledger.CLUSTER_KEY: msgpack.encode({"last_run": 8})})
    backups.back_up(config, nightly := tmp_path / "nightly")
    if how == "a restore":
        restore(config, file)
    else:
        shutil.rmtree(folder)
        (tmp_path / "copy").rename(folder)
    for number in range(5 * (how != "a copy")):
        commit_counted(config, {"later": b"%d" % number})
    with pytest.raises(BadInput, match="have work that this store lacks"):
        backups.back_up(config, nightly)
    restore(config, nightly)
    for _ in range(2):
        backups.back_up(config, nightly)


@pytest.mark.parametrize("is_put_back", [True, False])
def test_a_copy_that_has_overtaken_a_newer_backup_in_all_numbers_does_not_replace_it(
    config, tmp_path, is_put_back
) -> None:
    def take_a_job(term):
        ledger = Ledger()
        ledger.apply(peek(config.sqlite_path, Ledger.PREFIX))
        commit(config, ledger.cluster_with(last_run=ledger.cluster.last_run + 1) | next_count(ledger, term))

    take_a_job("first")
    shutil.copytree(folder := config.sqlite_path.parent, tmp_path / "copy")
    take_a_job("first")
    backups.back_up(config, nightly := tmp_path / "nightly")
    if is_put_back:
        shutil.rmtree(folder)
        (tmp_path / "copy").rename(folder)
    for term in "abc":
        take_a_job(term)
    with pytest.raises(BadInput, match="have work that this store lacks") if is_put_back else nullcontext():
        assert last_job_in(backups.back_up(config, nightly).ledger_keys) == 12


@pytest.mark.parametrize("job_is", ["unknown", "another one", "unfinished"])
def test_a_backup_of_release_0_1_is_kept_if_other_hosts_may_have_its_last_result(tmp_path, job_is) -> None:
    add_old_run(old := store_of_release_0_1(tmp_path), "r99")
    run = msgpack.decode(peek(old.sqlite_path, run_key("r99"))[run_key("r99")]) | {"phase": "done"}
    commit(old, {run_key("r99"): msgpack.encode(run)})
    backups.back_up(old, nightly := tmp_path / "nightly")
    if job_is == "unknown":
        commit(old, {run_key("r99"): None, saved_key("r99"): None})
    else:
        run |= {"phase": "active"} if job_is == "unfinished" else {"submitted_at": 1.0}
        commit(old, {run_key("r99"): msgpack.encode(run)})
    with pytest.raises(BadInput, match="have work that this store lacks"):
        backups.back_up(old, nightly)


def test_a_damaged_store_is_replaced_but_not_backed_up(config, file) -> None:
    before, path = file.read_bytes(), config.sqlite_path
    path.write_bytes(path.read_bytes().replace(b"newer", b"nawer"))
    with pytest.raises(Unreachable, match="damaged"):
        backups.back_up(config, file)
    assert file.read_bytes() == before
    path.write_bytes(b"\xff" * 4096)
    restore(config, file)
    assert_is_restored(peek(path, ""))


def test_the_backup_of_another_cluster_is_neither_restored_nor_replaced(config, file, tmp_path) -> None:
    commit(other := sqlite_config(tmp_path / "other"), KEYS | {Ledger.STORE_KEY: b"theirs"})
    with pytest.raises(BadInput, match="backup of another store"):
        backups.back_up(other, file)
    with pytest.raises(BadInput, match="backup of another cluster"):
        restore(other, file)
    shutil.rmtree(other.sqlite_path.parent)
    (mark := other.machine("m0").data_dir / store_mark_folder("theirs")).mkdir(parents=True)
    with pytest.raises(BadInput, match="backup of another cluster"):
        restore(other, file)
    mark.rename(other.machine("m0").data_dir / store_mark_folder("ours"))
    commit(other, {Ledger.STORE_KEY: b"founded while the disk was away"})
    restore(other, file)
    assert_is_restored(peek(other.sqlite_path, ""))


def test_the_backup_of_a_later_release_is_refused(config, file) -> None:
    restore(config, file)
    commit(config, {Ledger.VERSION_KEY: b"%d" % (migration.VERSION + 1)})
    backups.back_up(config, file)
    with pytest.raises(migration.NewerStore):
        restore(config, file)
    assert len(stores_aside(config)) == 1


def assert_a_snapshot_is_of_one_revision(config: Config, meanwhile=lambda: None) -> None:
    commit(config, KEYS)
    with closing(open_store(config)) as store, store.snapshot() as snapshot:
        entries = iter(snapshot.entries)
        found = dict([next(entries)])
        commit(config, dict.fromkeys(KEPT) | {TOKEN: b"changed", "new": b""})
        meanwhile()
        assert found | dict(entries) == KEYS


def test_commits_go_on_during_a_backup_of_sqlite_and_are_not_in_it(tmp_path: Path) -> None:
    assert_a_snapshot_is_of_one_revision(sqlite_config(tmp_path))


def test_commits_go_on_during_a_backup_of_etcd_however_often_its_guards_tidy_meanwhile(
    tmp_path: Path,
) -> None:
    def tidy_twice() -> None:
        leader = cluster.members[cluster.etcd_leader()]
        for _ in range(3):  # The third begins once the second has ended.
            eventually(lambda planned_s=leader._next_tidy_at: leader._next_tidy_at > planned_s)

    with running_cluster(tmp_path) as cluster:
        assert_a_snapshot_is_of_one_revision(cluster.config, tidy_twice)


def test_five_members_become_three_that_outlast_a_death_and_then_one_sqlite_file(tmp_path: Path) -> None:
    five, file = etcd_config(tmp_path, 5), tmp_path / "backup"
    three = replace(five, coordinators=five.coordinators[:3])
    with started(five) as cluster:
        cluster.wait_until_serving()
        commit(five, KEYS)
        backups.back_up(five, file)
        with pytest.raises(BadInput, match="running on c0, c1, c2"):
            restore(three, file)
        cluster.kill(*cluster.names)
        assert len(restore(three, file).set_aside) == 3
        with started(three) as cluster:
            cluster.wait_until_serving()
            assert cluster.voter_count() == 3
            cluster.kill("c0")
            commit(three, {"after": b"a death"})
            assert_is_restored(cluster.contents("c1", "c2"))
            backups.back_up(three, file)
    restore(one := replace(three, store="sqlite", coordinators=three.coordinators[:1]), file)
    assert_is_restored(found := peek(one.sqlite_path, ""), 200_007)
    assert found["after"] == b"a death"


def test_sqlite_becomes_etcd_which_nobody_leads_until_a_commit_reaches_two_disks(
    file, tmp_path, monkeypatch
) -> None:
    restore(config := etcd_config(tmp_path / "etcd"), file)
    monkeypatch.setattr("bondchain.runtime.store.etcd.member.EtcdMember._join", lambda *_: None)
    with started(config) as cluster, closing(cluster.store()) as store:
        cluster.wait_until_serving("c0")
        assert cluster.voter_count() == 1 and eventually(lambda: [store.lead("c0")]) == [None]
        monkeypatch.undo()
        cluster.wait_until_serving()
        assert eventually(lambda: store.lead("c0"))
        assert_is_restored(cluster.contents())


def test_a_coordinator_that_was_forgotten_keeps_its_disk_and_the_store_waits_for_it(tmp_path: Path) -> None:
    config, file = etcd_config(tmp_path), tmp_path / "backup"
    with started(config) as cluster:
        cluster.wait_until_serving()
        commit(config, KEYS)
        backups.back_up(config, file)
        eventually(lambda: b'"last_job":7' in (cluster.disk("c2") / "origin.json").read_bytes())
        cluster.kill(*cluster.names)
        for name in "c1", "c0":
            assert restore(config, file, name).done == [name]
        cluster.start(*cluster.names)
        for name in cluster.names:
            cluster.wait_until_saying(name, "finish a `store restore`")
        cluster.kill("c2")
        (aside,) = restore(config, file, "c2").set_aside
        assert (aside / "etcd/member/wal").exists()
        cluster.start("c2")
        cluster.wait_until_serving()
        assert_is_restored(cluster.contents())


def test_a_restored_store_that_lacks_room_to_be_read_loses_none_of_its_jobs_from_the_trash(
    tmp_path, monkeypatch
):
    def refuse(_):
        raise StoreError("its disk or quota is full")

    config, disk = sqlite_config(tmp_path), Disk(FileSystem(tmp_path / "data"))
    commit(config, KEYS | {run_key("r1"): b"its entry"})
    backups.back_up(config, tmp_path / "backup")
    restore(config, tmp_path / "backup")
    assert Path(f"{config.sqlite_path}-reserve").stat().st_size
    for job in "r1", "r2":
        disk.write(f"{job}/points", ".npz", lambda file: file.write(b"values"))
        disk.trash.put(job)
    process = SimpleNamespace(store=SimpleNamespace(read_keys=refuse), store_trouble="full", member=None)
    process.disk, process.disk_root, process.settings = disk, tmp_path / "data", config.coordinators[0]
    process.known_ledger, process.term = Ledger(), Mock(side_effect=NotLeader("not yet"))
    monkeypatch.setattr("bondchain.runtime.store_room.is_full", lambda *_: True)
    (room := RoomForStore(process)).tend()
    assert disk.trash.jobs() == {"r1"}
    process.known_ledger = Ledger(store_id="ours")  # It has served, and has deleted the job.
    room.tend(), room.tend()
    assert not disk.trash.jobs()
