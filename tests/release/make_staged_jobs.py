"""Make data/7a6028b3-stages.tar.xz: a cluster with a job that starts from the state that another has kept.

    .venv/bin/python -m tests.release.make_staged_jobs COMMAND_OF_7a6028b3

make_run_folders.py says how to get such a command. The keys in the archive open nothing but this folder.
"""

import sys

from tests.release.make_old_clusters import pack_finished_jobs

JOBS = {
    "r1": "circuit.qasm --max-bond 8 --keep-state --key first",
    "r2": "circuit.qasm --max-bond 8 --start-state run:r1 --key second",
}

if __name__ == "__main__":
    pack_finished_jobs(sys.argv[1], JOBS.values(), 3, "7a6028b3-stages.tar.xz")
