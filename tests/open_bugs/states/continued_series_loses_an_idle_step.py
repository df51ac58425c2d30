"""Promised: each barrier has its own point, and a continued run is the unbroken run (P20a).

The scene: each stage waits, and then has a gate. A barrier follows both steps. Two stages as one circuit
have four points. With `after=` they have three, so all later points have other numbers. The control waits
by `id`.

The cause: results/joining.py drops a first point at layer 0, and a `delay` makes no layer. Nor does a step
whose gates a transpiler has cancelled.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    stage = QuantumCircuit(2)
    if CONTROL:
        stage.id(0)
    else:
        stage.delay(100, 0)
    stage.barrier()
    stage.rxx(0.3, 0, 1)
    stage.barrier()
    first = run(stage, 4, "Z0", at_barriers=True, keep_state=True)
    unbroken = run(stage.compose(stage), 4, "Z0", at_barriers=True)
    return differs("<Z0> is", run(stage, after=first).series.values.ravel(), unbroken.series.values.ravel())


judge(scene, "the two stages have the points of one circuit", may_refuse=True)
