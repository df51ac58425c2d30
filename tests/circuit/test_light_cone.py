"""Light cones, against a state vector of the whole circuit."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp, Statevector, random_unitary

import bondchain
from bondchain.errors import BadInput
from bondchain.primitives import Estimator
from bondchain.readout.request import Request
from tests.circuit.programs import compiled_bytes
from tests.circuits import brickwork
from tests.command import shared_cluster

QUBITS = 9
FIXED = ["h", "s", "x", "y", "cx", "cy", "cz", "swap", "iswap", "ccz"]
TURNING = ["rx", "ry", "rz", "rxx", "ryy", "rzz", "rzx", "crx", "cp"]


def run(circuit, observables, max_bond=32, **options):
    return bondchain.run(circuit, max_bond, observables, light_cone=True, progress=False, **options)


def mean(state: Statevector, letters: str, qubits) -> float:
    return state.expectation_value(
        SparsePauliOp.from_sparse_list([(letters, qubits, 1)], state.num_qubits)
    ).real


def random_step(rng: np.random.Generator) -> QuantumCircuit:
    """A few gates, many of which commute, on any qubits."""
    step = QuantumCircuit(QUBITS)
    for name in rng.choice([*FIXED, *TURNING, *TURNING], rng.integers(1, 7)):
        width = 3 if name == "ccz" else 2 if len(name) > 2 or name[0] == "c" else 1
        angles = [rng.uniform(-3, 3)] if name in TURNING else []
        qubits = rng.permutation(QUBITS)[:width].tolist()
        getattr(step, name)(*angles, *qubits)
        while width == 2 and rng.random() < 0.4:  # A sandwich.
            getattr(step, rng.choice(["rx", "rz"]))(rng.uniform(-3, 3), int(rng.choice(qubits)))
            getattr(step, name)(*angles, *qubits)
    return step


def kicked_ising(qubit_count: int, step_count: int) -> QuantumCircuit:
    """The couplings are written in a row, along which a cone that knew nothing of commuting would run."""
    circuit = QuantumCircuit(qubit_count)
    for _ in range(step_count):
        circuit.rx(0.7, range(qubit_count))
        circuit.rzz(0.9, range(qubit_count - 1), range(1, qubit_count))
    return circuit


@pytest.mark.parametrize("seed", range(60))
def test_values_are_those_of_the_whole_circuit(seed):
    rng = np.random.default_rng(seed)
    bits, circuit = rng.integers(2, size=QUBITS), QuantumCircuit(QUBITS)
    for qubit in range(QUBITS):
        circuit.unitary(random_unitary(2, rng), qubit)
    start, states = Statevector.from_label("".join(map(str, bits[::-1]))), []
    for _ in range(4):
        circuit.barrier()
        states.append(start.evolve(circuit))
        circuit.compose(random_step(rng), inplace=True)
    states.append(start.evolve(circuit))

    (a, b, c), (p, q, r) = rng.permutation(QUBITS)[:3].tolist(), rng.choice(list("XYZ"), 3)
    observables = [f"{p}{a}", f"{p}{a} {q}{b}"][: 1 + seed % 2]
    options = {"start_bits": bits, "keep_order": seed % 5 == 0, "at_barriers": seed % 3 == 0}
    result = run(circuit, observables, correlations=[f"{p}{r} {a} {c}"] if seed % 4 == 0 else [], **options)

    exact = [[mean(state, p, [a]), mean(state, p + q, [a, b])][: len(observables)] for state in states]
    np.testing.assert_allclose(result.values, exact[-1], atol=1e-9)
    if options["at_barriers"]:
        np.testing.assert_allclose(result.series.values, exact, atol=1e-9)
    for table in result.correlations.values():
        assert table[0, 1] == pytest.approx(mean(states[-1], p + r, [a, c]), abs=1e-9)
    assert result.qubit_count == QUBITS and len(result.bond_dimensions) == len(result.qubit_order) - 1


def test_commuting_gates_widen_the_cone_by_one_qubit_a_step(tmp_path):
    circuit, path = kicked_ising(1000, 4), tmp_path / "circuit.qasm"
    qasm2.dump(circuit, path)
    for source in circuit, path, circuit.decompose("rzz"):
        result = run(source, "Z500")
        assert result.qubit_order == tuple(range(497, 504)) and result.gate_count == 2 + 4 + 6
        assert result.values[0] == pytest.approx(mean(Statevector(kicked_ising(9, 4)), "Z", [4]))


def test_a_cone_may_have_no_gate_or_no_qubit():
    circuit = QuantumCircuit(5)
    circuit.cx(3, 4)
    assert run(circuit, "Z3", start_bits="00010").values == [-1]
    circuit.id(4)
    circuit.cx(3, 4)
    assert run(circuit, "Z4", start_bits="00010").qubit_order == (4,)
    assert run(circuit, "2 I").values == [2]
    assert run(QuantumCircuit(5), "Z4").values == [1]


def test_a_series_by_layers_has_the_same_points_and_error_bars_that_hold():
    circuit, asked = brickwork(20, 10), {"every_layers": 2, "error_bars": True}
    exact = bondchain.run(circuit, 1024, ["Z2", "X1 Y2"], every_layers=2, progress=False).series.values
    result = run(circuit, ["Z2", "X1 Y2"], max_bond=12, **asked)
    assert result.held_count < 14 and result.truncation_error > 1e-6
    assert np.all(abs(result.series.values - exact) <= result.series.errors)
    tight = run(circuit, ["Z2", "X1 Y2"], max_bond=256, tolerance=1e-6)
    assert tight.tolerance_met and np.allclose(tight.values, exact[-1], atol=1e-6)


@pytest.mark.parametrize(
    "option", [{"shots": 1}, {"amplitudes": "0000"}, {"entropies": True}, {"spectra": 1}], ids=str
)
def test_what_belongs_to_the_whole_state_is_refused(option):
    with pytest.raises(BadInput, match="without `light_cone`"):
        run(kicked_ising(4, 1), "Z0", **option)


def test_a_dynamic_circuit_is_refused():
    circuit = kicked_ising(4, 1)
    circuit.reset(1)
    with pytest.raises(BadInput, match="only for a unitary circuit"):
        run(circuit.compose(kicked_ising(4, 1)), "Z0", shots=10)


def test_a_cone_saves_no_state(tmp_path):
    circuit, state = kicked_ising(4, 1), tmp_path / "state"
    with pytest.raises(BadInput, match="none to keep"):
        run(circuit, "Z0", save_state=state)


@pytest.mark.parametrize("keep_order", [False, True])
@pytest.mark.parametrize("where", [{}, {"nodes": 2}])
def test_a_cone_from_a_start_state_leaves_out_only_gates(keep_order, where):
    first, circuit = QuantumCircuit(QUBITS), kicked_ising(QUBITS, 2)
    for qubit in range(4):
        first.unitary(random_unitary(4, qubit), [qubit, qubit + 5])
    state = bondchain.run(first, 32, keep_state=True, keep_order=keep_order, progress=False).state
    assert bool(state.order) != keep_order
    cone, exact = run(circuit, ["Z0", "X1"], start_state=state, **where), Statevector(first).evolve(circuit)
    assert cone.values == pytest.approx([mean(exact, "Z", [0]), mean(exact, "X", [1])], abs=1e-9)
    assert cone.gate_count < bondchain.run(circuit, 32, start_state=state, progress=False).gate_count


def test_a_compiled_cone_reads_only_what_it_was_made_for(tmp_path):
    circuit, path = kicked_ising(9, 2), tmp_path / "program"
    path.write_bytes(compiled_bytes(circuit, cone_of=Request(("Z4 Z5",))))
    assert run(path, "Z5").values[0] == pytest.approx(mean(Statevector(circuit), "Z", [5]))
    for other in "X4", "Z3":
        with pytest.raises(BadInput, match="only the light cone"):
            run(path, other)
    with pytest.raises(BadInput, match="only the light cone"):
        bondchain.run(path, 4, "Z4", progress=False)


def test_the_bits_are_the_same_on_a_cluster(tmp_path):
    circuit, asked = kicked_ising(60, 7), {"max_bond": 8, "error_bars": True, "start_bits": "01" * 30}
    here = run(circuit, "X30", **asked)
    with shared_cluster(tmp_path) as where:
        there = run(circuit, "X30", **asked, **where)
        listed = run([circuit, kicked_ising(60, 1)], "X30", **asked, **where)
    assert here.held_count == 15 and here.state_digest == there.state_digest == listed[0].state_digest
    assert here.error_bars == there.error_bars and listed[1].qubit_order == (29, 30, 31)


def test_each_pub_of_the_estimator_has_its_own_cone():
    circuit = brickwork(10, 3)
    operators = [SparsePauliOp.from_sparse_list([("XZ", [left, left + 1], 1)], 10) for left in (0, 7)]
    results = Estimator(8, light_cone=True).run([(circuit, each) for each in operators]).result()
    exact = [Statevector(circuit).expectation_value(each).real for each in operators]
    np.testing.assert_allclose([each.data.evs for each in results], exact, atol=1e-10)


def qaoa(node_count):
    """On a ring with chords, which no order makes narrow."""
    chords = np.random.default_rng(1).permutation(node_count).reshape(-1, 2).tolist()
    edges = [*([node, (node + 1) % node_count] for node in range(node_count)), *chords]
    circuit = QuantumCircuit(node_count)
    circuit.h(range(node_count))
    for coupling, kick in (0.5, 1.1), (0.9, 0.6):
        circuit.rzz(coupling, *zip(*edges, strict=True))
        circuit.rx(kick, range(node_count))
    return circuit, SparsePauliOp.from_sparse_list([("ZZ", edge, 1) for edge in edges], node_count)


def test_a_sum_over_a_graph_is_exact_at_a_cap_that_the_whole_state_would_overflow():
    circuit, cost = qaoa(60)
    one_by_one = sum(run(circuit, term, 64).values[0] for term in cost)
    result = run(circuit, cost, 64, error_bars=True)
    assert len(result.cones) > 30 and result.truncation_error < 1e-10
    assert result.values[0] == pytest.approx(one_by_one, abs=1e-6) and None not in result.error_bars.values()
    (pub,) = Estimator(max_bond=64, light_cone=True).run([(circuit, cost)]).result()
    assert pub.data.evs == pytest.approx(one_by_one, abs=1e-6)
    with pytest.warns(UserWarning):
        assert run(circuit, cost, 8, keep_order=True).cones == ()


def test_the_terms_of_a_deep_chain_share_one_cone():
    assert run(kicked_ising(60, 5), None).cones == ()


def test_a_program_of_several_cones_reads_no_term_that_spans_two(tmp_path):
    circuit, _ = qaoa(60)
    request = Request(light_cone=True)
    (path := tmp_path / "cones").write_bytes(compiled_bytes(circuit, cone_of=request))
    assert run(path, "Z7").values[0] == pytest.approx(run(circuit, "Z7").values[0], abs=1e-9)
    with pytest.raises(BadInput, match="only the light cone"):
        run(path, "Z0 Z15 Z30 Z45")


def test_the_charges_of_several_cones_name_the_users_qubits():
    circuit, random = QuantumCircuit(12), np.random.default_rng(1)
    circuit.x(range(0, 12, 2))
    for _ in range(3):
        for pair in random.permutation(12).reshape(-1, 2).tolist():
            circuit.append(XXPlusYYGate(0.5), pair)
    result = bondchain.run(circuit, 64, light_cone=True, progress=False)
    assert max(result.qubit_order) >= 12
    assert {qubit for charge in result.symmetry.charges for qubit in charge.qubits} == set(range(12))
