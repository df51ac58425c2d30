"""Promised: a plan's `cap_binds_at_layer` is null only if nothing but the cutoff ever cuts
(docs/planning.md).

After 2,000 layers that entangle nothing, 12 qubits make six nested pairs, which need a bond of 64, and undo
them. The plan runs this whole circuit at its own cap of 16, and so has seen the cuts.
The control leaves out the first 2,000 layers.

Found by a model, in an independent test of the numerics.
"""

from qiskit import QuantumCircuit

import bondchain
from tests.open_bugs.scenes import CONTROL, no_scene, run, verdict

circuit, pairs = QuantumCircuit(12), QuantumCircuit(12)
for first in (0, 1) * (0 if CONTROL else 1000):
    circuit.cx(range(first, 11, 2), range(first + 1, 12, 2))
for pair in range(6):
    pairs.ry(1, 5)
    pairs.cx(5, 6)
    for qubit in range(5, pair, -1):
        pairs.swap([qubit, 11 - qubit], [qubit - 1, 12 - qubit])
circuit = circuit.compose(pairs)
circuit.rz(0.3, range(12))
circuit.cz([4, 6], [5, 7])
circuit.cz([4, 6], [5, 7])
circuit = circuit.compose(pairs.inverse())
plan, result = bondchain.plan(circuit, 16, "Z0"), run(circuit, 16, "Z0")
if result.truncation_error < 0.01:
    no_scene("the cap did not cut")
verdict(
    plan.cap_binds_at_layer is None,
    f"cap_binds_at_layer is {plan.cap_binds_at_layer}, from {plan.basis}; "
    f"the run discards {result.truncation_error:.2f}",
)
