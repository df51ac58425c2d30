"""A ladder goes on by itself, whoever dies between its rungs or in the middle of them."""

import json
import os
from pathlib import Path

import pytest

from tests.command import bondchain, result_of, workload
from tests.faults.cluster import Cluster
from tests.faults.scene import IMPATIENT_S, JOB, Scene

SETTINGS = "--max-bond", 200, "--every-layers", 10
SAME = "rungs", "tolerance_met", "observables", "error_bars", "series", "state_digest"


def environment_for(cluster: Cluster) -> dict[str, str]:
    where = {"BONDCHAIN_SERVER": ",".join(cluster.servers), "BONDCHAIN_TOKEN": cluster.token}
    return os.environ | where | ({"BONDCHAIN_CA": str(cluster.ca)} if cluster.ca else {})


@pytest.mark.parametrize(("tolerance", "is_met"), [(6e-4, True), (1e-4, False)], ids=["met", "missed"])
@pytest.mark.parametrize("moment", ["before commit", "after commit"])
def test_the_leader_dies_between_two_rungs_and_nobody_is_watching(
    tmp_path: Path, moment: str, tolerance: float, is_met: bool
) -> None:
    circuit, s = workload("ising", tmp_path, 16, 30), Scene(tmp_path, IMPATIENT_S, 3, JOB)
    settings = *SETTINGS, "--tolerance", tolerance
    expected = result_of("reference", circuit, tmp_path, *settings)
    assert expected["tolerance_met"] is is_met and len(expected["rungs"]) > 2
    cluster = s.cluster
    environment = environment_for(cluster)
    try:
        s.traps.put("hold", layer=0)
        cluster.start(*cluster.hosts)
        s.wait_for_machines()
        s.run = bondchain("submit", circuit, *settings, env=environment, check=True).stdout.strip()

        # Traps are files, so nothing calls the cluster from here until the run is done.
        numbers = [rung["number"] for rung in expected["rungs"]]
        s.traps.arm(moment, "kill", where=f'"event":"member_started","member":{numbers[1]}')
        s.traps.remove("hold")
        s.traps.wait(moment)
        s.traps.arm("after commit", "kill", where='"event":"done"')
        s.traps.wait("after commit")

        bondchain("result", s.run, "--wait", "--out", tmp_path / "out.json", env=environment, check=True)
        result = json.loads((tmp_path / "out.json").read_text())
        assert {key: result[key] for key in SAME} == {key: expected[key] for key in SAME}
        assert [event["member"] for event in s.events("member_started")] == numbers[1:]
        assert [run["run"] for run in s.settled(s.operator.runs)] == [s.run] and not cluster.crashes()
    finally:
        cluster.kill(*cluster.hosts)


def test_rungs_that_run_side_by_side_each_go_on_from_their_own_checkpoint(tmp_path: Path) -> None:
    circuit, s = workload("lab", tmp_path, 16, 60), Scene(tmp_path, IMPATIENT_S, 1, JOB)
    expected = result_of("reference", circuit, tmp_path, "--max-bond", "8,16")
    cluster = s.cluster
    environment = environment_for(cluster)
    try:
        s.allow(20)
        cluster.start(*cluster.hosts)
        s.wait_for_machines()
        settings = "--max-bond", "8,16", "--checkpoint-every", 0
        s.run = bondchain("submit", circuit, *settings, env=environment, check=True).stdout.strip()

        def saved_at_the_hold(cap: int) -> int:
            event = s.wait_for_event("checkpoint", lambda each: (each["member"], each["layer"]) == (cap, 20))
            return int(event["gate_index"])

        saved = {cap: saved_at_the_hold(cap) for cap in (8, 16)}
        cluster.kill(*cluster.hosts)
        cluster.start(*cluster.hosts)
        result = s.finish()

        assert {event["member"]: event["gate_index"] for event in s.events("restart")} == saved
        assert {key: result[key] for key in SAME} == {key: expected[key] for key in SAME}
        assert result["ladder"][0]["state_digest"] == expected["ladder"][0]["state_digest"]
        assert not cluster.crashes()
    finally:
        cluster.kill(*cluster.hosts)
