"""Promised: only a circuit with too many gates is refused for its size.

The scene: a subroutine's loop has a generous bound, and returns in its fourth pass. Its 4,000 gates are
refused as too many. The control has a small bound. Commit 7a6028b3 ran both.

The cause: readers/qasm3/sizes.py stops counting a pass at a `return`, but statements.py still multiplies the
gates before it by all passes.

Found by a model, in an independent test of the fixes to circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np

from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.scenes import CONTROL, differs, judge, run_small

TEXT = """
def evolve(qubit[1000] a, int steps) {
    for int i in [1:BOUND] { rx(0.1) a; if (i == steps) { return; } }
}
qubit[1000] q;
evolve(q, 4);
"""


def scene():
    found = run_small(QASM3 + TEXT.replace("BOUND", "10" if CONTROL else "1000000"), "Z0")
    return differs("<Z0> is", found.values, [np.cos(0.4)])


judge(scene, "the four passes run")
