"""Promised: a run from a state is the unbroken run (P20a), and a laid-out state has the device's numbers.

The scene: a preparation and a step are transpiled with the same layout. In between, a run with no gates takes
the state as its `start_state`, as one does to compress it. An `Estimator` runs the step, and <Z0> has the
wrong sign. Commit 7a6028b3 was right. The control leaves out the run in between.

The cause: only `Past.passed_on`, which serves `after`, hands a `final_layout` on. So the new state says
that it is not laid out, and `Launcher._with_start_laid_out` moves it a second time.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp

from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    preparation, step = QuantumCircuit(3), QuantumCircuit(3)
    preparation.x(0)
    step.rxx(0.3, 0, 1)
    preparation, step = (transpile(each, initial_layout=[2, 1, 0]) for each in (preparation, step))
    state = run(preparation, 4, keep_state=True).state
    if not CONTROL:
        state = run(QuantumCircuit(3), 2, start_state=state, keep_state=True).state
    pub = step, SparsePauliOp("IIZ").apply_layout(step.layout)
    found = Estimator(4, start_state=state).run([pub]).result()[0].data.evs
    return differs("<Z0> is", found, -np.cos(0.3))


judge(scene, "the step goes on from the preparation", may_refuse=True)
