"""Make data/b0c0a14-truncated.tar.xz: a cluster with two jobs of one dynamic circuit, of which one truncated.

Run it as make_staged_jobs.py is run. The keys in the archive open nothing but this folder.
"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack

BESIDE_A_TRUNCATED_ONE = "dynamic.qasm unitary.qasm --max-bond 8 --seed 1 --key list"
TRUNCATED = "dynamic.qasm --max-bond 2 --seed 1 --key truncated"

if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        middle = "creg c[1];", "measure q[2] -> c[0];"
        qasm(Path(scratch, "dynamic.qasm"), 6, [*brickwork(6, 3, 0.7), *middle, *brickwork(6, 3, 0.4)])
        qasm(Path(scratch, "unitary.qasm"), 10, brickwork(10, 12, 0.7))
        with (cluster := OneHostCluster(str(Path(sys.argv[1]).absolute()), Path(scratch))):
            for job in BESIDE_A_TRUNCATED_ONE, TRUNCATED:
                cluster.operate("result", cluster.operate("submit", *job.split()), "--wait")
        pack(cluster.folder, DATA / "b0c0a14-truncated.tar.xz")
