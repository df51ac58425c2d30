"""The primitives, against Qiskit's own."""

import threading
import time

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Gate, Parameter
from qiskit.circuit.library import PauliEvolutionGate, efficient_su2
from qiskit.primitives import BitArray, StatevectorEstimator, StatevectorSampler
from qiskit.quantum_info import Pauli, SparsePauliOp, Statevector
from scipy.stats import chisquare

from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed
from bondchain.frontend.execution import Execution
from bondchain.primitives import Backend, Estimator, Sampler, jobs
from tests.circuits import brickwork, ghz
from tests.command import shared_cluster

ANSATZ = efficient_su2(4, reps=1, entanglement="circular")
OPERATORS = [SparsePauliOp(["IIXY", "ZIII", "IIII"], [0.5, -2, 1]), Pauli("XIIZ"), {"IYZI": 3.0}]


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


def angles(*shape: int) -> np.ndarray:
    return np.random.default_rng(0).uniform(-3, 3, (*shape, ANSATZ.num_parameters))


PUBS = [
    (ANSATZ, "IIIZ", angles()),
    (ANSATZ, OPERATORS, angles()),
    (ANSATZ, OPERATORS[0], angles(2, 2)),
    (ANSATZ, OPERATORS, angles(3)),
    (ANSATZ, [[each] for each in OPERATORS], angles(2)),
    (ghz(4), "XXXX"),
]


@pytest.mark.parametrize("place", ["in this process", "on this host", "on a server"])
def test_estimates_broadcast_as_qiskits_do(place, request):
    where = (
        request.getfixturevalue("server") if "server" in place else {"nodes": 2} if "host" in place else {}
    )
    results = Estimator(max_bond=4, **where).run(PUBS).result()
    for ours, theirs in zip(results, StatevectorEstimator().run(PUBS).result(), strict=True):
        assert ours.data.evs.shape == ours.data.stds.shape == theirs.data.evs.shape
        np.testing.assert_allclose(ours.data.evs, theirs.data.evs, atol=1e-10)
    assert results[2].metadata["truncation_error"].shape == (2, 2)
    if "server" in place:
        assert not Client.from_environment(**where).runs(), "a sweep leaves nothing in its owner's quota"


def test_the_precision_of_a_pub_is_a_tolerance():
    circuit, rng = QuantumCircuit(14), np.random.default_rng(0)
    for layer in range(30):
        for left in range(layer % 2, 13, 2):
            circuit.ry(rng.uniform(0, 3), left)
            circuit.rzz(1.1, left, left + 1)
    operator = SparsePauliOp.from_sparse_list([("ZZ", [6, 7], 1), ("X", [7], 0.5)], 14)
    pubs = [(circuit, operator, None, 1e-5), (circuit, operator)]
    fine, coarse = Estimator(max_bond=128).run(pubs, precision=0.05).result()
    exact = Estimator(max_bond=128).run(pubs[1:]).result()[0].data.evs
    for result, tolerance in (fine, 1e-5), (coarse, 0.05):
        assert result.metadata["tolerance_met"] and 0 < result.data.stds < tolerance
        assert abs(result.data.evs - exact) < tolerance
    assert coarse.metadata["max_bond"] < fine.metadata["max_bond"]


def test_samples_have_the_right_distribution_in_qiskits_order():
    circuit = brickwork(5, 4)
    probabilities = Statevector(circuit).probabilities()
    circuit.measure_all()
    results = (Sampler(max_bond=4, seed=seed).run([circuit], shots=50_000).result() for seed in range(1, 5))
    bits = BitArray.concatenate_shots([result[0].data.meas for result in results])

    def p_value(counts: dict[str, int]) -> float:
        return chisquare([counts.get(f"{k:05b}", 0) for k in range(32)], probabilities * 200_000).pvalue

    assert p_value(bits.get_counts()) > 1e-3
    assert p_value({key[::-1]: count for key, count in bits.get_counts().items()}) < 1e-9


def test_registers_and_partial_measurement_are_as_in_qiskit():
    turn, wide, narrow = Parameter("turn"), ClassicalRegister(11, "wide"), ClassicalRegister(2, "narrow")
    circuit = QuantumCircuit(QuantumRegister(6), wide, narrow)
    circuit.x([0, 3])
    circuit.rx(turn, 5)
    circuit.measure([0, 1, 3, 5, 5, 0], [wide[9], wide[0], wide[2], wide[3], narrow[1], narrow[0]])
    circuit.measure(2, narrow[0])  # The last one counts.
    pubs = [(circuit, [[[0]], [[np.pi]]], 3)]
    ours, theirs = (each.run(pubs).result()[0].data for each in (Sampler(2), StatevectorSampler()))
    assert (ours.shape, ours.wide, ours.narrow) == (theirs.shape, theirs.wide, theirs.narrow)


def test_measurements_inside_an_instruction_count():
    inner, circuit = QuantumCircuit(2, 2), QuantumCircuit(3, 3)
    inner.x(0)
    inner.measure([0, 1], [1, 0])
    circuit.append(inner.to_instruction(), [2, 0], [0, 2])
    assert Sampler(2).run([circuit], shots=2).result()[0].data.c.get_counts() == {"100": 2}


def test_a_seed_repeats_the_samples_but_not_within_a_sweep():
    circuit = ghz(2)
    circuit.measure_all()
    first, again = (Sampler(2, seed=5).run([circuit, circuit]).result() for _ in range(2))
    assert first[0].data.meas == again[0].data.meas != first[1].data.meas
    assert first[0].data.meas.num_shots == 1024


def test_a_pub_overrules_the_call_which_overrules_the_options():
    circuit, estimator = ghz(2), Estimator(4, default_precision=0.1)
    estimator.options.default_precision = 0.2
    pubs = [(circuit, "ZZ"), (circuit, "ZZ", None, 0.0)]
    for precision, expected in (None, [0.2, 0]), (0.3, [0.3, 0]), (0, [0, 0]):
        results = estimator.run(pubs, precision=precision).result()
        assert [each.metadata["target_precision"] for each in results] == expected
    with pytest.raises(BadInput, match="default_precision"):
        Estimator(4, precision=0.01)

    circuit.measure_all()
    sampler = Sampler(4, options={"default_shots": 5})
    for shots, expected in (None, [5, 3]), (7, [7, 3]):
        results = sampler.run([circuit, (circuit, None, 3)], shots=shots).result()
        assert [each.data.meas.num_shots for each in results] == expected


def test_a_generator_as_the_seed_moves_on():
    pubs = [ghz(2).measure_all(inplace=False)]
    sampler, twin = (Sampler(2, seed=np.random.default_rng(1)) for _ in range(2))
    first, second, again = (each.run(pubs).result()[0].data.meas for each in (sampler, sampler, twin))
    assert first == again != second


def test_circuits_that_measure_nothing_are_as_in_qiskit(recwarn):
    unmeasured = QuantumCircuit(2, 3)
    unmeasured.x(0)
    ours, theirs = (each.run([unmeasured]).result()[0].data for each in (Sampler(2), StatevectorSampler()))
    assert ours.c == theirs.c and not recwarn
    with pytest.warns(UserWarning, match="no classical register"):
        assert len(Sampler(2).run([ghz(2)]).result()[0].data) == 0
    assert len(Sampler(2).run([]).result()) == len(Estimator(2).run([]).result()) == 0


def test_there_is_no_ceiling_on_qubits():
    circuit = ghz(300)
    circuit.x(0)
    ends = SparsePauliOp.from_sparse_list([("ZZ", [0, 299], 1)], 300)
    assert Estimator(2).run([(circuit, [ends, "X" * 300])]).result()[0].data.evs == pytest.approx([-1, 1])
    circuit.measure_all()
    counts = Sampler(2, seed=0).run([circuit], shots=64).result()[0].data.meas.get_counts()
    assert counts.keys() == {"0" * 299 + "1", "1" * 299 + "0"}


def test_a_bad_pub_is_refused_before_any_other_runs(monkeypatch):
    for name in "run_job", "MemberRunner.run":
        monkeypatch.setattr(f"bondchain.frontend.execution.{name}", lambda *_, **__: pytest.fail("it ran"))
    with pytest.raises(ValueError, match="broadcast"):
        Estimator(4).run([PUBS[0], (ANSATZ, OPERATORS, angles(2))])
    unknown = ghz(2)
    unknown.append(Gate("mystery", 1, []), [0])
    with pytest.raises(BadInput, match="mystery"):
        Estimator(4).run([PUBS[0], (unknown, "ZZ")]).result()


def test_a_sweep_runs_side_by_side_and_can_be_cancelled(server):
    client = Client.from_environment(**server)
    job = Estimator(256, **server).run([(brickwork(24, 600, seed), "Z" * 24) for seed in range(2)])
    while not (runs := client.runs()) or client.history(runs[0].run).count(b'"attempt":1') < 2:
        assert job.running()
        time.sleep(0.05)
    assert len(runs) == 1
    job.cancel()
    with pytest.raises(RunFailed):
        job.result()
    assert job.cancelled() and not client.runs()


def test_a_reset_inside_a_gate_makes_the_estimator_take_many_trajectories():
    gate, circuit = Gate("prepare", 1, []), QuantumCircuit(2)
    gate.definition = QuantumCircuit(1)
    gate.definition.initialize([0.6, 0.8])
    circuit.h(0)
    circuit.cx(0, 1)
    circuit.append(gate, [0])  # Qubit 1 is now fully mixed.
    data = Estimator(4, seed=1).run([(circuit, "ZI")], precision=0.1).result()[0].data
    assert abs(data.evs) < 3 * data.stds < 0.4


def test_a_job_has_its_own_circuit_whatever_the_caller_does_next(monkeypatch):
    may_begin, begin = threading.Event(), Execution.on_this_host
    monkeypatch.setattr(Execution, "on_this_host", lambda *given: may_begin.wait() and begin(*given))
    circuit = QuantumCircuit(2, 1, metadata={"step": 1})
    with circuit.for_loop(range(1)):
        circuit.x(0)
    estimated = Estimator(2).run([(circuit, "IZ")])
    circuit.measure(0, 0)
    sampled, counted = Sampler(2).run([circuit], shots=10), Backend(2).run(circuit, shots=10)
    circuit.add_register(ClassicalRegister(2, "later"))
    circuit.data[0].operation.blocks[0].x(0)
    circuit.metadata["step"] = 2
    may_begin.set()
    assert list(sampled.result()[0].data) == ["c"] and sampled.result()[0].data.c.get_counts() == {"1": 10}
    assert counted.result().get_counts() == {"1": 10}
    assert estimated.result()[0].data.evs == pytest.approx(-1)
    assert estimated.result()[0].metadata["circuit_metadata"] == {"step": 1}


def plain(gate):
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return circuit


def in_a_loop(gate):
    circuit = QuantumCircuit(1)
    with circuit.for_loop(range(1)):
        circuit.append(gate, [0])
    return circuit


def defined_by(body):
    (gate := Gate("own", 1, [])).definition = body
    return gate


@pytest.mark.parametrize(
    "wrapped",
    [
        plain,
        in_a_loop,
        lambda gate: plain(plain(gate).to_gate()),
        lambda gate: plain(gate.inverse(annotated=True)),
        lambda gate: plain(defined_by(in_a_loop(gate))),
    ],
    ids=["plain", "loop", "block", "annotated", "loop in a block"],
)
def test_the_caller_cannot_change_an_operator_or_a_definition_in_a_job(wrapped, monkeypatch):
    may_begin, begin = threading.Event(), Execution.on_this_host
    monkeypatch.setattr(Execution, "on_this_host", lambda *given: may_begin.wait() and begin(*given))
    operator, empty = SparsePauliOp("X"), QuantumCircuit(1)
    circuits = [wrapped(gate) for gate in (PauliEvolutionGate(operator, 0.25), defined_by(empty))]
    job = Estimator(2).run([(circuit, "Z") for circuit in circuits])
    operator.coeffs[0] = 4
    empty.x(0)
    may_begin.set()
    assert [each.data.evs for each in job.result()] == pytest.approx([np.cos(0.5), 1])
    assert Estimator(2).run([(circuits[0], "Z")]).result()[0].data.evs == pytest.approx(np.cos(2))


def test_a_gate_that_stands_in_many_places_is_looked_at_once(monkeypatch):
    gate = PauliEvolutionGate(SparsePauliOp("X"), 0.001)
    for _ in range(10):
        (body := plain(gate)).append(gate, [0])
        gate = defined_by(body)
    looks, look = [], jobs._copy_shared_parts
    monkeypatch.setattr(jobs, "_copy_shared_parts", lambda *given: looks.append(1) or look(*given))
    assert Estimator(2).run([(plain(gate), "Z")]).result()[0].data.evs == pytest.approx(np.cos(2.048))
    assert len(looks) < 100
