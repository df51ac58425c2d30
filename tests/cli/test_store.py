"""`bondchain store`, on whole clusters, as docs/operating/store.md tells of it."""

import json
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from bondchain import load
from bondchain.config.cluster import Config
from bondchain.errors import BadInput
from bondchain.launch import backups, one_host
from bondchain.runtime.store.restored import last_job_in
from tests.cli.long_run import LongRun
from tests.cli.test_machines import Site
from tests.command import bondchain, empty_the_trash
from tests.etcd_cluster import eventually
from tests.launch.test_store_trouble import must
from tests.service.clusters import BELL, bell

FIVE = tuple(f"head{number}" for number in range(1, 6))


def number_of(run: str) -> int:
    return int(run[1:].partition("-")[0])


def test_one_host_is_backed_up_while_it_runs_and_restored_once_it_is_down(tmp_path: Path) -> None:
    where, file = ("--dir", tmp_path / "cluster"), tmp_path / "store.backup"
    submit = "submit", bell(tmp_path), "--max-bond", 4, *where

    def refusal(*arguments: object) -> str:
        done = bondchain("store", *arguments, *where)
        assert done.returncode == 2 and "Traceback" not in done.stderr, done.stderr
        return done.stderr

    try:
        url = must("cluster", "up", *where, "--nodes", 1)
        result = must("result", first := must(*submit), "--wait", *where)
        token = must("token", "create", "ada", *where)
        must("store", "backup", file, *where)
        must("result", later := must(*submit), "--wait", *where)
        assert "is running" in refusal("restore", file)
        must("cluster", "down", *where)
        must("store", "backup", tmp_path / "newer.backup", *where)

        (tmp_path / "short").write_bytes(file.read_bytes()[:-1])
        assert "cut short" in refusal("restore", tmp_path / "short")
        assert "not a backup" in refusal("restore", bell(tmp_path))
        assert "cannot read" in refusal("restore", tmp_path / "absent")
        assert "not a backup" in refusal("backup", where[1] / "coordinator/store.sqlite")

        shutil.rmtree(where[1] / "coordinator")
        assert "tokens are revoked" in must("store", "restore", file, *where)
        assert "done" in must("status", *where)
        must("cluster", "up", *where, "--nodes", 1)
        assert must("result", first, *where) == result
        assert "no run" in bondchain("status", later, *where).stderr
        assert number_of(must(*submit)) == 100_003
        as_ada = os.environ | {"BONDCHAIN_SERVER": url, "BONDCHAIN_TOKEN": token}
        assert "revoked" in bondchain("queue", env=as_ada).stderr
        assert "was restored at" in must("store", "status", *where)

        must("cluster", "down", *where)
        must("store", "restore", tmp_path / "newer.backup", *where)
        must("cluster", "up", *where, "--nodes", 1)
        must("result", later, *where)
        assert number_of(must(*submit)) == 200_004
        eventually(lambda: "keeps another store in" in must("store", "status", *where))
        must("verify", *where)
    finally:
        bondchain("cluster", "down", *where)


@pytest.mark.parametrize("has_finished", [False, True])
def test_a_run_that_has_gone_on_since_the_backup_keeps_its_work(tmp_path: Path, has_finished: bool) -> None:
    operate, file = LongRun(tmp_path, ("--dir", tmp_path / "cluster")), tmp_path / "store.backup"
    up = "cluster", "up", "--nodes", 2, "--machines", 2, "--threads", 1

    def save_more() -> int:
        """Returns the gate at which the run is then suspended."""
        operate("resume", operate.run)
        eventually(lambda: (status := operate.status())["gates_done"] > (status["saved_gate_index"] or 0))
        operate("suspend", operate.run)
        eventually(lambda: (status := operate.status())["checkpoint_count"] and not status["nodes"])
        return operate.status()["saved_gate_index"]

    try:
        operate(*up)
        operate.begin()
        save_more()
        operate("store", "backup", file)
        shards = list(tmp_path.glob("cluster/machines/*/r1-*/checkpoint-*/*"))
        if has_finished:
            operate("resume", operate.run)
            operate.finish()
            eventually(lambda: not any(map(Path.exists, shards)))
        while any(map(Path.exists, shards)):
            saved_gate = save_more()
        operate("cluster", "down")
        operate("store", "restore", file)
        operate(*up)
        eventually(lambda: has_finished or operate.status()["saved_gate_index"] == saved_gate)
        operate("resume", operate.run)
        operate.finish()
        operate("verify")
    finally:
        operate("cluster", "down")


def test_a_user_who_is_revoked_under_a_backup_stays_so_once_the_restore_is_undone(tmp_path: Path) -> None:
    where = "--dir", tmp_path / "cluster"

    def go_back_to(backup: str) -> str:
        must("cluster", "down", *where)
        must("store", "restore", tmp_path / backup, "--keep-tokens", *where)
        return must("cluster", "up", *where, "--nodes", 1)

    def works(token: str) -> bool:
        as_user = os.environ | {"BONDCHAIN_SERVER": url, "BONDCHAIN_TOKEN": token}
        return bondchain("queue", env=as_user).returncode == 0

    try:
        must("cluster", "up", *where, "--nodes", 1)
        must("token", "create", "ada", *where)
        must("store", "backup", tmp_path / "earlier", *where)
        adas, bos = (must("token", "create", user, *where) for user in ("ada", "bo"))
        must("store", "backup", tmp_path / "later", *where)
        go_back_to("earlier")
        must("token", "revoke", "ada", *where)
        url = go_back_to("later")
        assert works(bos) and not works(adas)
        eventually(lambda: "ada" not in must("token", "list", *where).split())
        assert works(must("token", "create", "ada", *where))
    finally:
        bondchain("cluster", "down", *where)


def test_another_host_gets_the_serving_store_and_neither_a_dead_nor_a_blank_one(tmp_path: Path) -> None:
    where, store = ("--dir", tmp_path / "cluster"), tmp_path / "cluster/coordinator"

    def up_and_as_seen_from_elsewhere() -> Config:
        must("cluster", "up", *where, "--nodes", 1)
        config = one_host.load_config(where[1])
        no_flag = shutil.ignore_patterns("last-job")
        shutil.copytree(config.keys_dir, tmp_path / "keys", ignore=no_flag, dirs_exist_ok=True)
        return replace(
            config,
            coordinators=(replace(config.coordinators[0], data_dir=tmp_path / "former"),),
            machines=tuple(replace(each, data_dir=tmp_path / "absent") for each in config.machines),
            keys_dir=tmp_path / "keys",
        )

    try:
        must("cluster", "up", *where, "--nodes", 1)
        must("submit", bell(tmp_path), "--max-bond", 4, *where)
        must("cluster", "down", *where)
        shutil.copytree(store, tmp_path / "former")
        elsewhere = up_and_as_seen_from_elsewhere()
        must("submit", bell(tmp_path), "--max-bond", 4, *where)
        assert last_job_in(backups.back_up(elsewhere, tmp_path / "monday").ledger_keys) == 2

        must("cluster", "down", *where)
        shutil.rmtree(store)
        with pytest.raises(BadInput, match="store is blank"):
            backups.back_up(up_and_as_seen_from_elsewhere(), tmp_path / "tuesday")
    finally:
        bondchain("cluster", "down", *where)


@pytest.fixture
def five(tmp_path: Path) -> Iterator[Site]:
    site = Site(tmp_path, FIVE)
    try:
        site.set_up()
        yield site
    finally:
        site.stop(*site.processes, how=signal.SIGKILL)
        for path in list(tmp_path.rglob("member")):  # etcd reserves 128 MB for each log.
            shutil.rmtree(path)


def test_five_coordinators_are_cut_to_three_under_a_run(five: Site) -> None:
    site, three, file = five, FIVE[:3], five.folder / "store.backup"

    def start_all() -> None:
        for name, address in [("a", 11), ("b", 12), *((head, 0) for head in three)]:
            site.start(name, address)
        eventually(lambda: site.voters() == set(three))

    def wait_for_status(words: str) -> None:
        eventually(lambda: words in bondchain("store", "status", "--config", site.config).stdout)

    wait_for_status("5 voters, and can bear 2 failures")
    site("token", "create", "ada")
    site.stop("a", "b")
    site.stop(*FIVE)
    site.config.write_text(site.config.read_text().partition('[[coordinators]]\nname = "head4"')[0])
    start_all()  # The mistake: the file alone does not change the voters.
    wait_for_status("5 voters, and can bear no failure")
    wait_for_status("head4, head5 have votes in the store, but are not in the cluster's file")

    site.await_nodes("a", "b")
    site.stop("a", "b")
    site("store", "backup", file)
    site.stop(*three)
    for name in three:
        own = "--config", site.folder / name / "cluster.toml", "--name", name
        assert "is now in" in must("store", "restore", file, "--keep-tokens", *own)
    start_all()
    wait_for_status("3 voters, and can bear 1 failure")
    assert [each["user"] for each in json.loads(site("token", "list", "--json"))] == ["ada"]
    site.destroy("head1")
    wait_for_status("3 voters, and can bear no failure")
    assert any("restored" in warning for warning in site.status()["warnings"])
    site.finish()


def test_deleted_jobs_also_come_back_with_more_caps_or_with_the_state_of_another(tmp_path: Path) -> None:
    def submit(key: str, *more: object) -> tuple[object, ...]:
        return "submit", bell(tmp_path), "--key", key, *more, *where

    def finish(*command: object) -> str:
        must("result", run := must(*command), "--wait", *where)
        return run

    where, file = ("--dir", tmp_path / "cluster"), tmp_path / "store.backup"
    up = "cluster", "up", *where, "--machines", 2, "--nodes", 2
    try:
        must(*up)
        sources = [finish(*submit(key, "--max-bond", 4, "--keep-state")) for key in ("first", "second")]
        stage, orphan = (submit(each, "--max-bond", 4, "--start-state", f"run:{each}") for each in sources)
        runs = [finish(*each) for each in (submit("ladder", "--max-bond", "2,4"), stage, orphan)]
        must("delete", sources[1], *where)
        must("store", "backup", file, *where)
        for run in runs:
            must("delete", run, *where)
        eventually(lambda: all(set(runs).isdisjoint(folders) for _, folders, _ in os.walk(where[1])))
        must("cluster", "down", *where)
        empty_the_trash(where[1])
        must("store", "restore", file, *where)
        must(*up)
        assert [finish(*submit("ladder", "--max-bond", "2,4,8")), finish(*stage)] == runs[:2]
        refused = bondchain(*orphan)
        assert refused.returncode and sources[1] in refused.stderr
        must("delete", runs[2], *where)
        must("verify", *where)
    finally:
        bondchain("cluster", "down", *where)


@pytest.mark.parametrize("caps", ["4", "2,4"])
def test_a_job_deleted_since_the_backup_is_computed_if_it_is_submitted_again(tmp_path: Path, caps) -> None:
    where, file = ("--dir", tmp_path / "cluster"), tmp_path / "store.backup"
    up = "cluster", "up", *where, "--machines", 2, "--nodes", 2
    submit = "submit", bell(tmp_path), "--max-bond", caps, "--key", "mine", *where
    try:
        must(*up)
        must("result", run := must(*submit), "--wait", *where)
        must("store", "backup", file, *where)
        must("delete", run, *where)
        eventually(lambda: not any(run in folders for _, folders, _ in os.walk(where[1])))
        must("cluster", "down", *where)
        empty_the_trash(where[1])
        must("store", "restore", file, *where)
        must(*up)
        assert must(*submit) == run
        assert len(list(where[1].glob(f"*/*/{run}/input/*.program"))) == 2
        must("result", run, "--wait", *where)
        must("verify", *where)
    finally:
        bondchain("cluster", "down", *where)


def test_a_backup_from_before_a_deletion_gives_the_result_and_the_state_from_the_trash(tmp_path) -> None:
    where, older, newer = ("--dir", tmp_path / "cluster"), tmp_path / "older", tmp_path / "newer"
    up = "cluster", "up", *where, "--machines", 2, "--nodes", 2

    def files_of_runs() -> set[Path]:
        return set(where[1].glob("machines/*/r*/*/*"))

    def put_back(backup: Path) -> None:
        must("cluster", "down", *where)
        must("store", "restore", backup, *where)
        if backup == older:  # No machine has taken the files back yet.
            must("result", run, "--out", tmp_path / "stopped.json", *where)
            stopped, before = (load(tmp_path / f"{each}.json") for each in ("stopped", "before"))
            assert (stopped.state_digest, stopped.observables) == (before.state_digest, before.observables)
        must(*up)

    try:
        must(*up)
        run = must("submit", bell(tmp_path), "--max-bond", "2,4", "--keep-state", *where)
        must("result", run, "--wait", "--out", tmp_path / "before.json", *where)
        must("store", "backup", older, *where)
        saved = {path for path in files_of_runs() if path.parent.name in ("input", "points")}
        must("delete", run, *where)
        must("store", "backup", newer, *where)
        for number in range(2):
            eventually(lambda: not list(where[1].glob("machines/*/r[0-9]*")))
            put_back(older)
            out, state = tmp_path / f"after{number}.json", tmp_path / f"state{number}"
            must("result", run, "--out", out, "--save-state", state, *where)
            assert out.read_text() == (tmp_path / "before.json").read_text()
            eventually(lambda: not list(where[1].glob("machines/*/trash/*")))
            assert saved <= files_of_runs()
            must("verify", *where)
            put_back(newer)
    finally:
        bondchain("cluster", "down", *where)


def test_what_a_newer_store_has_added_outlasts_a_deletion_and_a_prune_under_its_backup(
    tmp_path: Path,
) -> None:
    where, older, newer = ("--dir", tmp_path / "cluster"), tmp_path / "older", tmp_path / "newer"
    up = "cluster", "up", *where, "--machines", 2, "--nodes", 2
    (drawn := tmp_path / "drawn.qasm").write_text(
        BELL + "creg c[2];\nmeasure q[0] -> c[0];\nh q[0];\ncx q[0],q[1];\nmeasure q[1] -> c[1];\n"
    )

    def finish(key: str, *job: object) -> tuple[str, str]:
        run = must("submit", *job, "--max-bond", 4, "--key", key, *where)
        return run, must("result", run, "--wait", *where)

    def put_back(backup: Path) -> None:
        must("cluster", "down", *where)
        must("store", "restore", backup, *where)
        if backup == newer:  # Its files are still in the trash.
            must("verify", *where)
        must(*up)
        must("store", "prune", "--dry-run", *where)  # It waits until the machines have listed their files.

    def in_the_trash() -> set[str]:
        return {path.name.split("-", 3)[3].partition(".")[0] for path in where[1].glob("machines/*/trash/*")}

    try:
        must(*up)
        for key in "deleted", "pruned":
            finish(key, drawn, "--shots", 8)
        must("store", "backup", older, *where)
        results = dict(finish(key, drawn, "--shots", 64) for key in ("deleted", "pruned", "later"))
        deleted, pruned, later = results
        must("store", "backup", newer, *where)
        put_back(older)
        must("delete", deleted, *where)
        must("store", "prune", *where)
        assert in_the_trash() == {pruned}, "the job with more shots stays as a stray"
        must("store", "prune", "--strays", *where)
        must("cluster", "down", *where)
        must(*up)
        assert "0 leftovers" in must("store", "prune", "--dry-run", *where)
        assert in_the_trash() == {deleted, pruned, later}
        put_back(newer)
        assert {run: must("result", run, *where) for run in results} == results
        eventually(lambda: not in_the_trash())
    finally:
        bondchain("cluster", "down", *where)
