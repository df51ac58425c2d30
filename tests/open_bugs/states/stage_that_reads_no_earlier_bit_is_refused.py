"""Promised: a stage is refused if it may read a bit before writing it, and an earlier one may have left
that bit at 1 (docs/states.md).

The scene: three stages are refused of which one of the two is not so. One writes the bit in both branches,
and one in the branch that reads it. The third follows a stage that never wrote the bit. In the control
each clears its bits first. Commit 7a6028b3 ran them rightly.

Found by a model, in an independent test of the fixes. The cause: `CellWriter` counts no write under a
condition, and `Past.of` counts all bits of a trajectory without shots.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.scenes import CONTROL, compare, conclude, run_small

HEAD = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; bit[2] c;'
LOW, HIGH = "c[0] = measure q[0];", "c[1] = measure q[0];"


def check(what, measuring, more):
    first = run_small(f"{HEAD} x q[0]; {measuring} cz q[0], q[1];", "Z1", keep_state=True)
    text = HEAD + ('c = "00";' if CONTROL else "") + LOW + more
    return compare(what, lambda: run_small(text, after=first).values, [-1])


conclude(
    [
        check("both branches", LOW + HIGH, f"if (c[0]) {{ {HIGH} }} else {{ {HIGH} }} if (c[1]) x q[1];"),
        check("one branch", LOW + HIGH, f"if (c[0]) {{ {HIGH} if (c[1]) x q[1]; }}"),
        check("never written", LOW, "if (c == 1) x q[1];"),
    ],
    "all three stages go on",
)
