"""A file does not say what its writer's Qiskit chose for a gate whose numbers leave a choice."""

import io

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy, transpile
from qiskit.circuit import library as gates
from qiskit.quantum_info import random_statevector, random_unitary

from bondchain.circuit.readers.gates import choices
from tests.circuit.programs import assert_same_state, compiled, refusal, state_of

VECTOR = random_statevector(8, seed=3).data
STATE = gates.StatePreparation(VECTOR)


def as_qpy(circuit):
    qpy.dump(circuit, file := io.BytesIO())
    return file.getvalue()


def holding(gate, used=()):
    circuit = QuantumCircuit(gate.num_qubits, 1)
    for qubit in used:
        circuit.ry(0.7, qubit)
    circuit.append(gate, range(gate.num_qubits))
    return circuit


def block(gate):
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return circuit


def looped():
    circuit = QuantumCircuit(3)
    circuit.for_loop(range(2), None, block(STATE), range(3), [])
    return circuit


def after_a_measurement():
    circuit = QuantumCircuit(3, 1)
    circuit.h(0)
    circuit.measure(0, 0)
    circuit.append(STATE, range(3))
    return circuit


@pytest.mark.parametrize(
    "make",
    [
        lambda: holding(STATE, used=[2]),
        lambda: holding(gates.StatePreparation([0.6, 0.8]), used=[0]),
        lambda: holding(gates.StatePreparation(random_statevector(2**13, seed=1)), used=[0]),
        lambda: holding(block(STATE).to_gate(), used=[1]),
        lambda: holding(STATE.control(1, annotated=True), used=[0, 1]),
        lambda: holding(gates.StatePreparation([0.6, 0, 0, 0.8]).control(1, annotated=False), used=[0, 1]),
        lambda: holding(block(STATE).to_gate().inverse(annotated=True)),
        looped,
        after_a_measurement,
    ],
    ids=["used", "one qubit", "wide", "block", "annotated", "controlled", "inverse", "loop", "dynamic"],
)
def test_a_state_on_qubits_that_may_not_be_zero_is_refused_in_a_file(make):
    assert "Qiskit's choice" in refusal(as_qpy(make()))


def test_a_state_in_a_file_is_refused_if_the_run_starts_elsewhere():
    assert "Qiskit's choice" in refusal(as_qpy(holding(STATE)), has_start_ones=True)


@pytest.mark.parametrize(
    "gate",
    [
        gates.Isometry(random_unitary(8, seed=1).data[:, :2], 0, 0),
        gates.UCGate([random_unitary(2, seed=seed).data for seed in range(4)], up_to_diagonal=True),
    ],
    ids=["isometry", "multiplexer"],
)
def test_other_gates_that_leave_qiskit_a_choice_are_refused_in_a_file(gate):
    circuit = holding(gate, used=range(3))
    assert_same_state(compiled(circuit), circuit)
    choices.mark_as_file(circuit)
    assert "Qiskit's choice" in refusal(circuit)


@pytest.mark.parametrize(
    "circuit",
    [
        holding(STATE),
        holding(block(STATE).to_gate()),
        holding(STATE.control(1, annotated=True), used=[0]),
        holding(gates.StatePreparation("+r1"), used=range(3)),
    ],
    ids=["fresh", "block", "controlled", "label"],
)
def test_a_state_that_leaves_no_choice_is_run_from_a_file(circuit):
    assert_same_state(compiled(as_qpy(circuit)), circuit)


def test_both_pieces_of_advice_give_a_round_of_amplitude_amplification():
    circuit = QuantumCircuit(3)
    for gate in STATE, STATE.inverse():
        circuit.append(gate, range(3))
        circuit.x(range(3))
        circuit.ccz(0, 1, 2)
        circuit.x(range(3))
    circuit.append(STATE, range(3))
    marked = VECTOR * [-1, 1, 1, 1, 1, 1, 1, 1]
    wanted = (marked - 2 * np.vdot(VECTOR, marked) * VECTOR).reshape(2, 2, 2).T.ravel()

    assert choices.FIX in refusal(as_qpy(circuit))
    written_out = transpile(circuit, basis_gates=["u", "cx"], optimization_level=0)
    for source in circuit, as_qpy(written_out):
        np.testing.assert_allclose(state_of(compiled(source)), wanted, atol=1e-10)
