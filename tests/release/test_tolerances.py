"""Tolerances that commit 7a6028b3 has met, one of them falsely: see make_tolerances.py."""

import json

from tests.command import BONDCHAIN
from tests.release.clusters import OneHostCluster
from tests.release.test_migration import unpack

VERDICTS = {"r1": False, "r2": True}


def test_status_leaves_the_verdict_to_the_result_while_it_runs_and_when_it_is_stopped(tmp_path):
    unpack("7a6028b3-tolerances", tmp_path)
    cluster = OneHostCluster(BONDCHAIN, tmp_path)

    def verdicts_of_status() -> set:
        statuses = (json.loads(cluster.operate("status", run, "--json")) for run in VERDICTS)
        return {each["climb"]["tolerance_met"] for each in statuses}

    with cluster:
        assert verdicts_of_status() == {None}
        for run, verdict in VERDICTS.items():
            cluster.operate("result", run, "--out", f"{run}.json")
            assert json.loads((tmp_path / f"{run}.json").read_text())["tolerance_met"] is verdict
    assert verdicts_of_status() == {None}
