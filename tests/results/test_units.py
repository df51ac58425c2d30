"""Errors scale with an observable's weights, also where their squares are out of a float's range."""

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparseObservable, SparsePauliOp

import bondchain
from bondchain.frontend.operators import observable_texts
from bondchain.primitives import Estimator
from bondchain.results.mixture import average

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "error::RuntimeWarning")

QUBITS = 20
WEIGHTS = pytest.mark.parametrize("weight", [1e-155, 1e-200, 1e-305, 1e99])
SUMS = [[(1, "Z3")], [(1, "Z3 Z4"), (2, "X4"), (0.5, "Y2 X7")], [(1, "n3 n4 n5")]]
SUMS.append([(1, " ".join(f"n{qubit}" for qubit in range(QUBITS)))])  # Too long to be written out.


def stirred(is_dynamic: bool) -> QuantumCircuit:
    circuit = QuantumCircuit(QUBITS, 1)
    for step in range(4):
        for qubit in range(QUBITS):
            circuit.rx(0.2 + qubit % 10 / 10, qubit)
        for qubit in *range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2):
            circuit.rzz(0.3, qubit, qubit + 1)
        if is_dynamic and step == 1:
            circuit.measure(3, 0)
        circuit.barrier()
    return circuit


def run(is_dynamic: bool, weight: float, max_bond: object = 8, **settings) -> bondchain.Result:
    texts = [" + ".join(f"{weight * share} {string}" for share, string in terms) for terms in SUMS]
    settings |= {"shots": 21, "seed": 1} if is_dynamic else {}
    return bondchain.run(stirred(is_dynamic), max_bond, texts, progress=False, **settings)


@WEIGHTS
def test_standard_errors_scale_with_the_weights(weight):
    plain, scaled = (run(True, each, at_barriers=True, correlations="ZZ") for each in (1, weight))
    assert plain.errors.all()
    np.testing.assert_allclose(scaled.errors / weight, plain.errors)
    np.testing.assert_allclose(scaled.series.errors / weight, plain.series.errors, atol=1e-12)
    assert scaled.plain_correlation_standard_errors == plain.plain_correlation_standard_errors


@WEIGHTS
@pytest.mark.parametrize("release", ["0.2", "0.3"])
def test_standard_errors_of_old_shots_scale_too_unless_they_may_have_underflowed(weight, release):
    marks = {"counts_joint_flips": release == "0.3", "counts_whole_jump": False}
    old = [replace(run(True, each), **marks) for each in (1, weight)]
    plain, scaled = (average([each, each]).errors for each in old)
    if release == "0.2" and weight < 1e-150:
        assert np.all(plain < scaled / weight) and np.all(scaled / weight < 4 * plain)
    else:
        np.testing.assert_allclose(scaled / weight, plain)


@WEIGHTS
@pytest.mark.parametrize("caps", [[1, 2], [2, 4]])
def test_estimates_and_bars_scale_with_the_weight(weight, caps):
    """They are rounded up to two digits, where the last bit may decide."""
    plain, scaled = (run(False, each, caps, at_barriers=True).series for each in (1, weight))
    np.testing.assert_allclose(scaled.estimated_errors / weight, plain.estimated_errors, rtol=0.11)
    np.testing.assert_allclose(scaled.errors / weight, plain.errors, rtol=0.11)


@WEIGHTS
@pytest.mark.parametrize("is_dynamic", [False, True])
def test_the_errors_of_an_estimator_scale_with_the_weight(weight, is_dynamic):
    operator = SparsePauliOp.from_sparse_list([("ZZ", [3, 4], 1), ("X", [4], 2)], QUBITS)
    estimator = Estimator(8, seed=1) if is_dynamic else Estimator([2, 4])
    pub = stirred(is_dynamic), [operator, weight * operator], None, 0.25 * is_dynamic
    data = estimator.run([pub]).result()[0].data
    plain, scaled = data.stds if is_dynamic else data.error_estimates
    assert plain > 0 and scaled / weight == pytest.approx(plain, rel=0.11)


@pytest.mark.parametrize(("constant", "most"), [("1", 1e-200), ("0.1 + 0.2", 1e-16)])
def test_a_tiny_weight_beside_a_constant_has_an_error_too(constant, most):
    """The sum of 0.1 and 0.2 lies half way between two floats, so the tiny term decides its rounding."""
    circuit = QuantumCircuit(1, 1)
    circuit.h(0), circuit.measure(0, 0), circuit.x(0)
    result = bondchain.run(circuit, 2, f"{constant} + 1e-200 Z0", shots=20, seed=1, progress=False)
    assert 1e-201 < result.errors[0] < most


@pytest.mark.parametrize("constant", [0, 1e-100])
@pytest.mark.parametrize("kind", [SparsePauliOp, SparseObservable])
def test_a_qiskit_operator_keeps_its_tiny_weights(kind, constant):
    operator = kind.from_list([("Z", 1e-200), ("I", constant), ("Z", 2e-200)])
    (text,) = observable_texts(operator, 1)
    assert f"{1e-200 + 2e-200} Z0" in text and (f"{constant} I" in text) == bool(constant)


@pytest.mark.parametrize(("letters", "string"), [("IZ", "Z0"), ("II", "I")])
def test_also_if_they_are_all_that_is_left_of_it(letters, string):
    operator = SparsePauliOp.from_list([("XI", 1), (letters, 1e-200), ("XI", -1)])
    assert observable_texts(operator, 2) == (f"1e-200 {string}",)
