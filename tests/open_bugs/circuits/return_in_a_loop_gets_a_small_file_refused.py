"""Promised: `def`, `return` and `for` work, and the limit is 1e8 gates.

A subroutine searches [0:99] for a square root, and returns from inside its loop. Five calls choose the qubits
of five x gates. In the control it keeps what it finds, and returns after the loop.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.scenes import CONTROL, differs, judge, run_small

TEXT = f"""{QASM3}def root(int square) -> int {{
    int found = 0;
    for int i in [0:99] {{ if (i * i == square) {{ {"found = i;" if CONTROL else "return i;"} }} }}
    return found;
}}
qubit[6] q;
""" + "".join(f"x q[root({each**2})];\n" for each in range(1, 6))

judge(
    lambda: differs("Z of each qubit", run_small(TEXT).values, [1, -1, -1, -1, -1, -1]),
    "the file of five gates runs",
)
