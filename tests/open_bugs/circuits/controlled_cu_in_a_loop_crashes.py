"""Promised: a program means what its circuit means to Qiskit (P27).

The scene: a loop holds `CUGate(...).control()`, with plain numbers. The run raises a ValueError. Commit
7a6028b3 was right. The control writes the loop out.

The cause: `_remade` in circuit/readers/gates/shared.py gives the controlled gate's four parameters to its
base, a `UGate` with three.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.circuit.library import CUGate
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.scenes import CONTROL, differs, judge, run, short


def scene():
    gate = CUGate(0.7, 0.2, 0.3, 0.4).control(1, annotated=False)
    plain = QuantumCircuit(3)
    plain.h([0, 1])
    looped = plain.copy()
    for _ in range(2):
        plain.append(gate, range(3))
    with looped.for_loop(range(2)):
        looped.append(gate, range(3))
    try:
        found = run(plain if CONTROL else looped, 8, "X0").values
    except ValueError as error:
        return short(error)
    return differs("<X0> is", found, [Statevector(plain).expectation_value(Pauli("IIX")).real])


judge(scene, "the gate does what it does in Qiskit")
