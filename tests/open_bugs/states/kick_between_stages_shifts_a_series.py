"""Promised: point k lies after k times `every_layers` layers, and stages make the unbroken run (P20a).

The scene: between two stages comes one that only flips a qubit. The series gets a point after that kick,
which the one circuit does not have, so all later points have other numbers. The control puts the kick at the
start of the last stage.

The cause: circuit/steps/adding.py takes no layers for a multiple of `every_layers`, but the end of such a
stage is still joined to the series.

Found by a model, in an independent test of the fixes to circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    steps, kick = QuantumCircuit(3), QuantumCircuit(3)
    kick.x(0)
    for _ in range(2):
        steps.ry(0.4, range(3))
        steps.cx([0, 1], [1, 2])
        steps.barrier()
    result = run(steps, 4, "Z0", every_layers=2, keep_state=True)
    for stage in [kick.compose(steps)] if CONTROL else [kick, steps]:
        result = run(stage, after=result, keep_state=True)
    unbroken = run(steps.compose(kick).compose(steps), 4, "Z0", every_layers=2)
    return differs("<Z0> is", result.series.values.ravel(), unbroken.series.values.ravel())


judge(scene, "the stages have the points of one circuit", may_refuse=True)
