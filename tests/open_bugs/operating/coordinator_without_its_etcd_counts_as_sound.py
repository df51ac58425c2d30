"""P66: draining costs no work, and a machine whose disk says `DRAINED` can be wiped.

The etcd of one of three coordinators is frozen. A second is drained, and wiped if it says `DRAINED`. Then a
job is submitted. In the control nothing is frozen.

`Drain._absent_members` (protocol/leader/drains.py) asks only whether the coordinator's file keeper answers.

Found by a model, in an independent test of a fix.
"""

import psutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict, wait_for
from tests.open_bugs.wiping import all_serve, drain_and_wipe, members

with Fixed(FOLDER, "ab", coordinators=3) as cluster:
    cluster.up()
    wait_for("three voters", lambda: all_serve(cluster))
    if not CONTROL:
        children = psutil.Process(cluster.groups["head3"].pid).children(recursive=True)
        next(each for each in children if each.name() == "etcd").suspend()
        wait_for("the status to show it", lambda: members(cluster).get("head3", "serving") != "serving")
    drain_and_wipe(cluster, "head2")
    done = cluster.call("submit", brick_file(FOLDER / "a.qasm"), "--max-bond=8", timeout=30)
    if done.returncode == 0:
        verdict(False, "the job was confirmed")
    verdict(True, f"head2 said DRAINED and was wiped, and no job is confirmed: {said(done)}")
