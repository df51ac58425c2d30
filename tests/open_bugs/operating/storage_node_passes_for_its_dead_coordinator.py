"""P66: a machine whose disk says `DRAINED` can be wiped.

One of three coordinators has lost its disk. Its machine has `nodes = 0`, and only `bondchain node` is started
there. A second is drained, and wiped if it says `DRAINED`. In the control the machine has one node.

Such a machine's file keeper is called MACHINE-files, and a coordinator's NAME-files (launch/processes.py).
Those are the same by default, so `Drain._absent_members` takes the one for the other.

Found by a model, in an independent test of a fix.
"""

import subprocess
import time

from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import BONDCHAIN, CONTROL, FOLDER, verdict, wait_for
from tests.open_bugs.wiping import all_serve, drain_and_wipe, members, wipe

with Fixed(FOLDER, "ab", coordinators=3) as cluster:
    entry = '[[machines]]\nname = "head3"'
    cluster.config.write_text(cluster.config.read_text().replace(entry, f"{entry}\nnodes = {int(CONTROL)}"))
    cluster.up()
    wait_for("three voters", lambda: all_serve(cluster))
    wipe(cluster, "head3")
    command = [BONDCHAIN, "node", "--machine", "head3", *cluster.where]
    cluster.groups["node"] = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
    time.sleep(8)
    drain_and_wipe(cluster, "head2")
    cluster.kill("node")
    cluster.start("head2", "head3")

    def is_lost():
        return "may have been lost" in members(cluster).get("head1", "")

    wait_for("the store's verdict", lambda: is_lost() or all_serve(cluster), 40)
    verdict(is_lost(), f"head2 said DRAINED and was wiped, and head1 says: {members(cluster).get('head1')}")
