"""Make data/7a6028b3-cleared.tar.xz: a state that was saved after the compiler had cleared a tiny field.

    .venv/bin/python -m tests.release.make_cleared_state COMMAND_OF_7a6028b3

make_run_folders.py says how to get such a command.
"""

import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import qasm
from tests.release.make_old_clusters import DATA, pack

STEP = "rx(1.5e-10) q[1]; cz q[0],q[1]; cz q[2],q[3]; cz q[1],q[2];"
OPTIONS = "--max-bond", "64", "--cutoff", "0", "--keep-order", "--save-state", "state"

if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        circuit = qasm(Path(scratch, "field.qasm"), 4, [STEP] * 12)
        subprocess.run([Path(sys.argv[1]).absolute(), "run", circuit.name, *OPTIONS], cwd=scratch, check=True)
        pack(Path(scratch), DATA / "7a6028b3-cleared.tar.xz")
