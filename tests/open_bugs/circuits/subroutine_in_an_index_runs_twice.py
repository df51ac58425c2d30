"""P27a: OpenQASM 3 is as specified, so a subroutine runs once for each call.

`flip` applies x to its qubit and returns 0. After `c[flip(q[0])] ^= 1;` the qubit is in |1>.
The control has `=` in place of `^=`. A refusal of such a call will do.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.scenes import CONTROL, judge, run_small

TEXT = f"""{QASM3}def flip(qubit a) -> int {{ x a; return 0; }}
qubit[2] q;
bit[2] c;
c[flip(q[0])] {"=" if CONTROL else "^="} 1;
c[1] = measure q[0];
"""


def scene():
    outcomes = run_small(TEXT, shots=20, seed=1).outcomes
    if outcomes != {"11": 20}:
        return f"after one call that flips the qubit, the outcomes are {outcomes}, not all 11"
    return None


judge(scene, "the subroutine ran once", may_refuse=True)
