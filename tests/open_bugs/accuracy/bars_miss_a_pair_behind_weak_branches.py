"""P29: bars hold the exact value 95 times in 100, on any kind of circuit, or say "not converged".

A weak pair grows in five steps. After each, weak branches fill the bond between its qubits and are undone,
so both caps drop the pair. Gates then bring it onto the last of six qubits. Twenty such circuits, with
other angles, are held against state vectors. The control has caps that cut nothing.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit

from tests.open_bugs.circuit_files import exact_value
from tests.open_bugs.scenes import CONTROL, run, verdict


def hidden_pair(angle, scale):
    around, axis = QuantumCircuit(6), np.array([-1.6e-5 * scale, 3e-3, 3.3e-3, 3.6e-3])
    around.swap([1, 0, 3, 4], [2, 1, 4, 5])
    around.unitary(np.eye(4) - 2 * np.outer(axis, axis) / (axis @ axis), [1, 2])
    around.swap(1, 2)
    around.cx(2, 3)
    around.swap([1, 3], [2, 4])
    around.cx(2, 3)
    around.rzz(0.3, 1, 2)
    circuit = QuantumCircuit(6)
    for _ in range(5):
        circuit.rxx(angle / 5, 2, 3)
        circuit.compose(around, inplace=True)
        circuit.rzz(1e-9, 3, 4)  # Keeps the two halves from cancelling.
        circuit.compose(around.inverse(), inplace=True)
        circuit.cz([1, 3], [2, 4])
    circuit.cx(3, 2)
    circuit.swap([3, 4, 0, 1, 2, 3], [4, 5, 1, 2, 3, 4])
    circuit.rxx(0.1, 4, 5)
    circuit.ryy(0.1, 4, 5)
    return circuit


in_bars = []
for scale in np.geomspace(0.5, 5, 20):
    circuit = hidden_pair(6e-4 * scale, scale)
    result = run(circuit, [8, 16] if CONTROL else [2, 4], "Y5", keep_order=True)
    in_bars.append(np.nan_to_num(abs(result.values[0] - exact_value(circuit, "Y5")) / result.errors[0]))
missed = sum(each > 1 for each in in_bars)
verdict(
    missed > 1,
    f"{missed} of {len(in_bars)} values lie outside their bars, the worst by {max(in_bars):.1f} bars",
)
