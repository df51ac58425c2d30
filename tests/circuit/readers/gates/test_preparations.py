"""A state or an isometry means what it does in Qiskit, whether or not its qubits are still in |0>."""

import json

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import library as gates
from qiskit.quantum_info import Pauli, Statevector, random_statevector, random_unitary

from bondchain.circuit.readers.gates import synthesis
from tests.circuit.dynamic.mixtures import trajectory
from tests.circuit.programs import assert_same_state, compiled, compiled_bytes, refusal
from tests.fuzz.meanings import assert_makes

STATE = gates.StatePreparation(random_statevector(8, seed=1))
COLUMNS = random_unitary(8, seed=1).data


def in_a_block(gate, touched=()):
    block = QuantumCircuit(gate.num_qubits, global_phase=0.3)
    for qubit in touched:
        block.h(qubit)
    block.append(gate, block.qubits[::-1])
    return block.to_instruction()


@pytest.mark.parametrize(
    "gate",
    [
        STATE,
        STATE.inverse(),
        STATE.control(1, ctrl_state=0, annotated=False),
        STATE.control(2, ctrl_state=1, annotated=True),
        STATE.power(2, annotated=True),
        in_a_block(in_a_block(STATE)),
        in_a_block(STATE, touched=[1]),
        *(gates.Isometry(COLUMNS[:, :count], 0, 0) for count in (1, 2, 4, 8)),
        gates.Isometry(COLUMNS[:, :2], 1, 1),
    ],
    ids=lambda gate: gate.name,
)
def test_whichever_qubits_have_been_used_and_however_often_it_is_called(gate):
    count = gate.num_qubits
    for used in [], [0, 1], *([qubit] for qubit in range(count)):
        circuit = QuantumCircuit(count)
        for qubit in used:
            circuit.ry(0.7 + qubit, qubit)
        for _ in range(2):
            circuit.append(gate, circuit.qubits)
            assert_makes(circuit, Statevector(circuit.decompose("annotated")).data)


def test_in_a_loop():
    looped, plain = QuantumCircuit(3), QuantumCircuit(3)
    with looped.for_loop(range(2)):
        looped.append(STATE, range(3))
    for _ in range(2):
        plain.append(STATE, range(3))
    assert_same_state(compiled(looped), plain)


def test_a_run_that_starts_elsewhere_gets_qiskits_gate_and_no_program_that_took_zeros_for_granted():
    circuit = QuantumCircuit(3)
    circuit.append(STATE, range(3))
    assert not compiled(circuit, has_start_ones=True).header.wiring.needs_zero_start
    assert "give the circuit itself" in refusal(compiled_bytes(circuit), has_start_ones=True)


@pytest.mark.parametrize("between", ["nothing", "a flip", "a reset that is not made"])
def test_after_a_reset(between):
    circuit, start = QuantumCircuit(3, 1), Statevector.from_int(0 if between == "nothing" else 1, 8)
    circuit.x(range(3))
    circuit.reset(range(3))
    if between != "nothing":
        circuit.x(0)
    if between == "a reset that is not made":
        circuit.measure(0, 0)
        with circuit.if_test((0, 0)):
            circuit.reset(0)
    circuit.append(STATE, range(3))
    (found,) = trajectory(compiled(circuit), observables=("X0 Y1 Z2",))[0].observables.values()
    assert found == pytest.approx(start.evolve(STATE).expectation_value(Pauli("ZYX")).real)


def test_an_annotated_inverse_under_a_noise_model():
    """The model opens it, down to the phase of its synthesis."""
    flip = {"type": "qerror", "operations": ["id"], "probabilities": [1]}
    model = {"errors": [flip | {"instructions": [[{"name": "x", "qubits": [0]}]]}]}
    gate, circuit, plain = gates.Isometry(COLUMNS[:, :2], 0, 0), QuantumCircuit(3), QuantumCircuit(3)
    for each in circuit, plain:
        each.h(range(3))
    circuit.append(gate, range(3))
    circuit.append(gate.inverse(annotated=True), range(3))
    assert_same_state(compiled(circuit, noise=json.dumps(model)), plain)


def test_a_narrow_isometry_on_many_qubits_costs_about_as_much_as_its_entries():
    columns = np.linalg.qr(np.random.default_rng(0).normal(size=(2**12, 4)).view(complex))[0]
    factors = synthesis.of_states(columns.T, range(12))
    assert len(factors) < 8 * columns.size
    assert np.allclose(synthesis.applied(factors, np.eye(1, 2**12, 2**11)[0]), columns[:, 1], atol=1e-12)
