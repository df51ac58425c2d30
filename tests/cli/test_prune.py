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
    (folder / "keys" / "last-job").unlink()  # Or the coordinator would skip the number that it has noted.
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
        f"kept 1 stray run (0.0 MiB), which only --strays prunes: {forgotten}" in say("store", "prune").stdout
    )
    status = json.loads(say("status", "r1", "--json").stdout)
    assert (status["run"], status["id"], status["stray_count"]) == ("r1", first, 1)
    assert any(forgotten in each for each in status["warnings"])
    for command in "status", "result", "delete":
        refused = say(command, "r2")
        assert refused.returncode == 2 and new in refused.stderr and forgotten in refused.stderr
    assert f"there is no run {forgotten}" in say("result", forgotten).stderr
    assert (
        "would move 1 stray run (0.0 MiB) to the trash"
        in say("store", "prune", "--strays", "--dry-run").stdout
    )
    assert len(hidden) == 2 and all(any(path.glob("points/*")) for path in hidden)

    assert "moved 1 stray run (0.0 MiB) to the trash" in say("store", "prune", "--strays").stdout
    assert not any(path.exists() for path in hidden)
    assert say("result", "r2").returncode == 0 and say("verify").returncode == 0


def test_a_run_in_a_folder_ends_without_the_leftovers_of_its_earlier_starts(tmp_path, say):
    arguments = "run", workload("lab", tmp_path, 6, 4), "--max-bond", 8
    assert say(*arguments).returncode == 0
    [run] = (tmp_path / "cluster").glob("machines/*/r1-*")
    (leftover := run / "checkpoint-1-zzzzzz-layer-2").mkdir()
    shutil.copy(next(run.glob("input/*.program")), leftover)
    assert say(*arguments).returncode == 0 and not leftover.exists()


def test_pruning_keeps_a_further_checkpoint_until_its_job_is_cancelled(tmp_path, say):
    def start():
        assert say("cluster", "up", "--machines", 1, "--nodes", 1).returncode == 0

    start()
    run = say("submit", workload("lab", tmp_path, 24, 2000), "--max-bond", 256).stdout.strip()
    assert say("suspend", run).returncode == 0
    say("cluster", "down")
    [folder] = (tmp_path / "cluster").glob(f"machines/*/{run}")
    (leftover := folder / "checkpoint-99-zzzzzz-layer-99999").mkdir()
    shutil.copy(next(folder.glob("input/*.program")), leftover)
    start()
    assert f"may yet adopt: {run}" in say("store", "prune").stdout and leftover.exists()
    say("cancel", run)
    assert "adopt" not in say("store", "prune").stdout and not leftover.exists()


def test_a_leader_skips_the_numbers_that_a_restore_could_not_see(tmp_path, say):
    folder, circuit, ids = tmp_path / "cluster", workload("lab", tmp_path, 6, 4), []
    for turn in range(3):
        if turn:
            [note] = folder.rglob("last-job")
            hidden = note.rename(tmp_path / "hidden")
            shutil.rmtree(folder / "coordinator")
            assert say("store", "restore", tmp_path / "backup").returncode == 0
            hidden.rename(note)
        assert say("cluster", "up", "--machines", 1, "--nodes", 1).returncode == 0
        ids.append(say("submit", circuit, "--max-bond", 8).stdout.strip())
        say("cluster", "down")
        if turn:
            shutil.rmtree(next(folder.glob(f"machines/*/{ids[-1]}")))
        else:
            say("store", "backup", tmp_path / "backup")
    assert [each.partition("-")[0] for each in ids] == ["r1", "r100002", "r200003"]
