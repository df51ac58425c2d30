"""On real processes: a member that takes far more than was guessed is stopped, limited, watched and saved."""

import itertools
import json
import resource
from contextlib import contextmanager, suppress

import numpy as np
import psutil
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import UnitaryGate
from qiskit.quantum_info import random_unitary

import bondchain
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.launch import one_host
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.members import MemberRunner, TurnOrder
from bondchain.results.members import ListedCircuit, Paused
from bondchain.runtime.members import MemberPool, TurnOverran
from bondchain.schemas.submission import Tuning
from bondchain.system import children
from tests.command import bondchain as command
from tests.command import result_of
from tests.etcd_cluster import eventually
from tests.frontend.test_lists import bits
from tests.frontend.test_sweeps import workers_of
from tests.service.clusters import Cluster, bell, submission

pytestmark = pytest.mark.filterwarnings("ignore")

CHANCE, SHOT_COUNT = 0.3, 4


def rare_branch(path, qubit_count, depth):
    """A shot stays |0...0>, and costs nothing, unless a coin comes up. Then the chain gets entangled."""
    gate = np.eye(4, dtype=complex)
    gate[1:, 1:] = random_unitary(3, seed=1).data
    circuit, gate = QuantumCircuit(qubit_count, 1), UnitaryGate(gate)
    circuit.ry(2 * np.arcsin(CHANCE**0.5), 0)
    circuit.measure(0, 0)
    with circuit.if_test((0, 1)):
        circuit.h(range(1, qubit_count))
    for layer in range(depth):
        for left in range(layer % 2, qubit_count - 1, 2):
            circuit.append(gate, [left, left + 1])
    with path.open("wb") as file:
        qpy.dump(circuit, file)
    return path


@pytest.fixture(scope="module")
def request_with_a_heavy_shot(tmp_path_factory):
    """Shot 0 is light, and so are all others but one."""
    small = rare_branch(tmp_path_factory.mktemp("small") / "c.qpy", 4, 2)
    for seed in range(200):
        coins = bondchain.run(small, 4, shots=SHOT_COUNT, seed=seed, progress=False).classical_bits[:, 0]
        if not coins[0] and coins.sum() == 1:
            return Request(observables=("Z3",), shots=SHOT_COUNT, seed=seed)
    raise AssertionError


@contextmanager
def one_node(folder, threads, room_bytes=0):
    with one_host.HostCluster(one_host.HostOptions(1, threads, folder=folder)) as started:
        started.wait_for_nodes()
        [node] = [psutil.Process(each.pid) for each in one_host.processes(folder) if each.role == "node"]
        if room_bytes:
            node.rlimit(resource.RLIMIT_AS, (node.memory_info().vms + room_bytes, resource.RLIM_INFINITY))
        yield Cluster(folder, started.config).operator, node


def digest_of(circuit, max_bond, request):
    settings = "--max-bond", max_bond, "--observe", "Z3", "--shots", request.shots, "--seed", request.seed
    return result_of("reference", circuit, circuit.parent, *settings)["state_digest"]


def is_computing(node):
    with suppress(psutil.NoSuchProcess):
        return any(each.cpu_percent(0.5) for each in workers_of(node.pid))
    return True  # A worker is just ending, so look again.


def has_one_limited_worker(node):
    """A shot that outgrows its memory gets a new worker, which has no limit until its first turn."""
    with suppress(psutil.NoSuchProcess):
        limits = [each.rlimit(resource.RLIMIT_AS)[0] for each in workers_of(node.pid)]
        assert len(limits) <= 1
        return bool(limits) and limits[0] != resource.RLIM_INFINITY
    return False


def test_an_endless_shot_shows_its_progress_is_saved_and_stops(tmp_path, request_with_a_heavy_shot):
    circuit = rare_branch(tmp_path / "c.qpy", 24, 1200)
    job = submission(256, request=request_with_a_heavy_shot, tuning=Tuning(max_unsaved_s=4))
    with one_node(tmp_path / "cluster", threads=1) as (client, node):
        run = client.submit(circuit, job)
        eventually(lambda: client.status(run).checkpoint_count >= 2)
        status = client.status(run)
        assert status.gates_done % (status.gate_count // SHOT_COUNT) and status.members_done < SHOT_COUNT
        eventually(lambda: client.status(run).unsaved_s > 0)
        eventually(lambda: has_one_limited_worker(node))

        other = client.submit(bell(tmp_path), submission())
        eventually(lambda: client.status(other).state == "done")
        client.change(run, suspended=True)
        eventually(lambda: not client.status(run).nodes)
        client.change(run, suspended=False)
        eventually(lambda: client.status(run).gates_done > status.gates_done and client.status(run).nodes)
        client.cancel(run)
        eventually(lambda: not is_computing(node))
        assert node.is_running()


def test_a_shot_goes_on_from_its_checkpoint_after_a_kill(tmp_path, request_with_a_heavy_shot):
    circuit, request = rare_branch(tmp_path / "c.qpy", 20, 160), request_with_a_heavy_shot
    with one_node(tmp_path / "cluster", threads=1) as (client, node):
        run = client.submit(circuit, submission(128, request=request, tuning=Tuning(max_unsaved_s=1)))
        eventually(lambda: client.status(run).checkpoint_count or client.status(run).ended_at)
        node.kill()
        result = client.wait(run)
        events = map(json.loads, client.history(run).splitlines())
        restarts = [each for each in events if each["event"] == "restart"]
        assert (
            all(each["gate_index"] + each["begun_gates"] for each in restarts) and result.counts.checkpoints
        )
    assert result.state_digest == digest_of(circuit, 128, request)


def test_a_shot_that_outgrows_its_guess_gets_more_memory(tmp_path, request_with_a_heavy_shot):
    circuit, request = rare_branch(tmp_path / "c.qpy", 150, 8), request_with_a_heavy_shot
    with one_node(tmp_path / "cluster", threads=2, room_bytes=2**30) as (client, _):
        run = client.submit(circuit, submission(128, request=request))
        result = client.result(eventually(lambda: client.status(run).ended_at and run))
        assert client.status(run).attempt == 1
    assert result.state_digest == digest_of(circuit, 128, request)


def test_a_shot_that_fits_nowhere_fails_its_job(tmp_path, request_with_a_heavy_shot):
    circuit = rare_branch(tmp_path / "c.qpy", 1200, 9)
    with one_node(tmp_path / "cluster", threads=1, room_bytes=320 * 2**20) as (client, _):
        run = client.submit(circuit, submission(128, request=request_with_a_heavy_shot))
        eventually(lambda: client.status(run).ended_at or client.status(run).attempt > 4)
        assert "outgrown the memory" in client.status(run).reason


def paused_shot(folder, request, qubit_count, size_bytes):
    compile_file(
        rare_branch(folder / "c.qpy", qubit_count, 10), program := folder / "program", CompileOptions()
    )
    circuit = ListedCircuit("", request, None, program.read_bytes(), is_of_shots=True)
    runner, paused = MemberRunner(Truncation(128)), Paused(b"", 0, 0.0)
    while len(paused.data) < size_bytes:
        steps = itertools.count()
        paused = runner.take_turn(circuit, paused.data, lambda steps=steps: next(steps) > qubit_count // 25)
    return circuit, paused


def test_the_copies_that_pausing_takes_count_against_a_turns_memory(tmp_path, request_with_a_heavy_shot):
    (circuit, paused), pool = paused_shot(tmp_path, request_with_a_heavy_shot, 160, 36e6), MemberPool()
    with pytest.raises(TurnOverran):  # It holds the bookmark and the sites, and needs two more.
        pool.run(circuit, Truncation(128), TurnOrder(paused.data, 0, int(3.8 * len(paused.data))))
    assert pool.run(circuit, Truncation(128), TurnOrder(paused.data, 0, 10 * len(paused.data)))
    pool.stop()


def test_a_worker_that_can_open_no_file_goes_on(tmp_path, request_with_a_heavy_shot):
    """Only in a turn that takes a while does it look at its memory."""
    (circuit, _), pool = paused_shot(tmp_path, request_with_a_heavy_shot, 60, 0), MemberPool()
    outcome = pool.run(circuit, Truncation(32))
    worker = psutil.Process(pool._idle[0].child.process.pid)
    worker.rlimit(resource.RLIMIT_NOFILE, (3, 3))
    assert outcome and pool.run(circuit, Truncation(32))
    assert pool._idle[0].child.process.pid == worker.pid
    pool.stop()


def test_a_worker_at_any_limit_says_that_it_lacks_memory(tmp_path, monkeypatch, request_with_a_heavy_shot):
    """It may be taking in its order, computing, pausing or replying. None of that may pass for a crash."""
    circuit, paused = paused_shot(tmp_path, request_with_a_heavy_shot, 60, 12e6)
    pool, start = MemberPool(), children.start
    pool.run(circuit, Truncation(1))
    idle_bytes = psutil.Process(pool._idle[0].child.process.pid).memory_info().vms
    pool.stop()

    def start_limited(module):
        child = start(module)
        limit_bytes = int(idle_bytes + next(copy_counts) * len(paused.data))
        psutil.Process(child.process.pid).rlimit(resource.RLIMIT_AS, (limit_bytes, resource.RLIM_INFINITY))
        return child

    monkeypatch.setattr(children, "start", start_limited)
    copy_counts, outcome = itertools.count(0.5, 0.4), None
    while outcome is None:
        with suppress(TurnOverran):
            outcome = pool.run(circuit, Truncation(128), TurnOrder(paused.data, time_s=0))
    pool.stop()
    assert next(copy_counts) > 2


def test_a_shot_that_needs_several_nodes_becomes_an_ordinary_run(tmp_path, request_with_a_heavy_shot):
    circuit, request, folder = (
        rare_branch(tmp_path / "c.qpy", 260, 8),
        request_with_a_heavy_shot,
        tmp_path / "c",
    )
    with one_host.HostCluster(one_host.HostOptions(4, 1, folder=folder)) as started:
        started.wait_for_nodes()
        for node in (psutil.Process(each.pid) for each in one_host.processes(folder) if each.role == "node"):
            node.rlimit(resource.RLIMIT_AS, (node.memory_info().vms + 400 * 2**20, resource.RLIM_INFINITY))
        client = Cluster(folder, started.config).operator
        result = client.wait(run := client.submit(circuit, submission(128, request=request)))
        status, events = client.status(run), list(map(json.loads, client.history(run).splitlines()))
    assert max(len(each["ranges"]) for each in events if each["event"] == "layout") > 1
    assert (status.gates_done, status.members_done) == (status.gate_count, status.member_count)
    assert result.state_digest == digest_of(circuit, 128, request)
    assert command("verify", "--dir", folder).returncode == 0


@pytest.mark.parametrize("where", [{}, {"nodes": 1}])
def test_a_cap_that_is_never_reached_does_no_harm(where):
    circuit = QuantumCircuit(80, 1)
    circuit.h(range(80))
    for layer in range(80):
        circuit.rzz(0.1, range(layer % 2, 79, 2), range(layer % 2 + 1, 80, 2))
    alone = bondchain.run(circuit, 10**9, "X3")
    assert list(map(bits, bondchain.run([circuit] * 2, 10**9, "X3", **where))) == [bits(alone)] * 2
