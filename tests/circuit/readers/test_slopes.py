"""A gradient reads the circuit that a run reads. These also run on the oldest Qiskit."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import (
    AnnotatedOperation,
    ControlModifier,
    Gate,
    InverseModifier,
    Parameter,
    PowerModifier,
    library,
)
from qiskit.quantum_info import SparsePauliOp, random_pauli, random_unitary

import bondchain
from tests.versions.marks import with_new_qiskit

X, Y = Parameter("x"), Parameter("y")
WITH_ANGLES = [gate for name, gate in library.get_standard_gate_name_mapping().items() if name != "delay"]
WITH_ANGLES = [gate for gate in WITH_ANGLES if gate.params]
FORMULAS = {
    "power": lambda x, y, f: (1 - x) ** 2 * y,
    "cube": lambda x, y, f: (2 * x) ** 3 - y,
    "root": lambda x, y, f: (3 * x + y) ** 0.5,
    "exponent": lambda x, y, f: 2 ** (3 * x) + y**x,
    "quotient": lambda x, y, f: 1 / (2 + x) - x / y,
    "waves": lambda x, y, f: f.sin(x) ** 2 + f.cos(x * y) - f.tan(y / 2),
    "arcs": lambda x, y, f: f.arcsin(x / 2) * f.arccos(y / 3) + f.arctan(x - y),
    "logs": lambda x, y, f: f.exp(-x) * f.log(2 * y),
    "size": lambda x, y, f: f.abs(x - y) * y,
}


class Methods:
    def __getattr__(self, name):
        return lambda expression: getattr(expression, name)()


def by_differences(value_at, point, step=1e-3):
    weights = [(1, 8), (-1, -8), (2, -1), (-2, 1)]
    moves = step * np.eye(len(point))
    return [sum(w * value_at(point + k * move) for k, w in weights) / (12 * step) for move in moves]


def slopes_of_angle(angle, point):
    (circuit := QuantumCircuit(1)).ry(angle, 0)
    return bondchain.gradient(circuit, 2, "Z0", parameters=point, progress=False)[1]


@pytest.mark.parametrize("name", FORMULAS)
def test_a_formula_has_its_inner_derivatives(name):
    point, formula = np.array([0.2, 0.7]), FORMULAS[name]
    exact = by_differences(lambda at: np.cos(formula(*at, np)), point)
    assert slopes_of_angle(formula(X, Y, Methods()), point) == pytest.approx(exact, abs=1e-8)


@pytest.mark.parametrize(
    "unit", [with_new_qiskit(1e-9, reason="loses tiny numbers, and is refused"), 1e-3, 1e9]
)
def test_slopes_are_the_same_in_any_units(unit):
    slopes = slopes_of_angle((X * unit) * (Y * unit), np.array([0.5, 1.2]) / unit)
    assert slopes / unit == pytest.approx(-np.sin(0.6) * np.array([1.2, 0.5]), rel=1e-9)


def test_a_kink_that_the_formula_smooths_has_a_slope():
    for angle in X * abs(X), abs(X) ** 2, abs(X).cos() - 1:
        assert slopes_of_angle(angle + 0.4 + 2 * X, [0.0]) == pytest.approx([-2 * np.sin(0.4)])
    for angle in abs(X), (X + abs(X)) / 2, abs(X) ** 0.5:
        with pytest.raises(bondchain.BadInput):
            slopes_of_angle(angle + 0.4, [0.0])


@pytest.mark.parametrize("name", [with_new_qiskit(name, reason="is refused") for name in ("square", "waves")])
def test_a_real_formula_may_have_complex_steps(name):
    angle, value, slope = {
        "square": ((1j * X) ** 2, -0.09, -0.6),
        "waves": (((1j * X).exp() + (-1j * X).exp()) / 2, np.cos(0.3), -np.sin(0.3)),
    }[name]
    assert slopes_of_angle(angle, [0.3]) == pytest.approx([-np.sin(value) * slope])


def test_an_operators_weights_may_be_parameters():
    operator = 0.5 * SparsePauliOp(["Y"], np.array([Y], object))
    (circuit := QuantumCircuit(1)).append(library.PauliEvolutionGate(SparsePauliOp("Y"), X), [0])
    circuit.ry(2 * operator.coeffs[0], 0)
    _, slopes = bondchain.gradient(circuit, 2, "Z0", parameters=[0.1, 0.4], progress=False)
    assert slopes == pytest.approx(-np.sin(0.6) * np.array([2, 1]))


def drawn_gate(rng, depth=2):
    """With modifiers at each depth."""

    def angle():
        return [X, Y, 0.3 - 2 * X, X * Y][rng.integers(4)]

    if (kind := rng.integers(4 if depth else 3)) < 2:
        standard = WITH_ANGLES[rng.integers(len(WITH_ANGLES))]
        gate = standard.base_class(*(angle() for _ in standard.params))
    elif kind == 2:
        gate = library.PauliEvolutionGate(SparsePauliOp(["XY", "IZ", "YI", "II"], [0.5, -1, 0.3, 1]), angle())
    else:
        inner = drawn_gate(rng, depth - 1)
        block = QuantumCircuit(max(1, inner.num_qubits), global_phase=angle())
        block.append(library.UnitaryGate(random_unitary(2, rng)), [0])
        block.append(inner, range(inner.num_qubits))
        gate = Gate("block", block.num_qubits, list(block.parameters))
        gate.definition = block
    choices = [InverseModifier(), PowerModifier(int(rng.choice([-2, 0, 2])))]
    if gate.num_qubits < 4:
        count = int(rng.integers(1, 3))
        choices += [ControlModifier(count, int(rng.integers(2**count))), ControlModifier(1, 1)]
    return AnnotatedOperation(
        gate, [choices[at] for at in rng.permutation(len(choices))[: rng.integers(1, 4)]]
    )


def check_against_runs(gate, rng):
    circuit = QuantumCircuit(count := max(2, gate.num_qubits))
    for qubit in range(count):
        circuit.u(*rng.normal(size=3), qubit)
    circuit.rz(X - Y, 0)
    circuit.append(gate, rng.permutation(count)[: gate.num_qubits].tolist())
    observable = SparsePauliOp([random_pauli(count, seed=rng) for _ in range(6)], rng.normal(size=6))

    def by_run(point):
        return bondchain.run(
            circuit, 16, observable, parameters=[point], cutoff=0, progress=False
        ).values.item()

    point = rng.normal(size=2)
    value, slopes = bondchain.gradient(circuit, 16, observable, parameters=point, progress=False)
    assert value == pytest.approx(by_run(point), abs=1e-6)
    assert slopes == pytest.approx(by_differences(by_run, point), abs=2e-5)


@pytest.mark.parametrize("seed", range(24))
def test_gates_with_modifiers_have_the_value_and_the_slopes_of_runs(seed):
    check_against_runs(drawn_gate(rng := np.random.default_rng(seed), depth=1), rng)


@pytest.mark.parametrize("standard", WITH_ANGLES, ids=lambda gate: gate.name)
def test_every_standard_gate_under_controls_and_an_inverse(standard):
    gate = standard.base_class(*[X, 0.9, Y, 0.7][: len(standard.params)])
    modified = AnnotatedOperation(gate, [ControlModifier(2, 1), InverseModifier()])
    check_against_runs(modified, np.random.default_rng(0))


def test_a_trotter_step_is_undone_by_its_inverse():
    step = library.PauliEvolutionGate(SparsePauliOp(["ZZ", "XI", "IX"]), X)
    (echo := QuantumCircuit(2)).append(step, [0, 1])
    echo.append(AnnotatedOperation(step, InverseModifier()), [0, 1])
    value, slopes = bondchain.gradient(echo, 4, "Z1", parameters=[0.6], progress=False)
    assert (value, *slopes) == pytest.approx((1, 0), abs=1e-9)


def test_a_gradient_leaves_nothing_for_a_later_binding_to_overwrite():
    (circuit := QuantumCircuit(2)).h(0)
    circuit.append(library.GlobalPhaseGate(X).control(1, annotated=True), [0])
    for angle in 0.4, 1.3:
        value, slopes = bondchain.gradient(circuit, 4, "X0", parameters=[angle], progress=False)
        assert (value, *slopes) == pytest.approx((np.cos(angle), -np.sin(angle)))
        circuit.assign_parameters([angle])
