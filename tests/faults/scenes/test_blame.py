"""Runs that harm their nodes, and nodes that are short of memory, on real processes."""

import resource
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import efficient_su2

from bondchain import run as run_circuit
from bondchain.errors import RunFailed
from bondchain.primitives import Estimator
from tests.command import bondchain
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.jobs import HARMFUL_JOB, Job, reference
from tests.faults.promises.runs import differences
from tests.faults.record import Line
from tests.faults.scene import JOB, PATIENT_S, Traps, scene
from tests.faults.scenes.test_ladders import environment_for

MIB = 2**20
VERDICTS = "failed", "set aside"


def state_of(status: Line) -> str:
    return "set aside" if status["set_aside"] else str(status["state"])


class Neighbours:
    """Runs of several users on a few nodes. None passes layer 60 until the test is over."""

    def __init__(self, folder: Path, workers: list[str]) -> None:
        self.traps = Traps(folder / "traps")
        hosts = loopback_hosts(["c0", *workers])
        self.cluster = Cluster(folder, hosts, PATIENT_S, launcher=lambda _: self.traps.launcher)
        self.operator = self.cluster.operator()
        self.bystanders: list[str] = []

    def submit(self, key: str, job: Job) -> str:
        def call() -> Line | None:
            line = self.operator.submit(key, job, checkpoint_every_s=0)
            return line["body"] if line["code"] == 200 else None

        return str(wait_for("a leader", call)["run"])

    def wait_for(self, run: str, *states: str) -> Line:
        """Meanwhile, no bystander may fail or restart more than twice."""

        def look() -> Line | None:
            calls = {name: self.operator.status(name) for name in [*self.bystanders, run]}
            statuses = {name: call["body"] for name, call in calls.items() if call["code"] == 200}
            for other in statuses.keys() & self.bystanders:
                assert state_of(statuses[other]) not in VERDICTS, statuses[other]["reason"]
                assert statuses[other]["attempt"] <= 3, f"{other} has restarted more than twice"
            return statuses[run] if run in statuses and state_of(statuses[run]) in states else None

        return wait_for(f"{run} to be {' or '.join(states)}", look)

    def assert_finishes(self, run: str, job: Job) -> None:
        assert (status := self.wait_for(run, "done", *VERDICTS))["state"] == "done", status["reason"]
        result = wait_for("a result", lambda: (call := self.operator.result(run))["code"] == 200 and call)
        assert not differences(result["body"], reference(job).result)


@contextmanager
def neighbours(folder: Path, workers: list[str]) -> Iterator[Neighbours]:
    """There is a bystander on every node, and each must end with the reference's bits."""
    stage = Neighbours(folder, workers)
    try:
        stage.traps.put("hold", layer=60)
        stage.cluster.start(*stage.cluster.hosts)
        for worker in workers:
            stage.bystanders.append(run := stage.submit(f"bystander of {worker}", JOB))
            stage.wait_for(run, "running")
        yield stage
        stage.traps.remove("hold")
        for run in stage.bystanders:
            stage.assert_finishes(run, JOB)
        assert not stage.cluster.crashes()
    finally:
        stage.cluster.kill(*stage.cluster.hosts)


def leave_room(node: psutil.Process, room_bytes: int) -> None:
    node.rlimit(resource.RLIMIT_AS, (node.memory_info().vms + room_bytes, resource.RLIM_INFINITY))


@pytest.mark.parametrize(
    ("action", "workers", "verdict", "reason"),
    [
        ("oom kill", ["m0", "m1"], "set aside", "it kills its nodes"),
        ("crash", ["m0"], "set aside", "SIGSEGV"),
        ("raise", ["m0", "m1"], "failed", "ArithmeticError"),
    ],
)
def test_a_harmful_run_fails_alone_and_can_be_resumed(
    tmp_path: Path, action: str, workers: list[str], verdict: str, reason: str
) -> None:
    with neighbours(tmp_path, workers) as s:
        s.traps.put("hold", layer=20)
        s.traps.arm("harmful gate", action, once=False)
        run = s.submit("harmful", HARMFUL_JOB)
        wait_for("a checkpoint", lambda: s.wait_for(run, "running")["saved_gate_index"])
        s.traps.put("hold", layer=60)
        status = s.wait_for(run, *VERDICTS)
        assert state_of(status) == verdict
        assert reason in (status["set_aside"] or status["reason"]) and status["saved_gate_index"]
        for command in ("result", run, "--wait"), ("watch", run):
            waited = bondchain(*command, env=environment_for(s.cluster))
            assert waited.returncode == 2 and reason in waited.stderr and "Traceback" not in waited.stderr

        s.traps.remove("harmful gate")
        s.traps.remove("hold")
        assert s.submit("harmful", HARMFUL_JOB) == run
        s.assert_finishes(run, HARMFUL_JOB)
        restarts = [event for event in s.operator.history(run)["body"] if event["event"] == "restart"]
        assert restarts[-1]["gate_index"] == status["saved_gate_index"]


@pytest.mark.filterwarnings("ignore:The pessimistic fidelity")
@pytest.mark.parametrize("way", ["run", "estimator", "estimator with error bars"])
def test_a_program_that_waits_for_a_run_that_is_set_aside_gets_the_reason(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, way: str
) -> None:
    circuit = QuantumCircuit.from_qasm_str(HARMFUL_JOB.qasm())

    def first_z(**where: str) -> float:
        if way == "run":
            return float(run_circuit(circuit, HARMFUL_JOB.max_bond, "Z0", **where).values[0])
        estimator = Estimator(HARMFUL_JOB.max_bond, error_bars=way != "estimator", **where)
        return float(estimator.run([(circuit, "Z".rjust(circuit.num_qubits, "I"))]).result()[0].data.evs)

    expected = first_z()
    with neighbours(tmp_path, ["m0"]) as s:
        for name, value in environment_for(s.cluster).items():
            monkeypatch.setenv(name, value)
        server = ",".join(s.cluster.servers)
        s.traps.remove("hold")
        s.assert_finishes(s.bystanders.pop(), JOB)
        s.traps.arm("harmful gate", "crash", once=False)
        with pytest.raises(RunFailed, match=r"run \S+ is set aside.*SIGSEGV"):
            first_z(server=server)
        s.traps.remove("harmful gate")
        assert first_z(server=server) == expected
        s.traps.put("hold", layer=60)


@pytest.mark.parametrize("action", ["kill", "oom kill"])
def test_a_run_that_is_always_killed_at_one_gate_is_kept_apart_and_never_failed(
    tmp_path: Path, action: str
) -> None:
    with neighbours(tmp_path, ["m0", "m1"]) as s:
        if action == "oom kill":
            s.traps.put("small nodes")  # So it is other programs that have taken the memory.
        s.traps.put("hold", layer=60)
        s.traps.arm("harmful gate", action, once=False)
        run = s.submit("harmful", HARMFUL_JOB)
        wait_for("ten attempts", lambda: s.operator.status(run)["body"]["attempt"] >= 10)
        assert any("kept apart" in warning for warning in s.operator.status(run)["body"]["warnings"])
        assert all(s.operator.status(each)["body"]["restart_count"] <= 2 for each in s.bystanders)

        s.traps.remove("harmful gate")
        s.traps.remove("hold")
        s.assert_finishes(run, HARMFUL_JOB)


def test_a_run_that_outgrows_the_memory_fails_alone(tmp_path: Path) -> None:
    with neighbours(tmp_path, ["m0"]) as s:
        [node] = s.cluster.processes("m0")
        leave_room(node, 400 * MIB)
        status = s.wait_for(s.submit("too large", Job("lab", 3000, 40, 100_000)), "failed")
        assert "outgrown the memory" in status["reason"] and "lower the bond cap" in status["reason"]
        assert node.is_running()


def test_a_node_that_is_short_of_memory_costs_only_time(tmp_path: Path) -> None:
    with scene(tmp_path, job=JOB._replace(layers=1500, max_bond=32)) as s:
        s.save_at(20)
        leave_room(s.cluster.processes("m1")[0], 100 * MIB)
        s.traps.remove("hold")
        s.wait_for_status("a second attempt", lambda status: status["attempt"] >= 2)
        assert "m1-0: out of memory" in s.wait_for_event("restart")["reason"]


def is_past_any_verdict(status: Line) -> bool:
    assert state_of(status) == "paused", status["reason"]
    return bool(status["attempt"] >= 7 and "the machine is at fault" in status["reason"])


@pytest.mark.parametrize(("point", "action"), [("task", "raise"), ("task", "oom kill"), ("readout", "crash")])
def test_a_run_waits_while_its_only_machine_is_sick(tmp_path: Path, point: str, action: str) -> None:
    with neighbours(tmp_path, ["m0"]) as s:
        [run], s.bystanders = s.bystanders, []
        s.traps.arm(point, action, once=False)
        s.traps.remove("hold")
        wait_for("a failed control", lambda: is_past_any_verdict(s.wait_for(run, "paused", *VERDICTS)))
        s.traps.remove(point)
        s.assert_finishes(run, JOB)
        s.traps.put("hold", layer=60)


def test_a_list_waits_while_every_worker_process_crashes(tmp_path: Path) -> None:
    circuit = efficient_su2(4, reps=1, entanglement="linear")
    with (tmp_path / "c.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    np.save(tmp_path / "values.npy", np.ones((4, circuit.num_parameters)))
    sweep = tmp_path / "c.qpy", "--parameters", tmp_path / "values.npy", "--max-bond", 4
    with neighbours(tmp_path, ["m0"]) as s:
        s.traps.remove("hold")
        s.assert_finishes(s.bystanders.pop(), JOB)
        s.traps.arm("worker", "nothing more", once=False)
        run = bondchain("submit", *sweep, env=environment_for(s.cluster), check=True).stdout.strip()
        wait_for("a failed control", lambda: is_past_any_verdict(s.wait_for(run, "paused", *VERDICTS)))
        s.traps.remove("worker")
        assert s.wait_for(run, "done", *VERDICTS)["state"] == "done"
        s.traps.put("hold", layer=60)


def test_a_task_that_raises_once_costs_only_time(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        saved = s.save_at(40)
        s.traps.arm("task", "raise", where="^m2-0 ")
        s.allow(80)
        s.wait_for_status("a second attempt", lambda status: status["attempt"] == 2)
        assert s.wait_for_event("restart")["gate_index"] >= saved["gate_index"]
