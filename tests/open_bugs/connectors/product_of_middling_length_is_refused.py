"""Promised: a product of ladder operators may have any length, and counts as up to four terms.

The scene: one product of 14 projectors, 100 qubits apart on a chain of 1,500, is refused as too many Pauli
strings. The control has 18, which are read in a second. So are the 14, beside a product of 18.

The cause: `_parse_sums` in readout/request.py keeps products whole only if they exceed the limit on terms or
letters. These 16,384 strings fit that, but not the limit on walks in readout/plan.py. Where they fit both,
reading them takes hundreds of times as long as reading the whole product.

Found by a model, in an independent test of the clients.
"""

# It runs no cluster, so it must always set its scene.

import numpy as np
from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run

QUBITS, ANGLE = 1500, 2.9
LENGTH, SPACING = (18, 80) if CONTROL else (14, 100)


def scene():
    circuit = QuantumCircuit(QUBITS)
    circuit.ry(ANGLE, range(QUBITS))
    circuit.rzz(0.2, range(QUBITS - 1), range(1, QUBITS))
    product = " ".join(f"n{at * SPACING}" for at in range(LENGTH))
    return differs("the product", run(circuit, 8, product).values, [np.sin(ANGLE / 2) ** (2 * LENGTH)])


judge(scene, "the product is right")
