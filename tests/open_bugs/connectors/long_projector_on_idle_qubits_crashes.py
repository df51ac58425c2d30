"""Promised: a product of ladder operators or projectors may have any length (docs/readings.md).

The scene: shots of a dynamic circuit that uses two qubits of twenty ask for the chance that all are 0. That
ends in a ValueError. The control uses three qubits.

The cause: `without_idle_sites` drops the factors on idle sites from a whole product. What is left may lie on
one pair of sites, where `LocalReader` knows only Pauli letters.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import SparseObservable

from tests.open_bugs.scenes import CONTROL, conclude, differs, run, short, verdict

USED = 3 if CONTROL else 2

circuit = QuantumCircuit(20)
circuit.h(0), circuit.reset(0), circuit.h(range(USED)), circuit.cz(range(USED - 1), range(1, USED))
try:
    values = run(circuit, 4, SparseObservable("0" * 20), shots=8).values
except ValueError as error:
    verdict(True, short(error))
conclude([differs("the chance", values, [0.5**USED])], "the projector is read")
