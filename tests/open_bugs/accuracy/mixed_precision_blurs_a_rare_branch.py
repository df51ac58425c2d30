"""P29, P27b: a shortcut stays hidden by truncation.

One branch of a cat state has the chance 2e-8 and never entangles. The other is stirred and truncated. A value
that is conditioned on the rare branch should be about as good as in double precision, which the control uses.

Found in the project's own records.
"""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import random_unitary
from scipy.linalg import expm

from tests.open_bugs.scenes import CONTROL, gap, run, verdict

QUBITS, CHANCE = 40, 2e-8
turns = [random_unitary(2, seed=q) for q in range(QUBITS)]  # Each qubit's basis, which hides the symmetry.
circuit = QuantumCircuit(QUBITS)
circuit.ry(2 * np.arccos(np.sqrt(CHANCE)), 0)
circuit.cx(range(QUBITS - 1), range(1, QUBITS))
circuit.cx(range(0, QUBITS, 2), range(1, QUBITS, 2))
for q in range(1, QUBITS):
    circuit.unitary(turns[q], q)
draw = np.random.default_rng(1)
for layer in range(50):
    for q in range(1 + layer % 2, QUBITS - 1, 2):
        stir, energy = np.eye(4, dtype=complex), draw.normal(size=(2, 2))
        stir[1:3, 1:3] = expm(0.1j * (energy + energy.T))  # It leaves |00> alone.
        basis = np.kron(turns[q + 1].data, turns[q].data)
        circuit.unitary(basis @ stir @ basis.conj().T, [q, q + 1])
exact = [abs(turn.data[:, 0]) ** 2 @ [1, -1] for turn in turns[1:]]


def error_in(precision):
    names = ["Z0", *(f"Z{q} + Z0 Z{q}" for q in range(1, QUBITS))]
    first, *others = run(circuit, 128, names, precision=precision, keep_order=True, cutoff=1e-11).values
    return gap(np.array(others) / (1 + first), exact)


double, found = error_in("double"), error_in("double" if CONTROL else "mixed")
assert double < 1e-5, "the rare branch was truncated"
verdict(found > 100 * double, f"in the rare branch <Z> is off by {found:.1g}, and by {double:.1g} in double")
