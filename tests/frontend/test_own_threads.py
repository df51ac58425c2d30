"""A short job runs on several threads of the caller's process, with the bits of the reference."""

import threading
from random import Random

import msgspec
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import QFTGate, XXPlusYYGate
from qiskit.quantum_info import random_unitary

import bondchain
from bondchain.errors import RunFailed
from bondchain.frontend import execution, own_threads
from bondchain.frontend.display import Display
from bondchain.frontend.run import describe_job
from bondchain.launch.one_host import HostOptions
from bondchain.mps.tiles import TileLoop, TilePace, run_to_end

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
QUBITS = 40


@pytest.fixture(autouse=True)
def helpers(monkeypatch):
    """The threads that have run gates. They are called in at once, and no cluster may start."""
    monkeypatch.setattr(execution, "CLUSTER_START_S", 600.0)
    monkeypatch.setattr(execution, "HostCluster", None)
    monkeypatch.setattr(own_threads, "PACE", TilePace(1e-4, 1e-5, 1e-5, 1.0, 0))
    monkeypatch.setattr(own_threads, "SHARED_STEP_S", 0)
    seen, advance = set(), TileLoop.advance

    def noted(*arguments, **options):
        seen.add(threading.current_thread())
        return advance(*arguments, **options)

    monkeypatch.setattr(TileLoop, "advance", noted)
    return seen


def circuit_of(kind):
    circuit = QuantumCircuit(QUBITS, 1)
    for layer in range(12):
        for at in range(layer % 2, QUBITS - 1, 2):
            circuit.unitary(random_unitary(4, seed=layer + at), [at, at + 1])
        if layer == 5 and kind == "measured":
            circuit.measure(20, 0)
            with circuit.if_test((0, 1)):
                circuit.x(3)
    if kind == "routed":
        circuit.append(QFTGate(4), [0, 9, 20, 31])
    return circuit


def numbers_of(result):
    kept = "observables", "error_bars", "state_digest", "samples", "correlations", "entropies", "series"
    fields = msgspec.json.decode(result.to_json())
    return [fields.get(name) for name in kept]


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("plain", {}),
        ("plain", {"every_layers": 4, "error_bars": True}),
        ("plain", {"shots": 300, "seed": 1, "correlations": "ZZ", "entropies": True}),
        ("plain", {"stop_below_fidelity": 0.5, "threshold": 1e-4}),
        ("plain", {"tolerance": 0.05, "start_bits": "01" * 20}),
        ("plain", {"every_layers": 2, "entropies": True, "spectra": [7]}),
        ("plain", {"every_layers": 2, "observables": [f"X{at} Y{at + 1}" for at in range(QUBITS - 1)]}),
        ("plain", {"every_layers": 2, "observables": ["Z3 Z6"], "threshold": 1e-4}),
        ("routed", {"exact_readout": True}),
        ("measured", {"seed": 2}),
    ],
)
@pytest.mark.parametrize("threads", [1, 3])
def test_threads_give_the_bits_of_the_reference_and_start_no_cluster(kind, options, threads, helpers):
    wanted = (options := dict(options)).pop("observables", None)
    job = describe_job(circuit_of(kind), 16, wanted, None, **options)
    expected = execution.Execution(job, Display(quiet=True)).in_this_process()
    found = bondchain.run(circuit_of(kind), 16, wanted, threads=threads, progress=False, **options)
    assert numbers_of(found) == numbers_of(expected)
    assert (len(helpers) > 1) == (threads > 1)
    assert [each for each in helpers if each.is_alive()] == [threading.current_thread()]


@pytest.mark.parametrize("seed", range(6))
def test_a_long_series_that_is_read_in_passing_has_the_points_of_the_reference(seed, monkeypatch):
    """Qubits idle for long, some for ever, and some steps have no gate."""
    random, circuit, stays = Random(seed), QuantumCircuit(9), []
    circuit.x([1, 4, 6])
    for _ in range(400):
        for at in random.sample(range(7), random.choice([0, 1, 5])):
            circuit.append(XXPlusYYGate(random.random()), [at, at + 1 + (seed == 5 and at == 2)])
            circuit.ry(0.3 * (seed % 2), at)
        circuit.barrier()
    wanted = ["Z0", "X8", *(f"{random.choice('XZ')}{at} X{at + 1}" for at in random.sample(range(8), 4))]
    options = {"at_barriers": True, "entropies": True, "spectra": [3] * (seed % 3 == 0)}
    job = describe_job(circuit, 6, wanted, None, **options)
    expected = execution.Execution(job, Display(quiet=True)).in_this_process()
    monkeypatch.setattr(own_threads, "run_to_end", lambda *given: stays.append(1) or run_to_end(*given))
    found = bondchain.run(circuit, 6, wanted, threads=3, progress=False, **options)
    assert numbers_of(found) == numbers_of(expected) and len(found.series) > 200 and len(stays) <= 3


def test_cancelling_ends_every_thread(helpers, monkeypatch):
    def check_cancelled(_):
        if len(helpers) > 1:
            raise RunFailed("the run was cancelled")

    monkeypatch.setattr(execution, "SHOW_EVERY_S", 0)
    monkeypatch.setattr(execution, "check_cancelled", check_cancelled)
    job = describe_job(circuit_of("plain"), 64, None, None)
    with pytest.raises(RunFailed, match="cancelled"):
        execution.Execution(job, Display(quiet=True)).on_this_host(HostOptions(threads=3))
    assert [each for each in helpers if each.is_alive()] == [threading.current_thread()]


def test_a_helper_stops_the_job_while_the_callers_thread_is_in_a_gate(helpers, monkeypatch):
    caller, advance, has_objected = threading.current_thread(), TileLoop.advance, threading.Event()

    def slow_for_the_caller(loop, *arguments, **options):
        if threading.current_thread() is caller and len(helpers) > 1:
            assert has_objected.wait(60), "no helper has told of its gates"
        return advance(loop, *arguments, **options)

    def check(*_):
        assert not has_objected.is_set(), "the job went on"
        if threading.current_thread() is not caller:
            has_objected.set()
            raise RunFailed("too slow")

    monkeypatch.setattr(TileLoop, "advance", slow_for_the_caller)
    monkeypatch.setattr(execution._Patience, "check", check)
    job = describe_job(circuit_of("plain"), 64, None, None)
    with pytest.raises(RunFailed, match="too slow"):
        execution.Execution(job, Display(quiet=True)).on_this_host(HostOptions(threads=3))
    assert [each for each in helpers if each.is_alive()] == [caller]
