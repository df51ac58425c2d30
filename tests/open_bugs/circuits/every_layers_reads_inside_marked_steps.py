"""Promised: a point lies at the end of a step, and barriers or a loop say where those are (P79).

The scene: each step has two equal halves on the same pairs, and so is one layer. A barrier or a pass of a
loop ends it. `every_layers=1` also reads after each half, so point k has had only k / 2 steps. A refusal is
sound too. The control divides each step unequally.

The cause: `Layers` in circuit/steps/layers.py looks for a repeated pattern before it looks at the marks,
and takes each half for a step with a layer of its own.

For the same reason, steps that alternate between two separate pairs make one layer across their barrier.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run

STEPS = 3


def scene():
    step, with_barriers, with_loop = (QuantumCircuit(4) for _ in range(3))
    for angle in (0.1, 0.3) if CONTROL else (0.2, 0.2):
        step.rxx(angle, [0, 2], [1, 3])
    for _ in range(STEPS):
        with_barriers.compose(step, inplace=True)
        with_barriers.barrier()
    with_loop.for_loop(range(STEPS), None, step, range(4), [])

    def problem(name, circuit):
        found = run(circuit, 8, "Z0", every_layers=1).series.values.ravel()
        return differs(f"with {name}, <Z0> is", found, np.cos(0.4 * np.arange(STEPS + 1)))

    return "; ".join(filter(None, [problem("barriers", with_barriers), problem("a loop", with_loop)]))


judge(scene, "each point ends a step", may_refuse=True)
