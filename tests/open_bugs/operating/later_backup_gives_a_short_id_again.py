"""P101: after `store restore` no short id comes to mean another job.

The coordinator has `BONDCHAIN_NOTES`, as its unit in deploy/ sets it, and the operator's shell does not.
Monday's backup is restored, and two jobs are run and deleted. The store is lost again, and Tuesday's backup
is restored, which has one job more. In the control the shell has that variable too.

Found by a model, in an independent test of a fix. The cause: the note has only the first job after a start.
`last_job_to_skip` takes it for missed only if it is at least the restore's first number, which is one higher.
"""

import os
import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

circuit, ids = brick_file(FOLDER / "circuit.qasm"), []
(FOLDER / "notes").mkdir()
with Fixed(FOLDER, "a") as cluster:

    def start_units():
        os.environ["BONDCHAIN_NOTES"] = str(FOLDER / "notes")
        cluster.up()
        if not CONTROL:
            del os.environ["BONDCHAIN_NOTES"]

    start_units()
    for day, cap in ("monday", 2), ("tuesday", 3):
        cluster.finish(circuit, "--max-bond", cap)
        cluster.must("store", "backup", FOLDER / day)
    for day, caps in ("monday", [4, 5]), ("tuesday", [6]):
        cluster.kill(*cluster.groups)
        shutil.rmtree(cluster.disk("coordinator-head1"))
        cluster.must("store", "restore", FOLDER / day)
        start_units()
        for cap in caps:
            ids.append(cluster.finish(circuit, "--max-bond", cap)[0])
            cluster.must("delete", ids[-1])
            wait_for("the erasing", lambda: not list(cluster.disks.glob(f"*/{ids[-1]}")))
verdict(len({each.partition("-")[0] for each in ids}) < 3, f"the three jobs are {', '.join(ids)}")
