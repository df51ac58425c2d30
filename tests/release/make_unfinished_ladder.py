"""Make data/b0c0a14-ladder.tar.xz: the folder of a ladder that was killed once both caps had truncated.

    .venv/bin/python -m tests.release.make_unfinished_ladder COMMAND_OF_b0c0a14

make_run_folders.py says how to get such a command. The keys in the archive open nothing but this folder.
"""

import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.release.make_old_clusters import DATA, pack

JOB = "run circuit.qasm --cutoff 1e-10 --max-bond 64,128 --nodes 2 --checkpoint-every 0.05 --dir ladder"

if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        folder, head = Path(scratch), list(brickwork(12, 60, 0.25, "u3({},0.4,0.9)"))
        qasm(folder / "head.qasm", 12, head)
        # The further gates take time, and change no Z.
        qasm(folder / "circuit.qasm", 12, head + ["cz q[0],q[1]; cz q[1],q[2];"] * 30000)
        with subprocess.Popen([Path(sys.argv[1]).absolute(), *JOB.split()], cwd=folder) as run:
            while (
                len({each.parent.name for each in folder.glob("ladder/machines/*/r*/checkpoint-[3-9]")}) < 2
            ):
                assert run.poll() is None, "it has ended too soon"
                time.sleep(0.01)
            run.kill()
        time.sleep(1)
        pack(folder, DATA / "b0c0a14-ladder.tar.xz")
