"""P29, P29a: a bar holds the exact value, and an error that both caps share meets no tolerance.

The cutoff takes a little from a quench on 12 qubits. A cascade of CRY(2.85) then hands the last of them on
over 100 sites, with the chance 0.98 at each. mps/travel.py gives such a gate the speed 0.81, though it goes
a whole site. results/light_cones.py counts a loss e times less for each bond beyond that, so e^-19 for 0.12.
The control has CRY(pi), whose speed is 1.

Found by a model, in an independent test of the fixes to error bars.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

from tests.open_bugs.scenes import CONTROL, run, verdict

HEAD, TAIL, TOLERANCE = 12, 100, 1e-5
ANGLE = np.pi if CONTROL else 2.85

quench = QuantumCircuit(HEAD)
for _ in range(20):
    quench.rx(0.3, range(HEAD))
    for q in (*range(0, HEAD - 1, 2), *range(1, HEAD - 1, 2)):
        quench.rzz(0.3, q, q + 1)
circuit = QuantumCircuit(HEAD + TAIL).compose(quench, range(HEAD))
for q in range(HEAD, HEAD + TAIL):
    circuit.cry(ANGLE, q - 1, q)
exact = 1 - 2 * Statevector(quench).probabilities([HEAD - 1])[1] * np.sin(ANGLE / 2) ** (2 * TAIL)

result = run(circuit, 256, f"Z{HEAD + TAIL - 1}", tolerance=TOLERANCE, cutoff=1e-6)
error, bar = abs(result.values[0] - exact), result.errors[0]
met = f"the tolerance of {TOLERANCE} is {'met' if result.tolerance_met else 'missed'}"
verdict(error > bar, f"the value is off by {error:.1e}, its bar is {bar:.1e}, and {met}")
