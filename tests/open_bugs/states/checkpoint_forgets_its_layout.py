"""Promised: a run from a state is the unbroken run (P20a), and a laid-out state has the device's numbers.

The scene: a preparation and a step are transpiled with the same layout. The preparation's last checkpoint is
saved as a state, and an `Estimator` runs the step from it. <Z0> has the wrong sign. 7a6028b3 was right.
The control saves the same state without `--checkpoint`.

The cause: `_write` in reference/checkpoint.py gives the label no `final_layout`, which means "not laid out".
So `Launcher._with_start_laid_out` moves the state a second time.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit, qpy, transpile
from qiskit.quantum_info import SparsePauliOp

from bondchain.primitives import Estimator
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, differs, judge


def scene():
    preparation, step = QuantumCircuit(3), QuantumCircuit(3)
    preparation.x(0)
    step.rxx(0.3, 0, 1)
    preparation, step = (transpile(each, initial_layout=[2, 1, 0]) for each in (preparation, step))
    with (path := FOLDER / "preparation.qpy").open("wb") as file:
        qpy.dump(preparation, file)
    with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
        run, _ = cluster.finish(path, "--max-bond", 4, "--keep-state")
        cluster.must("result", run, "--save-state", FOLDER / "state", *([] if CONTROL else ["--checkpoint"]))
    pub = step, SparsePauliOp("IIZ").apply_layout(step.layout)
    found = Estimator(4, start_state=FOLDER / "state").run([pub]).result()[0].data.evs
    return differs("<Z0> is", found, -np.cos(0.3))


judge(scene, "the step goes on from the preparation", may_refuse=True)
