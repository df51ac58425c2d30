"""A store is put back with `cp`, on real processes: ids, strays and `store prune`, as people meet them."""

import json
import re
import shutil

import pytest

from tests.command import bondchain, workload


@pytest.fixture
def say(tmp_path):
    def say(*words):
        return bondchain(*words, "--dir", tmp_path / "cluster")

    yield say
    say("cluster", "down")


def test_a_backup_keeps_a_newer_job_apart_from_its_own_until_an_operator_prunes_it(tmp_path, say):
    folder, circuit = tmp_path / "cluster", workload("lab", tmp_path, 6, 4)

    def start():
        assert say("cluster", "up", "--machines", 2, "--nodes", 2).returncode == 0

    def finish_a_job():
        run = say("submit", circuit, "--max-bond", 8).stdout.strip()
        assert say("result", run, "--wait").returncode == 0
        return run

    start()
    first = finish_a_job()
    say("cluster", "down")
    shutil.copytree(folder / "coordinator", tmp_path / "backup")
    start()
    forgotten = finish_a_job()
    say("cluster", "down")
    shutil.rmtree(folder / "coordinator")
    (tmp_path / "backup").rename(folder / "coordinator")
    hidden = {
        path: path.rename(tmp_path / path.parent.name) for path in folder.glob(f"machines/*/{forgotten}")
    }
    start()
    new = finish_a_job()
    say("cluster", "down")
    for path, aside in hidden.items():
        aside.rename(path)
    assert re.fullmatch("r2-[a-z]{6}", new) and forgotten.startswith("r2-") and new != forgotten
    assert "r2 is ambiguous" in say("history", "r2").stderr

    start()
    assert (
        f"kept 1 stray run (0.0 MiB), which only --strays erases: {forgotten}" in say("store", "prune").stdout
    )
    status = json.loads(say("status", "r1", "--json").stdout)
    assert (status["run"], status["id"], status["stray_count"]) == ("r1", first, 1)
    assert any(forgotten in each for each in status["warnings"])
    for command in "status", "result", "delete":
        refused = say(command, "r2")
        assert refused.returncode == 2 and new in refused.stderr and forgotten in refused.stderr
    assert f"there is no run {forgotten}" in say("result", forgotten).stderr
    assert "would erase 1 stray run" in say("store", "prune", "--strays", "--dry-run").stdout
    assert len(hidden) == 2 and all(any(path.glob("points/*")) for path in hidden)

    assert "erased 1 stray run" in say("store", "prune", "--strays").stdout
    assert not any(path.exists() for path in hidden)
    assert say("result", "r2").returncode == 0 and say("verify").returncode == 0


def test_a_run_in_a_folder_ends_without_the_leftovers_of_its_earlier_starts(tmp_path, say):
    arguments = "run", workload("lab", tmp_path, 6, 4), "--max-bond", 8
    assert say(*arguments).returncode == 0
    [run] = (tmp_path / "cluster").glob("machines/*/r1-*")
    (leftover := run / "checkpoint-1-zzzzzz-layer-2").mkdir()
    shutil.copy(next(run.glob("input/*.program")), leftover)
    assert say(*arguments).returncode == 0 and not leftover.exists()
