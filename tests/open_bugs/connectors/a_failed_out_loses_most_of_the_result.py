"""If `--out` cannot be written, "the whole result is printed and then the error".

That is the fix in journal/bugs/files/outputs-were-overwritten-in-place.md. Without `--dir`, what is printed
is the only copy.

The scene: a list of two circuits on 8 qubits ends, and `--out` has no room. All 16 values must be printed, or
lie in a file that the command names. The control writes to a sound file.
"""

import math
import re
from pathlib import Path

from common import CONTROL, cli, main

ANGLES = {"a.qasm": [0.1 + 0.1 * at for at in range(8)], "b.qasm": [1.05 + 0.1 * at for at in range(8)]}


def scene():
    for name, angles in ANGLES.items():
        gates = "".join(f"ry({angle}) q[{at}];\n" for at, angle in enumerate(angles))
        Path(name).write_text(f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[8];\n{gates}')
    ended = cli(
        "run", *ANGLES, "--max-bond", 4, "--out", "out.json" if CONTROL else "/dev/full", check=CONTROL
    )
    assert CONTROL or "No space left" in ended.stderr, ended.stderr
    text = ended.stdout + ended.stderr
    paths = map(Path, ["out.json", *re.findall(r"\S+\.json", text)])
    text += "".join(path.read_text() for path in paths if path.is_file())
    numbers = list(map(float, re.findall(r"-?\d\.\d+", text)))
    wanted = [math.cos(angle) for angles in ANGLES.values() for angle in angles]
    lost_count = sum(all(abs(value - number) > 1e-8 for number in numbers) for value in wanted)
    return lost_count, f"{lost_count} of 16 values are neither printed nor in a file"


main(scene)
