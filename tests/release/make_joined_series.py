"""Make data/7a6028b3-series.tar.xz: a cluster with jobs that go on with the series of others.

    .venv/bin/python -m tests.release.make_joined_series COMMAND_OF_7a6028b3

make_run_folders.py says how to get such a command. The keys in the archive open nothing but this folder.
"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack

JOBS = {
    "r1": "circuit.qasm --max-bond 8 --every-layers 2 --keep-state --key plain",
    "r2": "circuit.qasm --after run:r1 --key after-plain",
    "r3": "circuit.qasm --max-bond 2,4 --every-layers 2 --keep-state --key ladder",
    "r4": "circuit.qasm --after run:r3 --key after-ladder",
}

if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        cluster = OneHostCluster(str(Path(sys.argv[1]).absolute()), Path(scratch))
        qasm(cluster.folder / "circuit.qasm", 6, list(brickwork(6, 4, 0.7)))
        with cluster:
            for job in JOBS.values():
                cluster.operate("result", cluster.operate("submit", *job.split()), "--wait")
        pack(cluster.folder, DATA / "7a6028b3-series.tar.xz")
