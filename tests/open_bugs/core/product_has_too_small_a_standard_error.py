"""Promised: a standard error also allows for events that are so rare that no shot has had one.

The scene: each of ten qubits flips with a chance of 0.3%, and 40 shots read `n0 n1 ... n9`. Whenever none has
had a flip, the mean is off by 19 standard errors. The control reads the product of Z, which flips as often.

The cause: the product is written out as 1,024 Pauli strings, and results/mixture.py adds their allowances in
squares, as if they were independent. But one flip changes half of them at once.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import Kraus

from tests.open_bugs.scenes import CONTROL, run, verdict

COUNT, CHANCE, SEEDS = 10, 0.003, range(20)

circuit = QuantumCircuit(COUNT)
circuit.x(range(COUNT))
for qubit in range(COUNT):
    circuit.append(Kraus([np.sqrt(1 - CHANCE) * np.eye(2), np.sqrt(CHANCE) * np.eye(2)[::-1]]), [qubit])
letter, factor = ("Z", 2 * CHANCE - 1) if CONTROL else ("n", 1 - CHANCE)
product = " ".join(f"{letter}{qubit}" for qubit in range(COUNT))
results = [run(circuit, 4, product, shots=40, seed=seed) for seed in SEEDS]
misses = np.array([abs(each.values[0] - factor**COUNT) / each.errors[0] for each in results])
verdict(misses.max() > 5, f"{sum(misses > 5)} of 20 are over 5 errors off, at most {misses.max():.1f}")
