"""Promised: the result names the circuit's charges, and a warning says where a symmetry was lost.

A transverse Ising model on a 4 x 4 grid starts from |0...0>. Every step has RX on every qubit, so it never
conserves a count. No warning may say that a U(1) symmetry was lost and made the run slower.
The control is the same model on a chain.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, run, verdict

COUNT, WIDTH = 16, 4
edges = [(i, i + 1) for i in range(COUNT) if (i + 1) % WIDTH] + [(i, i + WIDTH) for i in range(COUNT - WIDTH)]
if CONTROL:
    edges = [(i, i + 1) for first in (0, 1) for i in range(first, COUNT - 1, 2)]
circuit = QuantumCircuit(COUNT)
for _ in range(12):
    for edge in edges:
        circuit.rzz(0.6, *edge)
    circuit.rx(0.4, range(COUNT))
result = run(circuit, 32, "Z0")
false = [warning for warning in result.warnings if "U(1)" in warning]
verdict(
    false, false[0] if false else f"no warning names a U(1) symmetry, at bond {result.bond_dimensions.max()}"
)
