"""Promised: in a `SparseObservable`, only projectors along X or Y count towards the limit on terms.

The scene: the `Estimator` is asked for the chances of 40 bit strings of 12 qubits, each of which is one term.
It is refused as too long a request. The control asks for the same as ladder operators, which is answered.

The cause: `_terms_of` in frontend/operators.py looks at one observable at a time. It writes each out as 4,096
Pauli strings, since that one fits, although all of them together do not.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import SparseObservable, Statevector

from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, differs, judge, run_small

QUBITS, COUNT = 12, 40


def as_ladders(bits):
    return " ".join(f"n{at}" if bit == "1" else f"S+{at} S-{at}" for at, bit in enumerate(bits[::-1]))


def scene():
    circuit = QuantumCircuit(QUBITS)
    circuit.ry(0.8, range(QUBITS))
    strings = [f"{number:0{QUBITS}b}" for number in range(COUNT)]
    if CONTROL:
        found = run_small(circuit, list(map(as_ladders, strings))).values
    else:
        found = Estimator(8).run([(circuit, list(map(SparseObservable, strings)))]).result()[0].data.evs
    return differs("the chances", found, Statevector(circuit).probabilities()[:COUNT])


judge(scene, "the chances are right")
