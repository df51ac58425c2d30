"""Promised: a circuit runs with the values that were bound.

The scene: a loop holds a `to_gate()` block with the angle t. The user binds 0.3, then binds 0.7, and runs
that second copy. It turns by 0.3, as it does in Qiskit. A refusal is sound too. The control binds only 0.7.

The cause: Qiskit shares the block among the copies. The first binding overwrites its definition, and the
second only its list of parameters. So circuit/readers/gates/shared.py finds nothing that disagrees.

Found by a model, while fixing sweeps of such circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    block, circuit = QuantumCircuit(2), QuantumCircuit(2)
    block.rxx(Parameter("t"), 0, 1)
    with circuit.for_loop(range(2)):
        circuit.append(block.to_gate(), [0, 1])
    if not CONTROL:
        circuit.assign_parameters([0.3])
    return differs("<Z0> is", run(circuit.assign_parameters([0.7]), 4, "Z0").values, [np.cos(1.4)])


judge(scene, "the second copy has its own value", may_refuse=True)
