import json
import os

import pytest

from bondchain.errors import BadInput
from bondchain.report.trace import NodeTrace, core_time, load
from bondchain.runtime.trace import Started, Used, Waiting, Worked
from tests.command import bondchain, workload


def test_all_the_time_of_the_cores_is_accounted_for():
    events = [
        Started(0.0, "n0", 2),
        Used(0.0, {}),
        Waiting(0.0, 1, "own tasks"),
        Worked(0.0, 6.0, 5.0, "worker 0", "gates", None),
        Waiting(6.0, 2, "neighbour"),
        Worked(8.0, 0.5, 0.5, "MainThread", "deciding", None),
        Used(10.0, {"other": 5.0, "wire": 0.5}),
    ]
    used = core_time(NodeTrace("n0", 2, events), 0.0, 10.0)
    assert {use: seconds for use, seconds in used.items() if seconds} == pytest.approx(
        {"gates": 5.0, "deciding": 0.5, "blocked": 0.5, "idle: own tasks": 6.0, "idle: neighbour": 8.0}
    )


def test_cores_that_help_with_a_gate_are_not_idle_beside_it():
    events = [
        Started(0.0, "n0", 2),
        Used(0.0, {}),
        Waiting(0.0, 1, "own tasks"),
        Worked(0.0, 6.0, 6.0, "worker 0", "gates", None),
        Waiting(6.0, 2, "neighbour"),
        Used(10.0, {"other": 6.0, "helping": 5.0}),
    ]
    used = core_time(NodeTrace("n0", 2, events), 0.0, 10.0)
    assert (used["idle: own tasks"], used["idle: neighbour"]) == pytest.approx((1.0, 8.0))


def test_a_folder_without_traces_says_how_to_get_some(tmp_path):
    with pytest.raises(BadInput, match="BONDCHAIN_TRACE"):
        load(tmp_path)


def test_a_run_on_two_nodes_gives_a_summary_and_a_timeline(tmp_path):
    circuit, traces, out = workload("lab", tmp_path, 40, 300), tmp_path / "traces", tmp_path / "timeline.json"
    environment = os.environ | {"BONDCHAIN_TRACE": str(traces)}
    bondchain("run", circuit, "--max-bond", 32, "--nodes", 2, "--no-balance", env=environment, check=True)
    summary = bondchain("trace", traces, "--out", out, check=True).stdout
    assert "From the first gate to the last" in summary and "n0 > n1" in summary
    assert {"gates", "deciding", "to n0", "to n1"} <= {event["name"] for event in json.loads(out.read_text())}
