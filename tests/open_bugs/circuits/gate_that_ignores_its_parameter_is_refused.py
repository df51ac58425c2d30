"""Promised: each point of a sweep has the bits that it would have alone (P25).

The scene: a loop holds a gate of the user's whose definition makes no use of its parameter. Nothing was ever
bound, but the sweep is refused as overwritten, and building it anew does not help. Commit 7a6028b3 ran it.
The control's gate declares no parameter.

The cause: `_has_bound_definition` in circuit/readers/gates/shared.py takes any such gate for a bound one.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    angle, body, circuit = Parameter("t"), QuantumCircuit(2), QuantumCircuit(2)
    body.rxx(0.3, 0, 1)
    gate = Gate("kick", 2, [] if CONTROL else [angle])
    gate.definition = body
    circuit.rx(angle, 0)
    with circuit.for_loop(range(2)):
        circuit.append(gate, [0, 1])
    found = run(circuit, 4, "Z0", parameters=[[0.1], [0.2]]).values.ravel()
    return differs("<Z0> is", found, np.cos(0.6) * np.cos([0.1, 0.2]))


judge(scene, "the sweep runs")
