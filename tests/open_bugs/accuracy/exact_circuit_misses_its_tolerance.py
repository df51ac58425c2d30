"""docs/accuracy.md: a tolerance raises the cap until the bars meet it. Commit 7a6028b3 met this one.

An ansatz on 10 qubits is exact to 1e-15, with default settings. But mps/kernel/gate.c `unseen_weight` charges
an amplitude of 2e-8 for each gate that drops true zeros, and those add up to more than the tolerance at any
cap. The control lowers the cutoff, which takes a finer route.

Found by a model, in an independent test of the fixes to error bars.
"""

import numpy as np
from qiskit.circuit.library import efficient_su2
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.scenes import CONTROL, run, verdict

ansatz = efficient_su2(10, reps=3, entanglement="full")
circuit = ansatz.assign_parameters(np.random.default_rng(0).uniform(0, 6, ansatz.num_parameters))
result = run(circuit, 256, "Z5", tolerance=1e-6, **({"cutoff": 1e-24} if CONTROL else {}))
error = abs(result.values[0] - Statevector(circuit).expectation_value(Pauli("Z"), [5]))
assert error < 1e-12, "the circuit was truncated"
met = f"the tolerance of 1e-6 is {'met' if result.tolerance_met else 'missed'}"
verdict(not result.tolerance_met, f"the error is {error:.0e}, the bar {result.errors[0]:.1e}, and {met}")
