"""P41, P45: a node that wakes up can change nothing, and the cluster recovers from every fault by itself.

One machine is frozen, so it cannot be stopped for a restore, and it is declared gone. The restored cluster
works, until that machine wakes up for two seconds. From then on no coordinator leads, even once the machine
is killed, until every coordinator has been restarted. In the control it is killed without waking up.

Found by a model, in an independent test of the operator's tools. The cause: a restored store counts its terms
from the beginning, and `Roster.highest_term` in protocol/cluster/roster.py never falls.
"""

import os
import signal
import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

job = brick_file(FOLDER / "circuit.qasm"), "--max-bond", 4
with Fixed(FOLDER, "ab") as cluster:
    cluster.up()
    for _ in range(2):  # The coordinator has been rebooted before.
        cluster.give_notice("head1")
        cluster.start("head1")
        cluster.finish(*job)
    os.killpg(cluster.groups["b"].pid, signal.SIGSTOP)
    time.sleep(4)
    cluster.must("machine", "gone", "b")
    cluster.give_notice("a")
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.give_notice("head1")
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up("head1", "a")
    cluster.finish(*job)
    if not CONTROL:
        os.killpg(cluster.groups["b"].pid, signal.SIGCONT)
    time.sleep(2)
    cluster.kill("b")
    done = cluster.call("submit", *job)
verdict(done.returncode != 0, f"a submission gets: {done.stdout.strip() or said(done)}")
