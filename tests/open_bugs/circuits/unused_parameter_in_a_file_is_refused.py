"""Promised: each point of a sweep has the bits that it would have alone (P25).

The scene: in a QPY file, a loop holds a gate whose definition makes no use of its parameter. The sweep is
refused as overwritten. The control's gate declares no parameter.

The cause: Qiskit writes the same file for a gate whose definition `assign_parameters` has overwritten.

Found by a model, in an independent test of fixes.
"""

# It runs no cluster, so it must always set its scene.

import numpy as np
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Gate, Parameter

from tests.open_bugs.scenes import CONTROL, FOLDER, differs, judge, run


def scene():
    angle, body, circuit = Parameter("t"), QuantumCircuit(2), QuantumCircuit(2)
    body.rxx(0.3, 0, 1)
    gate = Gate("kick", 2, [] if CONTROL else [angle])
    gate.definition = body
    circuit.rx(angle, 0)
    with circuit.for_loop(range(2)):
        circuit.append(gate, [0, 1])
    with (path := FOLDER / "loop.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    found = run(path, 4, "Z0", parameters=[[0.1], [0.2]]).values.ravel()
    return differs("<Z0> is", found, np.cos(0.6) * np.cos([0.1, 0.2]))


judge(scene, "the sweep runs")
