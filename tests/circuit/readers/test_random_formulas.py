"""A gate with `QDrift` is drawn once, as when Qiskit is asked for its definition."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, InverseModifier
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp
from qiskit.synthesis import QDrift

from tests.circuit.programs import assert_same_state, compiled, state_of

HAMILTONIAN = SparsePauliOp(["XXI", "IZZ", "YIY", "IIX"], [0.3, 0.5, 0.7, 0.2])


def evolved(formula, step_count=1, time=0.9):
    circuit = QuantumCircuit(3)
    for _ in range(step_count):
        circuit.append(PauliEvolutionGate(HAMILTONIAN, time, synthesis=formula), range(3))
    return circuit


@pytest.mark.parametrize("step_count", [1, 3])
def test_a_seeded_qdrift_gives_the_same_program_each_time(step_count):
    circuit = evolved(QDrift(reps=2, seed=3), step_count)
    assert len({compiled(circuit).header.digest for _ in range(5)}) == 1
    assert_same_state(compiled(circuit), evolved(QDrift(reps=2, seed=3), step_count).decompose())


def test_circuits_that_share_a_qdrift_are_different_draws():
    formula = QDrift(reps=2, seed=3)
    assert len({compiled(evolved(formula)).header.digest for _ in range(5)}) == 5


def test_an_annotated_inverse_undoes_the_same_draw():
    circuit = evolved(QDrift(reps=2, seed=3))
    circuit.append(AnnotatedOperation(circuit.data[0].operation, InverseModifier()), range(3))
    np.testing.assert_allclose(state_of(compiled(circuit)), np.eye(8)[0], atol=1e-12)


def test_a_gate_that_is_changed_afterwards_runs_as_it_then_is():
    circuit = evolved(QDrift(reps=2, seed=3))
    compiled(circuit)
    gate = circuit.data[0].operation
    gate.time = 1.3
    assert_same_state(compiled(circuit), evolved(QDrift(reps=2, seed=3), time=1.3).decompose())
    gate.synthesis = QDrift(reps=2, seed=4)
    assert_same_state(compiled(circuit), evolved(QDrift(reps=2, seed=4), time=1.3).decompose())


@pytest.mark.xfail(
    reason="A copy of a gate cannot be told from a new gate, and so is drawn anew.", strict=True
)
def test_the_copies_that_sweeps_and_primitives_make_have_the_same_draw():
    circuit = evolved(QDrift(reps=2, seed=3))
    assert len({compiled(circuit.copy()).header.digest for _ in range(5)}) == 1
