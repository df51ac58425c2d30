"""Promised: the bits that a block declares are in no result.

A loop over [0:0] declares a bit, and measures a qubit in |1> into it. The file's only register has one bit,
which is 0. So every outcome is "0". In the control the loop is over [0:1].

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.scenes import CONTROL, judge, run_small

TEXT = f"""{QASM3}qubit[2] q;
bit[1] c;
x q[1];
for int i in [0:{int(CONTROL)}] {{ bit b; b = measure q[1]; }}
c[0] = measure q[0];
"""


def scene():
    outcomes = run_small(TEXT, shots=20, seed=1).outcomes
    if outcomes != {"0": 20}:
        return f"the outcomes of a register of one bit are {outcomes}, not all 0"
    return None


judge(scene, "the loop's bit is in no outcome")
