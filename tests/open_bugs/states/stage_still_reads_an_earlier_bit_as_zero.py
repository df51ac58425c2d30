"""Promised: a stage is refused if it reads a bit that an earlier one has left at 1 (docs/states.md, P20a).

The scene: the first stage leaves `c[0]` at 1, and the second reads it as 0. The second declares another
register before `c`. In the control that register comes last.

Found by a model, in an independent test of the fixes. The cause: `Past` knows bits only by their numbers.
"""

# The outcome is deterministic, so the expected failure is strict.

from bondchain import BadInput
from tests.open_bugs.scenes import CONTROL, conclude, differs, run_small

HEAD = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q;'


def check(what, setting, registers):
    first = run_small(f"{HEAD} bit[1] c; x q[0]; {setting} x q[0];", "Z1", keep_state=True)
    try:
        return differs(what, run_small(f"{HEAD} {registers} if (c[0]) x q[1];", after=first).values, [-1])
    except BadInput as refusal:
        if "classical bit" not in str(refusal):
            raise
        return ""


two_registers = "bit[1] c; bit[1] d;" if CONTROL else "bit[1] d; bit[1] c;"
conclude(
    [
        check("behind another register", "c[0] = measure q[0];", two_registers),
    ],
    "no stage reads the bit as 0",
)
