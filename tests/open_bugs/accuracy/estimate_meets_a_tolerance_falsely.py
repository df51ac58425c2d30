"""P29a: an error that both caps share does not meet a tolerance, such as a lost correlation.

Five Bell pairs fill a bond of 32, and a weak pair lies around them, on 12 qubits. A climb with
`trust="estimate"` stops at cap 32, which drops the weak pair as cap 16 does. Cap 64 is exact.
docs/accuracy.md admits that nested pairs fool an estimate, but P29a makes no exception for it.
The control trusts the bars.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.circuit_files import exact_value
from tests.open_bugs.scenes import CONTROL, run, verdict

TOLERANCE = 1e-3
circuit = QuantumCircuit(12)
circuit.ry(0.02, 0)
circuit.h(range(1, 6))
circuit.cx(range(5, -1, -1), range(6, 12))
trust = "bars" if CONTROL else "estimate"
result = run(circuit, None, "X0 X11", tolerance=TOLERANCE, trust=trust, keep_order=True)
value, exact = result.values[0], exact_value(circuit, "X0 X11")
verdict(
    result.tolerance_met and abs(value - exact) > 2.5 * TOLERANCE,
    f"X0 X11 is {value:.4f} for a true {exact:.4f} at cap {result.max_bond}, with the estimate "
    f"{result.estimated_errors[0]:.1e} and the bar {result.errors[0]:.1e}; "
    f"tolerance {TOLERANCE:g} met: {result.tolerance_met}",
)
