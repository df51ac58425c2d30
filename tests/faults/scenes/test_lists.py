"""A list of circuits or of shots ends with each member saved once, whoever dies in the middle of it."""

import json
from pathlib import Path

import numpy as np
import pytest
from qiskit import qpy
from qiskit.circuit.library import efficient_su2

from tests.command import bondchain, result_of
from tests.faults.jobs import Job
from tests.faults.promises.runs import differences
from tests.faults.record import Line
from tests.faults.scene import IMPATIENT_S, JOB, PATIENT_S, Scene
from tests.faults.scenes.test_ladders import environment_for

SETTINGS = "--max-bond", 16, "--shots", 5, "--seed", 1
SAME = "observables", "samples", "state_digest"
MEMBER_COUNT = 300


@pytest.mark.parametrize("at_last_batch", [True, False], ids=["the last batch's machine", "any machine"])
def test_nodes_and_the_leader_die_in_the_middle_of_a_list(tmp_path: Path, at_last_batch: bool) -> None:
    circuits = [tmp_path / f"{seed}.qasm" for seed in range(MEMBER_COUNT)]
    for seed, path in enumerate(circuits):
        path.write_text(Job("lab", qubits=10, layers=12, max_bond=16, seed=seed).qasm())
    bondchain("reference", *circuits, *SETTINGS, "--out", tmp_path / "plain.json", check=True)
    expected = json.loads((tmp_path / "plain.json").read_text())["members"]
    assert (
        expected[7]["state_digest"]
        == result_of("reference", circuits[7], tmp_path, *SETTINGS)["state_digest"]
    )
    result = result_under_blows(tmp_path, *circuits, *SETTINGS, at_last_batch=at_last_batch)
    assert [[each[key] for key in SAME] for each in result["members"]] == [
        [each[key] for key in SAME] for each in expected
    ]


def test_nodes_and_the_leader_die_in_the_middle_of_the_shots_of_a_dynamic_circuit(tmp_path: Path) -> None:
    """Each shot is long enough to be a member by itself."""
    (program := tmp_path / "program").write_bytes(Job("trajectory", 10, 30, max_bond=16).source())
    settings = "--max-bond", 16, "--shots", MEMBER_COUNT, "--seed", 1, "--entropies"
    expected = result_of("reference", program, tmp_path, *settings)
    result = result_under_blows(tmp_path, program, *settings)
    assert not differences(result, expected | {"origin": result["origin"]})
    assert result["trajectory_count"] == sum(result["outcomes"].values()) == MEMBER_COUNT


def result_under_blows(tmp_path: Path, *arguments: object, at_last_batch: bool = True) -> Line:
    """The arguments are those of `bondchain submit`, for a job of MEMBER_COUNT small members.

    The last blow takes a machine. Unless it comes `at_last_batch`, that machine may have no work left.
    """
    s = Scene(tmp_path, IMPATIENT_S, 3, JOB)
    cluster, environment = s.cluster, environment_for(s.cluster)
    try:
        s.allow(60)
        cluster.start(*cluster.hosts)
        s.wait_for_machines()
        s.run = bondchain("submit", *arguments, env=environment, check=True).stdout.strip()
        s.wait_for_event("batch")

        s.traps.arm("member", "kill", where="member=70,")
        s.allow(140)
        s.traps.wait("member")
        assert s.wait_for_event("restart")["gate_index"] > 0

        for moment, layer in (
            ("before commit", 200),
            ("after commit", MEMBER_COUNT - 1 if at_last_batch else 280),
        ):
            s.traps.arm(moment, "kill", where='"event":"batch"')
            s.allow(layer)
            s.traps.wait(moment)

        if at_last_batch:
            status = s.wait_for_status("only the last batch", lambda status: len(status["nodes"]) == 1)
        else:
            status = s.wait_for_status("nodes", lambda status: status["nodes"])
        cluster.kill(next(each["machine"] for each in status["processes"] if each["name"] in status["nodes"]))
        if at_last_batch:
            s.wait_for_event("restart", lambda event: event["attempt"] > status["attempt"])
        result = s.finish()

        saved = sorted(
            number for event in s.events("batch") for number in range(event["first"], event["stop"])
        )
        assert saved == list(range(MEMBER_COUNT))
        assert len({event["node"] for event in s.events("batch")}) > 1
        assert [run["run"] for run in s.settled(s.operator.runs)] == [s.run] and not cluster.crashes()
        return result
    finally:
        cluster.kill(*cluster.hosts)


def test_a_worker_process_crashes_in_the_middle_of_a_sweep(tmp_path: Path) -> None:
    circuit = efficient_su2(10, reps=6, entanglement="linear")
    values = np.random.default_rng(0).uniform(-3, 3, (MEMBER_COUNT, circuit.num_parameters))
    with (tmp_path / "c.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    np.save(tmp_path / "values.npy", values)
    sweep = tmp_path / "c.qpy", "--parameters", tmp_path / "values.npy", *SETTINGS
    bondchain("reference", *sweep, "--out", tmp_path / "plain.json", check=True)
    expected = json.loads((tmp_path / "plain.json").read_text())["members"]
    s = Scene(tmp_path, PATIENT_S, 1, JOB)
    cluster = s.cluster
    try:
        s.allow(MEMBER_COUNT // 2)
        cluster.start(*cluster.hosts)
        s.wait_for_machines()
        s.run = bondchain("submit", *sweep, env=environment_for(cluster), check=True).stdout.strip()
        s.wait_for_event("batch")

        s.traps.arm("worker", "nothing more")
        s.allow(MEMBER_COUNT)
        s.traps.wait("worker")
        assert "(SIGSEGV), in member" in s.wait_for_event("isolated")["reason"]
        result = s.finish()

        assert [[each[key] for key in SAME] for each in result["members"]] == [
            [each[key] for key in SAME] for each in expected
        ]
        saved = [number for event in s.events("batch") for number in range(event["first"], event["stop"])]
        assert sorted(saved) == list(range(MEMBER_COUNT)) and not cluster.crashes()
    finally:
        cluster.kill(*cluster.hosts)
