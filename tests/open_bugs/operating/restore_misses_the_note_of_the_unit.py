"""P101: after `store restore` no short id comes to mean another job.

The coordinator has `BONDCHAIN_NOTES`, as its unit in deploy/ sets it. The operator's shell does not, and the
guide does not ask for it. A backup is restored, and a job is run and deleted. The store is lost again, and
the same backup is restored. In the control the shell has that variable too.

Found by a model, in an independent test of the operator's tools. The cause: `last_job_here` in
launch/this_host.py finds `last-job` by the command's own environment, and takes a missing file for 0.
"""

import os
import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

circuit, ids = brick_file(FOLDER / "circuit.qasm"), []
(FOLDER / "notes").mkdir()
with Fixed(FOLDER, "ab") as cluster:

    def start_units():
        os.environ["BONDCHAIN_NOTES"] = str(FOLDER / "notes")
        cluster.up()
        if not CONTROL:
            del os.environ["BONDCHAIN_NOTES"]

    start_units()
    cluster.finish(circuit, "--max-bond", 8)
    cluster.must("store", "backup", FOLDER / "backup")
    for cap in 2, 4:
        cluster.kill(*cluster.groups)
        shutil.rmtree(cluster.disk("coordinator-head1"))
        cluster.must("store", "restore", FOLDER / "backup")
        start_units()
        ids.append(cluster.finish(circuit, "--max-bond", cap)[0])
        cluster.must("delete", ids[-1])
        wait_for("the erasing", lambda: not list(cluster.disks.glob(f"*/{ids[-1]}")))
verdict(len({each.partition("-")[0] for each in ids}) == 1, f"the two jobs are {' and '.join(ids)}")
