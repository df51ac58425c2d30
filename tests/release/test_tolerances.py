"""Tolerances that commit 7a6028b3 has met, one of them falsely: see make_tolerances.py."""

import json

from tests.command import BONDCHAIN
from tests.release.clusters import OneHostCluster
from tests.release.test_migration import unpack

VERDICTS = {"r1": False, "r2": True}


def test_status_has_the_verdict_and_the_bars_of_the_result_before_and_after_a_start(tmp_path):
    unpack("7a6028b3-tolerances", tmp_path)
    cluster = OneHostCluster(BONDCHAIN, tmp_path)

    def judged_climb(run: str) -> dict:
        climbs = (json.loads(cluster.operate("status", run, "--json"))["climb"] for _ in range(100))
        return next(climb for climb in climbs if climb["tolerance_met"] is not None)

    with cluster:
        climbs = {run: judged_climb(run) for run in VERDICTS}
        for run, climb in climbs.items():
            cluster.operate("result", run, "--out", f"{run}.json")
            result = json.loads((tmp_path / f"{run}.json").read_text())
            assert climb["tolerance_met"] is result["tolerance_met"] is VERDICTS[run]
            assert climb["rungs"] == result["rungs"]
            if not VERDICTS[run]:
                assert climb["rungs"][-1]["worst"][2] == result["error_bars"]["X0 Y11"]
    assert {run: judged_climb(run) for run in VERDICTS} == climbs
