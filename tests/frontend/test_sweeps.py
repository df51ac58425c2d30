"""A sweep is one job, wherever it runs, and each point has the bits that it would have alone."""

import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import psutil
import pytest
from msgspec import msgpack
from qiskit import QuantumCircuit, qasm3, qpy
from qiskit.quantum_info import Statevector

import bondchain
from benchmarks.lists.sweeps import CASES
from bondchain.errors import BadInput
from bondchain.frontend import execution
from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.mps.gate import Truncation
from bondchain.primitives import Estimator
from bondchain.reference.fingerprint import noise
from bondchain.results.result import Result
from bondchain.runtime.members import pool
from bondchain.system.children import MEMBER_WORKER, usable_cores
from tests.circuit.test_sweep import ANGLES, points_for
from tests.circuits import brickwork
from tests.command import bondchain as command
from tests.command import shared_cluster
from tests.etcd_cluster import eventually
from tests.frontend.test_lists import bits
from tests.processes import command_of, has_ended

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


@pytest.fixture
def in_workers(monkeypatch):
    monkeypatch.setattr(pool, "has_idle_workers", lambda: True)
    monkeypatch.setattr(execution.Execution, "_run_members", None)


def hopping():
    """It conserves a count only where its last two angles are 0."""
    circuit = QuantumCircuit(6)
    circuit.x([0, 2, 4])
    for layer in range(6):
        for qubit in range(layer % 2, 5, 2):
            circuit.rxx(ANGLES[0], qubit, qubit + 1)
            circuit.ryy(ANGLES[0] + ANGLES[2], qubit, qubit + 1)
            circuit.rzz(2 * ANGLES[1], qubit, qubit + 1)
        circuit.rx(ANGLES[3], range(6))
    return circuit


VALUES = np.concatenate([[[0.3, 0.4, 0, 0], [0.3, 0.4, 0.2, 0]], points_for(hopping())])


def alone(**options):
    return [bits(bondchain.run(hopping().assign_parameters(row), 4, **options)) for row in VALUES]


@pytest.mark.parametrize("options", [{"shots": 9, "seed": 4, "every_layers": 2}, {"error_bars": True}])
def test_each_point_has_the_result_that_it_would_have_alone(options, server):
    expected = alone(**options)
    assert len({result.symmetry.name for result in expected}) > 2
    pool.stop()
    for where in {}, server, {"nodes": 1, "threads": 2}:
        assert list(map(bits, bondchain.run(hopping(), 4, parameters=VALUES, **options, **where))) == expected


def test_a_sweep_travels_as_its_angles(tmp_path):
    compiled = compile_job(make_job(hopping(), 4, ()).for_points(VALUES), tmp_path / "list")
    assert len(compiled.listed.shapes) == 1 and compiled.path.stat().st_size < 300 * len(VALUES)


def test_workers_give_the_same_bits_even_if_they_are_killed(in_workers, monkeypatch):
    expected, check_cancelled, killed = alone(), execution.Execution._check_cancelled, []

    def kill_once(self):
        check_cancelled(self)
        if not killed and (workers := workers_of(os.getpid())):
            killed.append(workers[0].kill())

    pool.stop()
    monkeypatch.setattr(execution.Execution, "_check_cancelled", kill_once)
    assert list(map(bits, bondchain.run(hopping(), 4, parameters=VALUES))) == expected and killed


def test_a_frozen_worker_is_replaced_and_its_member_runs_again(tmp_path, monkeypatch):
    monkeypatch.setattr("bondchain.runtime.members.LOOK_EVERY_S", 0.2)
    compiled = compile_job(make_job(hopping(), 4, ()).for_points(VALUES), tmp_path / "list")
    with compiled.path.open("rb") as file:
        point = compiled.listed.circuit(0, file)
    pool.stop()
    expected = pool.run(point, Truncation(4))
    (worker,) = workers_of(os.getpid())
    worker.suspend()
    with ThreadPoolExecutor(1) as thread:
        try:
            again = thread.submit(pool.run, point, Truncation(4)).result(timeout=120)
        finally:
            with suppress(psutil.NoSuchProcess):
                worker.kill()
    assert bits(msgpack.decode(again, type=Result)) == bits(msgpack.decode(expected, type=Result))


def test_jobs_at_once_share_one_worker_for_each_core(in_workers):
    pool.stop()
    jobs = [Estimator(4).run([(hopping(), "IIIIIZ", VALUES)]) for _ in range(4)]
    assert len({job.result()[0].data.evs.tobytes() for job in jobs}) == 1
    assert 0 < len(workers_of(os.getpid())) <= usable_cores()


def workers_of(pid):
    children = psutil.Process(pid).children(recursive=True)
    return [each for each in children if MEMBER_WORKER in command_of(each)]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_worker_dies_with_its_parent(is_stopped):
    code = "from bondchain.runtime.members import pool; pool._take(); print(flush=True); input()"
    with subprocess.Popen(
        [sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as parent:
        parent.stdout.readline()
        (worker,) = eventually(lambda: workers_of(parent.pid))
        if is_stopped:
            worker.suspend()
        parent.send_signal(signal.SIGKILL)
    try:
        eventually(lambda: has_ended(worker.pid), 30)
    finally:
        with suppress(psutil.NoSuchProcess):
            worker.kill()


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("light_cone", [False, True])
def test_the_estimator_agrees_with_a_state_vector(case, light_cone, in_workers):
    circuit, operator = CASES[case](7, np.random.default_rng(1))
    values, operators = (
        points_for(circuit).reshape(3, 4, -1),
        [operator[:3], operator[3:], operator, operator],
    )
    (result,) = Estimator(16, light_cone=light_cone).run([(circuit, operators, values)]).result()
    for at in np.ndindex(3, 4):
        exact = Statevector(circuit.assign_parameters(values[at])).expectation_value(operators[at[1]])
        assert result.data.evs[at] == pytest.approx(exact.real, abs=1e-6)


def test_the_command_line_sweeps_a_file(server, tmp_path):
    with (tmp_path / "c.qpy").open("wb") as file:
        qpy.dump(hopping(), file)
    (tmp_path / "c.qasm").write_text(qasm3.dumps(hopping()))
    np.save(tmp_path / "v.npy", VALUES)
    np.savetxt(tmp_path / "v.csv", VALUES, delimiter=",")
    expected, out = alone(), tmp_path / "out.json"

    command(
        "run",
        tmp_path / "c.qasm",
        "--max-bond",
        8,
        "--parameters",
        tmp_path / "v.csv",
        "--out",
        out,
        check=True,
    )
    exact = bondchain.run(hopping(), 8, parameters=VALUES)
    assert np.allclose(bondchain.load(out).values, exact.values, atol=1e-6)

    environment = {"BONDCHAIN_SERVER": server["server"], "BONDCHAIN_TOKEN": server["token"]}
    sweep = tmp_path / "c.qpy", "--max-bond", 4, "--parameters", tmp_path / "v.npy"
    run = command("submit", *sweep, env=environment, check=True).stdout.strip()
    command("result", run, "--wait", "--out", out, env=environment, check=True)
    digests = [member["state_digest"] for member in json.loads(out.read_text())["members"]]
    assert digests == [result.state_digest for result in expected]


@pytest.mark.parametrize(
    "values", [[1, 2, 3], [[1j] * 4], [[1, 2]], [["a"] * 4], [[1], [1, 2]], np.empty((0, 4))]
)
def test_bad_values_are_refused(values):
    with pytest.raises(BadInput):
        bondchain.run(hopping(), 4, parameters=values)


def test_a_point_that_is_far_larger_than_the_typical_one_is_run_all_the_same(server):
    """Two gates cancel at the typical angle, so the light cone there has only the last qubit."""
    circuit = QuantumCircuit(27).compose(brickwork(26, 10, 0), range(26))
    circuit.rxx(ANGLES[0], 26, 13)
    circuit.id(26)
    circuit.rxx(-6 * noise(1).real[0], 26, 13)
    points = bondchain.run(circuit, 4096, "Z26", light_cone=True, parameters=[[1.0], [2.0]], **server)
    for angle, point in zip((1.0, 2.0), points, strict=True):
        alone = bondchain.run(circuit.assign_parameters([angle]), 4096, "Z26", light_cone=True)
        assert max(point.bond_dimensions) > 256 and bits(point) == bits(alone)


@pytest.mark.parametrize("block", ["if", "for", "box"])
def test_a_defined_gate_inside_control_flow_gets_each_points_own_value(block):
    """Qiskit's `assign_parameters` leaves the first value in such a gate for good."""
    turn, circuit = QuantumCircuit(1), QuantumCircuit(2, 1)
    turn.ry(ANGLES[0], 0)
    circuit.measure(0, 0)
    with {"if": circuit.if_test((0, 0)), "for": circuit.for_loop([0]), "box": circuit.box()}[block]:
        circuit.append(turn.to_gate(), [1])
    for angles in [1.0, 2.0], [3.0]:
        result = bondchain.run(circuit, 2, "Z1", parameters=np.c_[angles], shots=2)
        assert np.allclose(result.values.ravel(), np.cos(angles))


def test_a_defined_gate_in_a_nested_block_gets_each_value_of_a_loops_index():
    turn, circuit = QuantumCircuit(1), QuantumCircuit(1)
    turn.ry(ANGLES[0], 0)
    with circuit.for_loop([1, 2]) as index, circuit.box():
        circuit.append(turn.to_gate({ANGLES[0]: index}), [0])
    assert np.allclose(bondchain.run(circuit, 2).values, np.cos(1 + 2))
