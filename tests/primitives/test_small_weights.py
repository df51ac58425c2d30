import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp

from bondchain.primitives import Estimator


def test_no_weight_is_too_small_for_the_estimator():
    circuit = QuantumCircuit(2)
    circuit.h(0)
    observables = [
        [SparsePauliOp(["IX", "ZI"], [2e-8, 5e-9]), SparseObservable.from_list([("IZ", 1), ("0+", 1e-9)])],
        [{"IX": 3e-20, Pauli("-ZI"): 1e-20}, "ZX"],
    ]
    values = Estimator(4).run([(circuit, observables)]).result()[0].data.evs
    assert values.ravel() == pytest.approx([2.5e-8, 1e-9, 2e-20, 1], rel=1e-5, abs=0)


def test_a_small_observable_must_be_hermitian_too():
    with pytest.raises(ValueError, match="Hermitian"):
        Estimator(4).run([(QuantumCircuit(1), SparsePauliOp(["Z", "X"], [1e-7, 1e-9j]))])
