"""A circuit with `QDrift` is drawn as `decompose` would draw it, and each time alike."""

from functools import partial

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, InverseModifier, Parameter, PowerModifier
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp, Statevector
from qiskit.synthesis import LieTrotter, QDrift

from bondchain.circuit.readers import sweep
from bondchain.errors import BadInput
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


def of_gates(*operations):
    circuit = QuantumCircuit(max(each.num_qubits for each in operations))
    for each in operations:
        circuit.append(each, range(each.num_qubits))
    return circuit


def inverse(operation):
    return AnnotatedOperation(operation, InverseModifier())


def in_a_loop(operation):
    circuit = QuantumCircuit(3)
    with circuit.for_loop(range(3)):
        circuit.append(operation, range(3))
    return circuit


def in_a_block(operation):
    return of_gates(operation).to_gate()


ECHOES = {
    "steps": lambda gate: of_gates(*[gate] * 3, *[inverse(gate)] * 3),
    "inverse first": lambda gate: of_gates(inverse(gate), gate),
    "blocks": lambda gate: of_gates(gate, inverse(in_a_block(in_a_block(gate)))),
    "loops": lambda gate: in_a_loop(gate).compose(in_a_loop(inverse(gate))),
    "power": lambda gate: of_gates(gate, gate, AnnotatedOperation(gate, PowerModifier(-2))),
    "of a power": lambda gate: of_gates(gate, gate, inverse(AnnotatedOperation(gate, PowerModifier(2)))),
    "root": lambda gate: of_gates(gate, *[AnnotatedOperation(gate, PowerModifier(-0.5))] * 2),
    "control": lambda gate: of_gates(
        AnnotatedOperation(gate, ControlModifier(1, 0)),
        AnnotatedOperation(in_a_block(gate), [ControlModifier(1, 0), InverseModifier()]),
    ),
}


@pytest.mark.parametrize("echo", ECHOES)
def test_an_annotated_inverse_is_refused_and_the_way_out_undoes_the_draw(echo):
    circuit = evolved(QDrift(reps=2, seed=3))
    with pytest.raises(BadInput, match=r"(?s)inverse.*decompose"):
        compiled(ECHOES[echo](circuit.data[0].operation))
    state = state_of(compiled(ECHOES[echo](circuit.decompose().to_gate())))
    np.testing.assert_allclose(state, np.eye(len(state))[0], atol=1e-10)


@pytest.mark.parametrize("time", [0.9, Parameter("t")], ids=["fixed", "swept"])
def test_a_primitive_refuses_it_too(time):
    gate = PauliEvolutionGate(HAMILTONIAN, time, synthesis=QDrift(seed=3))
    circuit = of_gates(gate, inverse(gate))
    with pytest.raises(BadInput, match="inverse"):
        Estimator(max_bond=8).run([(circuit, "ZII", [[0.9] * circuit.num_parameters] * 2)]).result()


def test_other_gates_of_a_random_circuit_may_be_inverted():
    circuit, other = evolved(QDrift(seed=3)), evolved(LieTrotter()).to_gate()
    circuit.compose(of_gates(other, inverse(other)), inplace=True)
    circuit.append(circuit.data[0])
    assert_same_state(compiled(circuit), evolved(QDrift(seed=3), 2).decompose())


@pytest.mark.parametrize("wrap", [lambda gate: gate, in_a_block], ids=["gate", "block"])
def test_each_place_under_a_control_has_its_own_draw(wrap):
    gate, circuit = wrap(evolved(QDrift(seed=3)).data[0].operation), QuantumCircuit(4)
    circuit.append(gate, range(3))
    controlled = AnnotatedOperation(gate, ControlModifier(1, 0))
    for _ in range(3):
        circuit.append(controlled, [3, 0, 1, 2])
    wanted = QuantumCircuit(4).compose(evolved(QDrift(seed=3), 4).decompose(), range(3))
    assert_same_state(compiled(circuit), wanted)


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


@pytest.mark.parametrize(
    ("make", "points"),
    [
        (partial(stepped, 2), [[]]),
        (with_angle, [[0.0], [0.0]]),
        (partial(stepped, 2, time=Parameter("t")), [[0.9], [0.9]]),
    ],
    ids=["plain", "shape", "time"],
)
def test_the_copies_that_sweeps_and_primitives_make_have_the_same_draw(make, points):
    observable = SparsePauliOp(["ZII", "IZI", "IIZ", "XXI"], [1, 0.7, 0.4, 0.2])
    wanted = Statevector(stepped(2, QDrift(seed=3)).decompose()).expectation_value(observable).real
    circuit, estimator = make(QDrift(seed=3)), Estimator(max_bond=8)
    for _ in range(2):
        (result,) = estimator.run([(circuit, observable, points)]).result()
        np.testing.assert_allclose(result.data.evs, wanted, atol=1e-12)
