"""Promised: each barrier has its own point, and the series of a run `after=` another is one (P20a, P79).

The scene: a stage has a barrier before its first step, and one after each of its two steps. It is run three
times as one series. That has 7 points, but 9 if the circuit has a `global_phase`, as most transpiled ones
do. So point k is another time, and nothing warns of that. The control has no phase in either circuit.

The cause: results/joining.py drops a first point at layer 0, and the phase is a gate before the barrier,
which moves that to layer 1. For the same reason a stage loses the point of a first step that is idle.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run

ANGLE = 0.3


def steps_read(phase):
    """How many steps each point has had."""
    stage = QuantumCircuit(2, global_phase=phase)
    stage.barrier()
    for _ in range(2):
        stage.rxx(ANGLE, 0, 1)
        stage.barrier()
    result = run(stage, 8, "Z0", at_barriers=True, keep_state=True)
    for _ in range(2):
        result = run(stage, after=result)
    return np.rint(np.arccos(result.series.values.ravel().clip(-1, 1)) / ANGLE).astype(int)


def scene():
    return differs(
        "with a phase, the points follow the steps", steps_read(0 if CONTROL else 0.3), steps_read(0)
    )


judge(scene, "a global phase moves no point")
