"""A command of which today's compiler makes another program is refused, and told how to read its job."""

import json

import pytest

from tests.command import BONDCHAIN
from tests.release.clusters import OneHostCluster
from tests.release.make_branching_run import STOPPING
from tests.release.make_old_clusters import unpack
from tests.release.make_truncated_run import TRUNCATED


@pytest.mark.parametrize(
    ("archive", "folder", "job", "command"),
    [
        ("open-bugs", "lists", "r4", "grid0.qasm grid1.qasm --max-bond 16 --key grids-2"),
        ("b0c0a14-truncated", "", "r2", TRUNCATED),
        ("7a6028b3-branches", "", "r2", STOPPING),
    ],
    ids=["a list that was not woven", "a run that lacks staircases", "barriers between branches"],
)
def test_the_refusal_names_a_command_that_gives_the_stored_result(archive, folder, job, command, tmp_path):
    unpack(archive, tmp_path)
    with (cluster := OneHostCluster(BONDCHAIN, tmp_path / folder)):
        assert f"`bondchain result {job}" in cluster.say(
            "submit", *command.split(), *cluster.as_operator, code=2
        )
        cluster.operate("result", job, "--out", "old.json")
    result = json.loads((cluster.folder / "old.json").read_text())
    assert all(each["observables"] for each in result["members"] or [result])


def test_a_finished_dynamic_folder_that_had_other_staircases_is_read_with_result(tmp_path):
    unpack("open-bugs", tmp_path)
    say = OneHostCluster(BONDCHAIN, folder := tmp_path / "run-folders").say
    command = "run", "dynamic.qasm", "--max-bond", 8, "--seed", 5, "--nodes", 1, "--dir", "dynamic"
    assert "`bondchain result r1`" in say(*command, code=2)
    say("result", "r1", "--dir", "dynamic", "--out", "old.json")
    assert json.loads((folder / "old.json").read_text())["observables"]
