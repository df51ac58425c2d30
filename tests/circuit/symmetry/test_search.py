"""The compiler finds a conserved charge in any basis, and never changes an answer by doing so."""

import re

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import PauliEvolutionGate, XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp, Statevector, random_unitary
from qiskit.synthesis import LieTrotter, SuzukiTrotter
from qiskit.transpiler import CouplingMap

import bondchain
from bondchain.circuit.symmetry import search
from bondchain.errors import BadInput
from bondchain.mps.basis import StartOutline
from bondchain.mps.charges import Charge
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.reference.state import load_state
from tests.circuit.programs import assert_same_state, compiled, compiled_bytes, refusal
from tests.circuit.test_precompiled import forged

QUBITS, LAYERS = 8, 12


def brickwork(add_gate, start, before_layer=lambda circuit, layer: None):
    circuit = QuantumCircuit(QUBITS)
    start(circuit)
    for layer in range(LAYERS):
        before_layer(circuit, layer)
        for left in range(layer % 2, QUBITS - 1, 2):
            add_gate(circuit, left, left + 1)
    return circuit


def neel(circuit):
    circuit.x(range(1, QUBITS, 2))


def exchange(circuit, a, b, pairing=0.0):
    circuit.rxx(0.7 + pairing, a, b), circuit.ryy(0.7 - pairing, a, b), circuit.rzz(0.3, a, b)


def xxz(before_layer=lambda circuit, layer: None):
    return brickwork(exchange, neel, before_layer)


def transverse_ising(start=lambda circuit: circuit.h(range(QUBITS))):
    return brickwork(
        lambda circuit, a, b: (circuit.cx(a, b), circuit.rz(0.87, b), circuit.cx(a, b)),
        start,
        lambda circuit, _: circuit.rx(0.65, range(QUBITS)),
    )


def in_random_bases():
    """Each qubit is left in a new basis after every gate, and the last one is not undone."""
    bases = [np.eye(2)] * QUBITS

    def add_gate(circuit, a, b):
        for qubit in a, b:
            circuit.unitary(bases[qubit].conj().T, qubit)
        exchange(circuit, a, b)
        for qubit in a, b:
            bases[qubit] = random_unitary(2, seed=len(circuit.data)).data
            circuit.unitary(bases[qubit], qubit)
        circuit.barrier()

    return brickwork(add_gate, neel)


def transpiled(circuit, level=3, entangler="cz"):
    line = [[qubit, qubit + 1] for qubit in range(QUBITS - 1)]
    settings = {"initial_layout": list(range(QUBITS)), "optimization_level": level, "seed_transpiler": 1}
    return transpile(
        circuit,
        basis_gates=["rz", "sx", entangler],
        coupling_map=CouplingMap(line + [pair[::-1] for pair in line]),
        **settings,
    )


def singlets(circuit):
    circuit.x(range(QUBITS))
    for left in range(0, QUBITS, 2):
        circuit.h(left), circuit.cx(left, left + 1)


def ghz(circuit):
    circuit.h(0)
    for left in range(QUBITS - 1):
        circuit.cx(left, left + 1)


def cat(circuit):
    """Two branches with different numbers of ones."""
    ghz(circuit), circuit.x([1, 4])


def w_state(circuit):
    circuit.x(0)
    for left in range(QUBITS - 1):
        circuit.cry(2 * np.arccos((QUBITS - left) ** -0.5), left, left + 1), circuit.cx(left + 1, left)


def evolved(terms, ones=(0, 3, 4, 7), order=1, time=1.5):
    circuit = QuantumCircuit(QUBITS)
    circuit.x(ones)
    synthesis = LieTrotter(reps=3) if order == 1 else SuzukiTrotter(reps=3)
    operator = SparsePauliOp.from_sparse_list(terms, QUBITS)
    circuit.append(PauliEvolutionGate(operator, time, synthesis=synthesis), circuit.qubits)
    return circuit.decompose()


def hubbard(reach=2, **settings):
    """By Jordan and Wigner, with the orbitals of one site side by side. The hops come last."""
    terms = [("ZZ", [left, left + 1], 1) for left in range(0, QUBITS, 2)]
    for first in range(reach + 2):
        for left in range(first, QUBITS - reach, reach + 2):
            qubits = list(range(left, left + reach + 1))
            terms += [(end + "Z" * (reach - 1) + end, qubits, -0.5 - left / 9) for end in "XY"]
    return evolved(terms, **settings)


CIRCUITS = {
    "xxz": (xxz, "U(1)"),
    "flipped": (lambda: xxz(lambda circuit, _: circuit.x(range(QUBITS))), "U(1)"),
    "staggered": (
        lambda: brickwork(lambda c, a, b: (c.rxx(0.6, a, b), c.ryy(-0.6, a, b)), lambda _: None),
        "U(1)",
    ),
    "pairing": (lambda: brickwork(lambda *where: exchange(*where, pairing=1e-7), neel), "Z2"),
    "transverse": (transverse_ising, "Z2"),
    "random bases": (in_random_bases, "U(1)"),
    "from singlets": (lambda: brickwork(exchange, singlets), "U(1)"),
    "from a cat": (lambda: brickwork(exchange, cat), "U(1)"),
    "from a W state": (lambda: brickwork(exchange, w_state), "U(1)"),
    "transverse from GHZ": (lambda: transverse_ising(ghz), "Z2"),
    "hubbard": (hubbard, "U(1)xU(1)"),
    "hubbard, small steps": (lambda: hubbard(time=0.003), "U(1)xU(1)"),
    "hubbard, second order": (lambda: hubbard(order=2), "U(1)xU(1)"),
}
CIRCUITS |= {
    f"transpiled {name}": (lambda make=make: transpiled(make()), expected)
    for name, (make, expected) in CIRCUITS.items()
    if name not in ("pairing", "random bases", "hubbard, small steps", "hubbard, second order")
}
PAULIS = {f"{pauli}{qubit}": (pauli, [qubit]) for pauli in "XYZ" for qubit in range(QUBITS)}
PAULIS["X1 Y2 Z5"] = "XYZ", [1, 2, 5]


def exact_values(circuit):
    state = Statevector(circuit)
    operators = (SparsePauliOp.from_sparse_list([(*term, 1)], QUBITS) for term in PAULIS.values())
    return [state.expectation_value(operator).real for operator in operators]


def state_vector(sites):
    """In Qiskit's order."""
    state = np.ones(1)
    for site in sites:
        state = np.tensordot(state, site.tensor.dense(), 1)
    return state.reshape((2,) * QUBITS).T.ravel()


@pytest.mark.parametrize("keep_barriers", [False, True])
@pytest.mark.parametrize("name", CIRCUITS)
def test_every_gate_goes_by_blocks_and_the_answer_is_the_users(name, keep_barriers):
    make, expected = CIRCUITS[name]
    program = compiled(circuit := make(), keep_barriers=keep_barriers)
    assert_same_state(program, circuit)
    result, sites = run_reference(program, Truncation(64, 0.0), Request(observables=tuple(PAULIS)))
    assert (result.symmetry.name, result.symmetry.broken_at) == (expected, None)
    assert result.counts.block_gates == result.symmetry.gate_count == result.gate_count
    np.testing.assert_allclose(list(result.observables.values()), exact_values(circuit), atol=1e-10)
    np.testing.assert_allclose(state_vector(sites), Statevector(circuit).data, atol=1e-10)


def test_a_reading_at_any_gate_is_turned_back():
    program = compiled(in_random_bases(), keep_barriers=True)
    state = np.eye(1, 2**QUBITS)
    for index, (_, bond, matrix) in enumerate(program.gates(), 1):
        state = matrix @ state.reshape(2**bond, 4, -1)
        if index % 11 == 0:
            result, _ = run_reference(program, Truncation(64, 0.0), Request(observables=("Z0",)), until=index)
            weights = np.sum(abs(state.reshape(2, -1)) ** 2, axis=1)
            assert result.observables["Z0"] == pytest.approx(weights[0] - weights[1], abs=1e-10)


@pytest.mark.parametrize("field", [1e-3, 1e-7, 1e-9])
def test_a_weak_field_is_physics(field):
    circuit = xxz(lambda circuit, layer: circuit.rx(field * (layer == 6), 3))
    program = compiled(circuit)
    result, _ = run_reference(program, Truncation(64, 0.0), Request(observables=tuple(PAULIS)))
    assert result.symmetry.name == "U(1)" and result.symmetry.broken_at[0] in (5, 6)
    assert 0 < result.counts.block_gates < result.gate_count
    assert "first broken in layer" in result.symmetry.describe()
    np.testing.assert_allclose(
        list(result.observables.values()), exact_values(circuit), atol=1e-3 * field + 2e-14
    )


def test_a_field_as_weak_as_noise_is_kept_once_it_adds_up(monkeypatch):
    circuit = xxz(lambda circuit, layer: circuit.rx(2e-13 * (-1) ** layer, range(0, QUBITS, 2)))
    assert compiled(circuit).header.symmetry.broken_at is None
    monkeypatch.setattr(search, "DROPPED_IN_ALL", 4e-12)
    header = compiled(circuit).header
    assert header.symmetry.broken_at is not None and header.symmetry.gate_count < header.gate_count


def test_a_circuit_with_no_symmetry_keeps_its_matrices():
    header = compiled(xxz(lambda circuit, _: circuit.ry(0.3, range(0, QUBITS, 2)))).header
    assert (header.symmetry.name, header.final_axes) == ("none", ())


def test_bases_survive_the_check_of_a_program_and_forged_ones_do_not():
    data = compiled_bytes(transverse_ising())
    assert compiled(data).header.final_axes and compiled_bytes(data) == data

    def stretch_an_axis(_, pages):
        pages[0][-48:-24] = np.array([2.0, 0, 0]).tobytes()

    def turn_the_end(index, _):
        index["header"]["final_axes"][0] = [0.0, 1.0, 0.0]

    assert "bases for site 0" in refusal(forged(data, stretch_an_axis))
    assert "does not match its header" in refusal(forged(data, turn_the_end))


def test_a_cluster_reads_and_saves_in_the_users_basis(tmp_path):
    circuit = transverse_ising()
    settings = {"max_bond": 64, "cutoff": 0.0, "observables": list(PAULIS), "progress": False}
    result = bondchain.run(circuit, **settings, nodes=2, save_state=tmp_path / "state")
    np.testing.assert_allclose(result.values, exact_values(circuit), atol=1e-10)
    saved = state_vector(load_state(tmp_path / "state"))
    np.testing.assert_allclose(saved, Statevector(circuit).data, atol=1e-10)


def test_no_more_is_cleared_from_a_transpiled_circuit_than_from_any_other():
    """Qiskit leaves about 1e-12 in each of these gates, which is 4e-8 over all of them."""
    step = transpiled(brickwork(lambda c, a, b: (c.rxx(0.0117, a, b), c.ryy(0.0117, a, b)), lambda _: None))
    circuit = QuantumCircuit(QUBITS)
    neel(circuit)
    with circuit.for_loop(range(2000)):
        circuit.compose(step, inplace=True)
        circuit.rz(1e-12, 0), circuit.sx(1), circuit.rz(1e-12, 1), circuit.sx(1), circuit.x(1)
    found = compiled(circuit).header
    assert found.symmetry.name == "U(1)" and found.symmetry.gate_count < found.gate_count
    assert found.symmetry.cleared <= 2e-9


def test_a_field_below_a_transpilers_rounding_still_adds_up():
    circuit = QuantumCircuit(3)
    with circuit.for_loop(range(2000)):
        circuit.cx(0, 1), circuit.cx(0, 1), circuit.cz(1, 2), circuit.u(3e-10, 0, 0, 0)
    result = bondchain.run(circuit, 4, "X0", cutoff=0, progress=False)
    assert result.values[0] == pytest.approx(6e-7, abs=1e-8)


@pytest.mark.parametrize("level", [0, 1])
def test_a_weak_field_is_physics_in_a_transpiled_circuit_too(level):
    circuit = transpiled(xxz(lambda circuit, layer: circuit.rx(1e-9 * (layer == 6), 3)), level)
    assert compiled(circuit).header.symmetry.broken_at is not None


def test_the_result_names_each_charge_and_its_qubits():
    spins = Charge("U(1)", (0, 2, 4, 6)), Charge("U(1)", (1, 3, 5, 7))
    assert compiled(hubbard()).header.symmetry.charges == spins

    def two_halves(circuit, a, b):
        circuit.cz(a, b) if a == 3 else exchange(circuit, a, b, pairing=0.1 * (a > 3))

    found = compiled(brickwork(two_halves, neel)).header.symmetry
    assert found.charges == (Charge("U(1)", (0, 1, 2, 3)), Charge("Z2", (4, 5, 6, 7)))


def test_gates_that_each_keep_a_count_but_not_the_same_one_keep_only_a_parity():
    circuit = brickwork(
        lambda circuit, a, b: circuit.append(XXPlusYYGate(0.6), [a, b]),
        neel,
        lambda circuit, layer: layer % 2 and circuit.x(2),
    )
    assert compiled(circuit).header.symmetry.name == "Z2"


def warnings_of(circuit):
    return " ".join(run_reference(compiled(circuit), Truncation(16))[0].warnings)


def test_the_result_says_what_was_lost_and_what_that_cost(monkeypatch):
    monkeypatch.setattr("bondchain.mps.charges.LEAST_BOND", 2)
    assert warnings_of(xxz()) == warnings_of(transverse_ising()) == warnings_of(hubbard()) == ""
    flawed = xxz(lambda circuit, layer: circuit.ry(0.5 * (layer == 6), 3))
    assert re.search(r"U.1. symmetry was lost in layer \d.* times as long", warnings_of(flawed))
    assert "fermionic swaps" in warnings_of(hubbard(reach=3))
    routed = transverse_ising()
    routed.rzz(0.4, [0, 1, 2, 3, 4, 5] * 3, [2, 3, 4, 5, 6, 7] * 3)
    assert warnings_of(routed) == ""


@pytest.mark.parametrize("where", [{}, {"nodes": 2}], ids=["here", "on a cluster"])
def test_a_saved_state_keeps_its_blocks(where, tmp_path):
    """The two halves meet in a basis that is different on every qubit."""
    first, second = transverse_ising(), QuantumCircuit(QUBITS)
    for qubit in range(QUBITS):
        first.u(qubit, 1, 2, qubit), second.u(-qubit, -2, -1, qubit)
    second.compose(transverse_ising(lambda _: None), inplace=True)
    settings = {"max_bond": 64, "cutoff": 0.0, "observables": list(PAULIS), "progress": False, **where}
    bondchain.run(first, **settings, save_state=tmp_path / "state")
    result = bondchain.run(second, **settings, start_state=tmp_path / "state")
    assert result.counts.block_gates == result.gate_count
    np.testing.assert_allclose(result.values, exact_values(first.compose(second)), atol=1e-10)


def test_a_program_that_expects_a_saved_state_is_not_run_without_one(tmp_path):
    program = compiled_bytes(
        transverse_ising(lambda _: None), start=StartOutline(axes=((1.0, 0.0, 0.0),) * QUBITS)
    )
    assert compiled_bytes(program) == program
    (tmp_path / "program").write_bytes(program)
    with pytest.raises(BadInput, match="saved state"):
        bondchain.run(tmp_path / "program", 16)


def test_a_count_that_no_gate_has_exchanged_is_not_said_to_be_lost():
    circuit = QuantumCircuit(16)
    for _ in range(12):
        for edge in [(i, i + 1) for i in range(16) if (i + 1) % 4] + [(i, i + 4) for i in range(12)]:
            circuit.rzz(0.6, *edge)
        circuit.rx(0.4, range(16))
    assert "U(1)" not in warnings_of(circuit)
