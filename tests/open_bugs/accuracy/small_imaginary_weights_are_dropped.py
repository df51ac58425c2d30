"""P99: the weights of a SparsePauliOp may be complex, and nothing of an observable is dropped in silence.

(1 + 2j) X is read in the state |+>, in units of 1e-13, as with energies in SI units.
The control has units of 1.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

from tests.open_bugs.scenes import CONTROL, run, verdict

unit = 1 if CONTROL else 1e-13
circuit, operator = QuantumCircuit(2), SparsePauliOp(["IX"], [(1 + 2j) * unit])
circuit.h(0)
value, exact = complex(run(circuit, 4, operator).values[0]), Statevector(circuit).expectation_value(operator)
verdict(not abs(value - exact) < 1e-9 * abs(exact), f"the value is {value:.3g} for a true {exact:.3g}")
