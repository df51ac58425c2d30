"""An observable's name is what stands before its last "=", so "C(t=0, Z0 Z1) = Z0 Z1" is one observable.

Release 7a6028b3 read it. Now `_SECOND_NAME` in frontend/run_together.py takes anything like a factor between
two "=" for the end of another observable, even the "n1" in "spin1". The control's names have no "=".
"""

from pathlib import Path

from common import CONTROL, cli, main

TEXTS = "C(t=0, Z0 Z1) = Z0 Z1", "h=0.5 spin1 z = Z1", "J=1, chain2 end = Z1"


def scene():
    Path("circuit.qasm").write_text('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nx q[0];\n')
    texts = [text.replace("=", ":", 1) if CONTROL else text for text in TEXTS]
    words = "run", "circuit.qasm", "--max-bond", 4, "--observe"
    refused = [text for text in texts if cli(*words, text, check=CONTROL).returncode]
    return refused, f"of {len(texts)} single observables, these are refused: {refused}"


main(scene)
