"""Make data/7a6028b3-branches.tar.xz: jobs that read or may stop at the barriers of two branches.

Run it as make_staged_jobs.py is run. The keys in the archive open nothing but this folder.
"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack

STEP = "h q[0]; cx q[0], q[1]; c = measure q[0]; if (c) { x q[0]; barrier q; } else { z q[0]; barrier q; }"
PLAIN = "circuit.qasm --max-bond 4 --shots 1 --seed 1 --key plain"
STOPPING = PLAIN.replace("plain", "stopping --stop-below-fidelity 0.5")
SERIES = PLAIN.replace("plain", "series --at-barriers")

if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        text = 'OPENQASM 3; include "stdgates.inc"; qubit[2] q; bit c;' + 3 * STEP
        Path(scratch, "circuit.qasm").write_text(text)
        with (cluster := OneHostCluster(str(Path(sys.argv[1]).absolute()), Path(scratch))):
            for job in PLAIN, STOPPING, SERIES:
                cluster.operate("result", cluster.operate("submit", *job.split()), "--wait")
        pack(cluster.folder, DATA / "7a6028b3-branches.tar.xz")
