"""Expressions of parameters have the values that Qiskit gives them."""

import math
import operator
from random import Random

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import Pauli

from bondchain.circuit.readers.gates.binding import with_values
from bondchain.circuit.readers.gates.formulas import worked_out
from tests.circuit.programs import assert_same_state, compiled
from tests.circuit.readers.gates.test_definitions import after_generic_start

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
    "angle", [X.sin() + Y**2, (X - 1).log().abs() + Y], ids=["real", "complex on its way"]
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
        lambda angle: gates.PauliProductRotationGate(Pauli("XY"), angle),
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
