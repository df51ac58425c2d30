"""P29, P29a: a bar holds the exact value, and what the cutoff takes meets no tolerance.

Small steps stir the far end of a cat state, and the cutoff takes more from one branch than from the other.
No gate leads from there to qubit 0, so <Z0> stays 0. The guard of results/light_cones.py therefore counts
nothing. Only the estimate's term for a lost branch does, and that is a measurement with no margin. So the bar
is too small, and with trust="estimate" a tolerance is met falsely. The control has the default cutoff.

Found by a model, in an independent test of the fixes to error bars.
"""

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, run, verdict

TOLERANCE = 6e-9
circuit = QuantumCircuit(40)
circuit.h(0)
circuit.cx(range(36), range(1, 37))
for layer in range(40):
    for q in range(32 + layer % 2, 39, 2):
        circuit.rx(0.006, [q, q + 1])
        circuit.rz(0.004, [q, q + 1])
        circuit.rzz(0.008, q, q + 1)

cutoff = {} if CONTROL else {"cutoff": 1e-6}
result = run(circuit, 32, "Z0", tolerance=TOLERANCE, trust="estimate", **cutoff)
error, bar = abs(result.values[0]), result.errors[0]
met = f"the tolerance of {TOLERANCE} is {'met' if result.tolerance_met else 'missed'}"
is_wrong = error > bar or (result.tolerance_met and error > TOLERANCE)
verdict(is_wrong, f"the value is off by {error:.1e}, its bar is {bar:.1e}, and {met}")
