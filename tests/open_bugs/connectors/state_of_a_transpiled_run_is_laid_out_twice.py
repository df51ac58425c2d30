"""Promised: a run from a state is the unbroken run (P20a).

The scene: a preparation and a step are transpiled with the same layout. An `Estimator` runs the step from the
preparation's state, and <Z0> has the wrong sign. `bondchain.run` is right, and so was commit 7a6028b3. The
control does not transpile the preparation.

The cause: `Launcher._with_start_laid_out` moves every state, also one whose run has already left it on the
device's qubits. A state does not remember its run's `final_layout`.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, differs, judge, run


def laid_out(circuit):
    line = CouplingMap.from_line(3)
    return transpile(circuit, coupling_map=line, initial_layout=[2, 1, 0], optimization_level=1)


def scene():
    preparation, step = QuantumCircuit(3), QuantumCircuit(3)
    preparation.x(0)
    step.rxx(0.3, 0, 1)
    step = laid_out(step)
    state = run(preparation if CONTROL else laid_out(preparation), 4, keep_state=True).state
    pub = step, SparsePauliOp("IIZ").apply_layout(step.layout)
    found = Estimator(4, start_state=state, progress=False).run([pub]).result()[0].data.evs
    return differs("<Z0> is", found, -np.cos(0.3))


judge(scene, "the step goes on from the preparation", may_refuse=True)
