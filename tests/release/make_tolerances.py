"""Make data/7a6028b3-tolerances.tar.xz: a tolerance that was met falsely, and one that was met rightly.

    .venv/bin/python -m tests.release.make_tolerances COMMAND_OF_7a6028b3

make_run_folders.py says how to get such a command. The keys in the archive open nothing but this folder.
"""

import shutil
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import qasm
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack

PAIRS = [*(f"h q[{q}]; cx q[{q}],q[{11 - q}];" for q in range(5, 0, -1)), "rxx(0.02) q[0],q[11];"]
JOB = "pairs.qasm", "--max-bond", 128, "--tolerance", 1e-3, "--observe", "X0 Y11", "--keep-order"

if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        qasm(Path(scratch, JOB[0]), 12, PAIRS)
        with (cluster := OneHostCluster(sys.argv[1], Path(scratch))):
            for trust in "estimate", "bars":
                cluster.operate("result", cluster.operate("submit", *JOB, "--trust", trust), "--wait")
        shutil.rmtree(Path(scratch, "cluster/processes"))  # They name this folder.
        pack(Path(scratch), DATA / "7a6028b3-tolerances.tar.xz")
