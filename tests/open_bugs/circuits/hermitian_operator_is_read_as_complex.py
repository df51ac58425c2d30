"""Promised: only an observable that is not Hermitian has two keys and complex values (readings.md).

The scene: a weak field with a large constant is turned into another basis, by products of `SparsePauliOp`.
The result has `Re energy` and `Im energy` but no `energy`, and all its values are complex. So it is for the
square of a turned Pauli string. The control has no constant. Commit 7a6028b3 read all of these as real.

The cause: frontend/operators.py scales its threshold for rounding by the largest weight but the constant.
Yet a product spreads the constant's rounding over all terms.

Found by a model, in an independent test of the fixes to circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, random_unitary

from tests.open_bugs.scenes import CONTROL, judge, run_small


def scene():
    turn = SparsePauliOp.from_operator(random_unitary(4, seed=1))
    energy = turn.adjoint() @ SparsePauliOp(["II", "IZ"], [0 if CONTROL else 100, 1e-4]) @ turn
    keys = list(run_small(QuantumCircuit(2), {"energy": energy}).observables)
    return "" if keys == ["energy"] else f"the result has the keys {keys}"


judge(scene, "the operator is read as Hermitian")
