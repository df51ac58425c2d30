"""docs/python.md: the Estimator raises the cap until its precision is met. Commit 7a6028b3 met this one.

Twelve rotations about Pauli strings on 6 qubits give an energy that is exact to 1e-13. But mps/allowances.py
charges any program with such strings the whole allowance of 2e-9, and not what its windows are off by. So no
bar is below 4e-9 times the sum of the coefficients, whatever the settings. The control's strings have two
letters.

Found by a model, in an independent test of the fixes to error bars.
"""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp, Statevector

from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, verdict

QUBITS, LETTERS = 6, 2 if CONTROL else 6
draw = np.random.default_rng(1)
strings = ["".join(draw.choice(list("IZZXY"), QUBITS)) for _ in range(60)]
energy = SparsePauliOp(strings, 4 * draw.normal(size=len(strings)))
circuit = QuantumCircuit(QUBITS)
circuit.x(range(QUBITS // 2))
for step in range(12):
    string = SparsePauliOp("".join(draw.choice(list("XYZ"), LETTERS)))
    first = step % (QUBITS - LETTERS + 1)
    circuit.append(PauliEvolutionGate(string, draw.uniform()), range(first, first + LETTERS))

(result,) = Estimator(256, cutoff=1e-24).run([(circuit, energy)], precision=1e-6).result()
error = abs(result.data.evs - Statevector(circuit.decompose()).expectation_value(energy))
assert error < 1e-11, "the circuit was truncated"
is_met = bool(result.metadata["tolerance_met"])
met = f"the precision of 1e-6 is {'met' if is_met else 'missed'}"
verdict(not is_met, f"the error is {error:.0e}, the bar {float(result.data.stds):.1e}, and {met}")
