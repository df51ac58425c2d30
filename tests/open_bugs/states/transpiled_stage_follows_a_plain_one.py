"""Promised: a continued run is the unbroken run (P20a).

The scene: a plain stage flips qubit 0. The next is transpiled, and expects that qubit on qubit 2. It is not
refused, as the two are in the other order, and its operator has the wrong sign. Only the warning of every
transpiled circuit comes. The control transpiles both.

The cause: `Past.check_may_begin` compares nothing if `final_layout` is empty, which means that no qubit has
moved. An empty stage in between also forgets the layout.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def laid_out(circuit):
    line = CouplingMap.from_line(3)
    return transpile(circuit, coupling_map=line, initial_layout=[2, 1, 0], optimization_level=1)


def scene():
    preparation, step = QuantumCircuit(3), QuantumCircuit(3)
    preparation.x(0)
    step.rxx(0.3, 0, 1)
    step = laid_out(step)
    first = run(laid_out(preparation) if CONTROL else preparation, 4, keep_state=True)
    found = run(step, 4, SparsePauliOp("IIZ").apply_layout(step.layout), after=first)
    return differs("<Z0> is", found.values, [-np.cos(0.3)])


judge(scene, "the step goes on from the preparation", may_refuse=True)
