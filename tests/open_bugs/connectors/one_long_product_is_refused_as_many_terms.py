"""Promised: a term with `n` or a ladder operator is a product in the order written. No document limits its
length.

The chance that 24 neighbours are all occupied is one term, "n0 n1 ... n23". It is read from a product state
of 30 qubits, where it has a closed form. The control run has 6 factors.

Found by a model, in trying public bug reports against other simulators.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit

import bondchain
from tests.open_bugs.scenes import CONTROL, compare, conclude

FACTORS = 6 if CONTROL else 24
angles = np.linspace(2.7, 3.0, 30)
circuit = QuantumCircuit(len(angles))
for qubit, angle in enumerate(angles):
    circuit.ry(angle, qubit)
term = " ".join(f"n{qubit}" for qubit in range(FACTORS))
expected = np.prod(np.sin(angles[:FACTORS] / 2) ** 2, keepdims=True)


def read():
    return bondchain.run(circuit, 4, [term], progress=False).values


conclude([compare(f"one product of {FACTORS} factors", read, expected)], "the product has its value")
