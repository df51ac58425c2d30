"""The command that made a job finds it again, though today's compiler makes another program."""

import json
import sys
from pathlib import Path

from tests.release.clusters import OneHostCluster
from tests.release.make_branching_run import STOPPING
from tests.release.make_old_clusters import unpack
from tests.release.make_truncated_run import BESIDE_A_TRUNCATED_ONE, TRUNCATED

TODAY = str(Path(sys.executable).with_name("bondchain"))


def test_a_list_that_was_not_woven(tmp_path):
    unpack("open-bugs", tmp_path)
    with (cluster := OneHostCluster(TODAY, tmp_path / "lists")):
        settings = "--max-bond", 16, "--key", "grids-2", *cluster.as_operator
        assert cluster.say("submit", "grid0.qasm", "grid1.qasm", *settings) == "r4"
        assert "same key" in cluster.say("submit", "grid0.qasm", "grid0.qasm", *settings, code=2)


def test_a_finished_dynamic_run_that_had_other_staircases(tmp_path):
    unpack("open-bugs", tmp_path)
    say = OneHostCluster(TODAY, folder := tmp_path / "run-folders").say
    command = "run", "dynamic.qasm", "--max-bond", 8, "--seed", 5, "--nodes", 1, "--dir", "dynamic"
    say("result", "r1", "--dir", "dynamic", "--out", "old.json")
    say(*command, "--out", "new.json")
    old, new = (json.loads((folder / name).read_text()) for name in ("old.json", "new.json"))
    assert (old["state_digest"], old["observables"]) == (new["state_digest"], new["observables"])
    edit(folder / "dynamic.qasm", "c==1", "c==0")
    assert "own --dir" in say(*command, code=2)


def test_but_not_one_that_may_have_drawn_a_branch_that_was_cut_off(tmp_path):
    unpack("b0c0a14-truncated", tmp_path)
    with (cluster := OneHostCluster(TODAY, tmp_path)):
        assert cluster.operate("submit", *BESIDE_A_TRUNCATED_ONE.split()) == "r1"
        assert "same key" in cluster.say("submit", *TRUNCATED.split(), *cluster.as_operator, code=2)


def test_a_job_that_might_have_stopped_between_branches_and_did_not(tmp_path):
    unpack("7a6028b3-branches", tmp_path)
    with (cluster := OneHostCluster(TODAY, tmp_path)):
        assert cluster.operate("submit", *STOPPING.split()).startswith("r2")
        edit(tmp_path / "circuit.qasm", "z q[0]", "z q[1]")
        assert "same key" in cluster.say("submit", *STOPPING.split(), *cluster.as_operator, code=2)


def edit(path, old, new):
    path.write_text(path.read_text().replace(old, new, 1))
