"""P29, P29a: bars hold the exact value, and a tolerance that they meet is not missed twice over.

A qubit gets a field of 1.5e-10 in each of 12 steps between diagonal gates. The compiler clears it as
noise, within its allowance, but no bar counts that. The control has a field of 1.5e-9, which is kept.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.circuit_files import exact_value
from tests.open_bugs.scenes import CONTROL, run, verdict

TOLERANCE = 1e-11
circuit = QuantumCircuit(4)
for _ in range(12):
    circuit.rx(1.5e-9 if CONTROL else 1.5e-10, 1)
    circuit.cz([0, 2, 1], [1, 3, 2])
result, exact = run(circuit, 64, "Y1", tolerance=TOLERANCE, cutoff=0), exact_value(circuit, "Y1")
value, bar = result.values[0], result.errors[0]
error = abs(value - exact)
verdict(
    error > bar or (result.tolerance_met and error > 2 * TOLERANCE),
    f"Y1 is {value:.2e} ± {bar:.1e} for a true {exact:.2e}; tolerance {TOLERANCE:g} met: "
    f"{result.tolerance_met}",
)
