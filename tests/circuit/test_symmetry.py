"""The compiler finds a conserved charge in any basis, and never changes an answer by doing so."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp, Statevector, random_unitary

import bondchain
from bondchain.circuit import symmetry
from bondchain.mps.gate import Truncation
from bondchain.mps.reference import run_reference
from bondchain.mps.request import Request
from bondchain.mps.state import load_state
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


def transverse_ising():
    return brickwork(
        lambda circuit, a, b: (circuit.cx(a, b), circuit.rz(0.87, b), circuit.cx(a, b)),
        lambda circuit: circuit.h(range(QUBITS)),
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


def transpiled(circuit):
    return transpile(circuit, basis_gates=["rz", "sx", "cz"], optimization_level=3, seed_transpiler=1)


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
    "transpiled xxz": (lambda: transpiled(xxz()), "U(1)"),
    "transpiled transverse": (lambda: transpiled(transverse_ising()), "Z2"),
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
    monkeypatch.setattr(symmetry, "DROPPED_IN_ALL", 4e-12)
    header = compiled(circuit).header
    assert header.symmetry.broken_at is not None and header.symmetry.gate_count < header.gate_count


def test_a_circuit_with_no_symmetry_keeps_its_matrices():
    header = compiled(xxz(lambda circuit, _: circuit.ry(0.3, range(0, QUBITS, 2)))).header
    assert (header.symmetry.name, header.final_axes) == ("none", ())


def test_frames_survive_the_check_of_a_program_and_forged_ones_do_not():
    data = compiled_bytes(transverse_ising())
    assert compiled(data).header.final_axes and compiled_bytes(data) == data

    def stretch_an_axis(_, pages):
        pages[0][-48:-24] = np.array([2.0, 0, 0]).tobytes()

    def turn_the_end(index, _):
        index["header"]["final_axes"][0] = [0.0, 1.0, 0.0]

    assert "frames for site 0" in refusal(forged(data, stretch_an_axis))
    assert "does not match its header" in refusal(forged(data, turn_the_end))


def test_a_cluster_reads_and_saves_in_the_users_basis(tmp_path):
    circuit = transverse_ising()
    settings = {"max_bond": 64, "cutoff": 0.0, "observables": list(PAULIS), "progress": False}
    result = bondchain.run(circuit, **settings, nodes=2, save_state=tmp_path / "state")
    np.testing.assert_allclose(result.values, exact_values(circuit), atol=1e-10)
    saved = state_vector(load_state(tmp_path / "state"))
    np.testing.assert_allclose(saved, Statevector(circuit).data, atol=1e-10)
