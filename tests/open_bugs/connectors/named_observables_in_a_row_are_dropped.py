"""P99, D181: no observable of a file is dropped in silence, and several in one string are refused.

The scene: a spreadsheet has saved two named observables side by side. The control has one on each line.
"""

from pathlib import Path

from common import CONTROL, cli, main

import bondchain


def scene():
    Path("circuit.qasm").write_text('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nx q[0];\n')
    Path("observables.csv").write_text(("\n" if CONTROL else ",").join(["left = Z0", "right = Z1\n"]))
    words = "--max-bond", 4, "--observables", "observables.csv", "--out", "out.json"
    ended = cli("run", "circuit.qasm", *words, check=CONTROL)
    if ended.returncode == 2:
        return False, f"refused: {ended.stderr.splitlines()[0]}"
    found = bondchain.load("out.json").observables
    return list(found) != ["left", "right"], f"left is -1 and right is 1, and the result has {found}"


main(scene)
