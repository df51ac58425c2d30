"""Make data/7a6028b3-series.tar.xz: a cluster with jobs that go on with the series of others.

    .venv/bin/python -m tests.release.make_joined_series COMMAND_OF_7a6028b3

make_run_folders.py says how to get such a command. The keys in the archive open nothing but this folder.
"""

import sys

from tests.release.make_old_clusters import pack_finished_jobs

JOBS = {
    "r1": "circuit.qasm --max-bond 8 --every-layers 2 --keep-state --key plain",
    "r2": "circuit.qasm --after run:r1 --key after-plain",
    "r3": "circuit.qasm --max-bond 2,4 --every-layers 2 --keep-state --key ladder",
    "r4": "circuit.qasm --after run:r3 --key after-ladder",
}

if __name__ == "__main__":
    pack_finished_jobs(sys.argv[1], JOBS.values(), 4, "7a6028b3-series.tar.xz")
