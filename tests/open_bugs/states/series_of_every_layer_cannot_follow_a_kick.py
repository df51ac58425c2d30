"""Promised: a series goes on if the earlier circuit has a multiple of `every_layers` layers (docs/states.md).

The scene: a stage of one `x` is read at every layer. The next is refused, and told to give the first a
multiple of 1 layers. In the control the first has a `cz` too. Commit 7a6028b3 gave the layers 0, 1 and 2.

Found by a model, in an independent test of the fixes. The cause: for `add_steps`, a circuit without
two-qubit gates ends between two points at any spacing.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def scene():
    kick, step = QuantumCircuit(2), QuantumCircuit(2)
    kick.x(0)
    if CONTROL:
        kick.cz(0, 1)
    step.rxx(0.3, 0, 1)
    first = run_small(kick, "Z0", every_layers=1, keep_state=True)
    return differs("the layers", run_small(step, after=first).series.layers, [0, 1, 2])


judge(scene, "the series goes on")
