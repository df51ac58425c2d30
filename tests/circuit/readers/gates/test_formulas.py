"""Expressions of parameters have the values that Qiskit gives them."""

import math
import operator
from random import Random

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, Gate, InverseModifier, Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import Pauli

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import sweep
from bondchain.circuit.readers.gates.binding import with_values
from bondchain.circuit.readers.gates.formulas import worked_out
from bondchain.circuit.refusals import Refusal
from bondchain.errors import BadInput
from tests.circuit.programs import QASM3, assert_same_state, compiled
from tests.circuit.readers.gates.test_definitions import after_generic_start
from tests.versions.marks import needs_new_qiskit, with_new_qiskit

X, Y = Parameter("x"), Parameter("y")
FUNCTIONS = ["sin", "cos", "tan", "exp", "log", "arcsin", "arccos", "arctan", "abs", "sign", "conjugate"]
OPERATORS = [operator.add, operator.sub, operator.mul, operator.truediv, operator.pow]


def expression(rng, depth):
    if depth == 0:
        return rng.choice([X, Y])
    if rng.random() < 0.3:
        return getattr(expression(rng, depth - 1), rng.choice(FUNCTIONS))()
    other = rng.choice([2, -3, 0.7, expression(rng, rng.randrange(depth))])
    return rng.choice(OPERATORS)(*rng.sample([expression(rng, depth - 1), other], 2))


@needs_new_qiskit("gives a false account of some formulas, which are refused")
def test_an_expression_has_qiskits_value_whether_it_is_bound_at_once_or_in_turn():
    compared = 0
    for seed in range(1000):
        rng = Random(seed)
        values = {X: rng.uniform(-1, 1), Y: rng.uniform(0, 2)}
        try:
            angle = expression(rng, 3)
            wanted = float(angle.bind(values, allow_unknown_parameters=True))
        except (ZeroDivisionError, TypeError, RuntimeError):
            continue
        for found in worked_out(angle, values), worked_out(worked_out(angle, {X: values[X]}), values):
            if isinstance(found, float) and math.isfinite(wanted):
                assert found == pytest.approx(wanted, rel=1e-9, abs=1e-12), angle
                compared += 1
    assert compared > 800


def block(angle):
    """Its definition has a parameter by itself, which the block has only inside a function."""
    gate, gate.definition = Gate("block", 1, [angle]), QuantumCircuit(1, global_phase=Y.cos())
    gate.definition.ry(X, 0)
    gate.definition.rx(angle, 0)
    return gate


@pytest.mark.parametrize(
    "angle",
    [X.sin() + Y**2, with_new_qiskit((X - 1).log().abs() + Y, reason="gives a false account of it")],
    ids=["real", "complex on its way"],
)
@pytest.mark.parametrize(
    "make",
    [
        gates.RXGate,
        block,
        lambda angle: gates.CUGate(angle, X, 0.3, 2 * angle),
        lambda angle: gates.CUGate(angle, X, 0.3, 2 * angle, ctrl_state=0),
        lambda angle: gates.CRYGate(angle, ctrl_state=0),
        lambda angle: gates.MCPhaseGate(angle, 3),
        lambda angle: gates.RYGate(angle).control(2, annotated=False),
        lambda angle: gates.RYGate(angle).control(2, annotated=True),
        lambda angle: gates.PauliEvolutionGate(Pauli("XYZ"), angle),
        with_new_qiskit(
            lambda angle: gates.PauliProductRotationGate(Pauli("XY"), angle),
            reason="has no PauliProductRotationGate",
        ),
    ],
)
@pytest.mark.filterwarnings("ignore::scipy.sparse.SparseEfficiencyWarning")
def test_each_kind_of_gate_gets_the_value(make, angle):
    circuit, _ = after_generic_start(make(angle))
    circuit.global_phase = X.exp()
    for point in np.array([[0.3, 0.8], [0.6, -0.2]]):
        wanted, _ = after_generic_start(make(angle))
        wanted.global_phase = X.exp()
        assert_same_state(compiled(with_values(circuit, point)), wanted.assign_parameters(point))


@pytest.mark.parametrize(
    ("angle", "point", "wanted"),
    [
        (X * Y, [1e-17, 1e17], 1),
        (X * 1e17 + Y, [1e-17, 0], 1),
        (X / Y, [1e-17, 2e-17], 0.5),
        (X.sin() * Y, [1e-17, 1e17], 1),
        ((X * Y * 1e18).cos(), [1e-9, 1e-9], math.cos(1)),
        (0.5 * Y / (X / Y), [1e18, 1e9], 0.5),
    ],
)
def test_a_tiny_value_is_not_taken_for_zero(angle, point, wanted):
    circuit = QuantumCircuit(2)
    circuit.rx(angle, 0)
    assert with_values(circuit, point).data[0].params == pytest.approx([wanted])
    assert sweep.read_sweep(circuit, np.array([point] * 2), CompileOptions())[1] == pytest.approx(wanted)


@needs_new_qiskit("counts a loop's variable as a parameter")
def test_a_tiny_value_beside_a_loops_variable_is_refused_if_qiskit_would_lose_it():
    circuit = QuantumCircuit(2)
    with circuit.for_loop(range(1, 3)) as step:
        circuit.rx(X * step * Y, 0)
    plain = QuantumCircuit(2)
    plain.rx(3, 0)
    assert_same_state(compiled(sweep.bound(circuit, np.array([1e-9, 1e9]))), plain)
    with pytest.raises(Refusal, match="Qiskit loses a part"):
        sweep.bound(circuit, np.array([1e-17, 1e17]))


@pytest.mark.parametrize(
    ("angle", "point"),
    [
        ("x * y / 1e-34", [1e-25, 1e-9]),
        ("x * 1e-34 / y", [1e10, 1e-24]),
        ("x * 1e-9 * 1e-9 * y", [1e9, 1e9]),
        ("x / 1e20 * y", [1e10, 1e10]),
        ("(x + 1e-17) * y", [0, 1e17]),
    ],
)
def test_a_tiny_constant_in_a_file_is_not_lost_in_silence(angle, point):
    circuit = sweep.load(f"{QASM3}input float x; input float y; rx({angle}) q[0];".encode())
    assert sweep.bound(circuit, np.array(point, float)).data[0].params == pytest.approx([1])


@pytest.mark.parametrize("is_inverted", [False, True])
def test_a_loop_whose_angle_divides_by_zero_is_refused(is_inverted):
    circuit = QuantumCircuit(1)
    with circuit.for_loop(range(3)) as index:
        circuit.rx(1 / index, 0)
    if is_inverted:
        block = Gate("block", 1, [])
        block.definition, circuit = circuit, QuantumCircuit(1)
        circuit.append(AnnotatedOperation(block, InverseModifier()), [0])
    with pytest.raises(BadInput, match="cannot bind"):
        compiled(circuit)
