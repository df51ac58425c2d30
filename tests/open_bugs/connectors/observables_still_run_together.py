"""P99, D181: no observable is dropped in silence, and several in one string are refused.

frontend/run_together.py notices a second line only after a factor, and a second name only after a first. So a
line that ends in a constant is multiplied by the next, and an observable before a named one becomes part of
that name. The control gives each by itself.
"""

from pathlib import Path

from common import CONTROL, cli, main

import bondchain

CASES = [("\n", ["Z0 + 1", "Z1"]), (",", ["Z0", "right = Z1"])]


def scene():
    Path("circuit.qasm").write_text('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nx q[0];\n')
    joined = []
    for between, pair in CASES:
        words = [f"--observe={text}" for text in (pair if CONTROL else [between.join(pair)])]
        ended = cli("run", "circuit.qasm", "--max-bond", 4, *words, "--out", "out.json", check=CONTROL)
        if ended.returncode != 2 and len(found := bondchain.load("out.json").observables) != 2:
            joined.append(found)
    return joined, f"pairs of observables that gave one value: {joined}"


main(scene)
