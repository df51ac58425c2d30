"""A circuit with `QDrift` is drawn as `decompose` would draw it, and each time alike."""

from functools import partial

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, InverseModifier, Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp, Statevector
from qiskit.synthesis import QDrift

from bondchain.circuit.readers import sweep
from bondchain.primitives import Estimator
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


def stepped(steps, formula, time=0.9):
    """With one gate object in many places, as Qiskit's `TrotterQRTE` builds it."""
    gate, circuit = PauliEvolutionGate(HAMILTONIAN, time, synthesis=formula), QuantumCircuit(3)
    for _ in range(steps):
        circuit.append(gate, range(3))
    return circuit


def test_each_place_of_one_gate_has_its_own_draw():
    circuit = stepped(3, QDrift(seed=3))
    for _ in range(2):
        assert_same_state(compiled(circuit), stepped(3, QDrift(seed=3)).decompose())


def test_the_users_copies_are_the_draws_that_qiskit_makes_of_them():
    ours, qiskits = evolved(QDrift(reps=2, seed=3)), evolved(QDrift(reps=2, seed=3))
    for _ in range(5):
        assert_same_state(compiled(ours.copy()), qiskits.copy().decompose())


def test_a_circuit_that_grows_keeps_its_draws_and_uses_up_new_ones():
    formula, qiskits = QDrift(seed=3), QDrift(seed=3)
    compiled(circuit := evolved(formula))
    circuit.append(circuit.data[0])
    assert_same_state(compiled(circuit), stepped(2, qiskits).decompose())
    assert_same_state(compiled(evolved(formula)), evolved(qiskits).decompose())


def test_the_points_of_a_sweep_do_not_depend_on_each_other():
    circuit = stepped(2, QDrift(seed=3), Parameter("t"))
    for time in 0.0, 0.9, 1.4, 0.9:
        wanted = stepped(2, QDrift(seed=3), time).decompose()
        assert_same_state(compiled(sweep.bound(circuit, np.array([time]))), wanted)


def with_angle(formula):
    circuit = stepped(2, formula)
    circuit.rx(Parameter("x"), 1)
    return circuit


def undone(formula):
    circuit = stepped(2, formula)
    circuit.append(circuit.data[0].operation, range(3))
    circuit.append(AnnotatedOperation(circuit.data[-1].operation, InverseModifier()), range(3))
    return circuit


@pytest.mark.parametrize(
    ("make", "points"),
    [
        (partial(stepped, 2), [[]]),
        (undone, [[]]),
        (with_angle, [[0.0], [0.0]]),
        (partial(stepped, 2, time=Parameter("t")), [[0.9], [0.9]]),
    ],
    ids=["plain", "undone", "shape", "time"],
)
def test_the_copies_that_sweeps_and_primitives_make_have_the_same_draw(make, points):
    observable = SparsePauliOp(["ZII", "IZI", "IIZ", "XXI"], [1, 0.7, 0.4, 0.2])
    wanted = Statevector(stepped(2, QDrift(seed=3)).decompose()).expectation_value(observable).real
    circuit, estimator = make(QDrift(seed=3)), Estimator(max_bond=8)
    for _ in range(2):
        (result,) = estimator.run([(circuit, observable, points)]).result()
        np.testing.assert_allclose(result.data.evs, wanted, atol=1e-12)
