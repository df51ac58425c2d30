"""A run with a tolerance goes on by itself: no client is there, and its leader dies as it changes the cap."""

import json
import os
from pathlib import Path

import pytest

from tests.command import bondchain, result_of, workload
from tests.faults.scene import IMPATIENT_S, JOB, Scene

SETTINGS = "--max-bond", 200, "--tolerance", 1e-4, "--every-layers", 10
SAME = "rungs", "tolerance_met", "observables", "error_bars", "series", "state_digest"


@pytest.mark.parametrize("moment", ["before commit", "after commit"])
def test_the_leader_dies_between_two_rungs_and_nobody_is_watching(tmp_path: Path, moment: str) -> None:
    circuit, s = workload("ising", tmp_path, 16, 30), Scene(tmp_path, IMPATIENT_S, 3, JOB)
    expected = result_of("reference", circuit, tmp_path, *SETTINGS)
    assert expected["tolerance_met"] and len(expected["rungs"]) > 2
    cluster = s.cluster
    where = {"BONDCHAIN_SERVER": ",".join(cluster.servers), "BONDCHAIN_TOKEN": cluster.token}
    environment = os.environ | where | ({"BONDCHAIN_CA": str(cluster.ca)} if cluster.ca else {})
    try:
        s.traps.put("hold", layer=0)
        cluster.start(*cluster.hosts)
        s.wait_for_machines()
        s.run = bondchain("submit", circuit, *SETTINGS, env=environment, check=True).stdout.strip()

        # Traps are files, so nothing calls the cluster from here until the run is done.
        s.traps.arm(moment, "kill", where='"event":"rung","max_bond":32')
        s.traps.remove("hold")
        s.traps.wait(moment)
        s.traps.arm("after commit", "kill", where='"event":"done"')
        s.traps.wait("after commit")

        bondchain("result", s.run, "--wait", "--out", tmp_path / "out.json", env=environment, check=True)
        result = json.loads((tmp_path / "out.json").read_text())
        assert {key: result[key] for key in SAME} == {key: expected[key] for key in SAME}
        caps = [rung["max_bond"] for rung in expected["rungs"]]
        assert [event["max_bond"] for event in s.events("rung")] == caps[1:]
        assert [run["run"] for run in s.settled(s.operator.runs)] == [s.run] and not cluster.crashes()
    finally:
        cluster.kill(*cluster.hosts)
