"""Make data/b0c0a14-measuring.tar.xz: a cluster with two finished dynamic jobs that have truncated nothing.

Run it as make_staged_jobs.py is run. The keys in the archive open nothing but this folder.
"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import qasm
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack

JOBS = {layers: f"{layers}.qasm --max-bond 64 --seed 1 --key every-{layers}" for layers in (3, 4)}


def lines_of(layers):
    """It measures every so many layers."""
    yield "creg c[1];"
    for layer in range(3 * layers):
        for q in range(layer % 2, 5, 2):
            yield f"ry(0.7) q[{q}]; rx(0.4) q[{q + 1}]; cz q[{q}],q[{q + 1}];"
        if layer % layers == 1:
            yield "measure q[1] -> c[0]; if(c==1) x q[2];"


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        with (cluster := OneHostCluster(str(Path(sys.argv[1]).absolute()), Path(scratch))):
            for layers, job in JOBS.items():
                qasm(Path(scratch, f"{layers}.qasm"), 6, lines_of(layers))
                cluster.operate("result", cluster.operate("submit", *job.split()), "--wait")
        pack(cluster.folder, DATA / "b0c0a14-measuring.tar.xz")
