"""P88: machines that get SIGTERM take no file's last copy along, if their notice suffices for the copying.

A worker under notice begins to hand a run's sites over. After 3 s another machine dies, which leaves the
first with the only copy of a suspended run's checkpoint. Its link carries that in 18 s of the remaining 27 s.
But sites that have been sent cannot be held back (protocol/node/link.py), so they take their share of the
link, and the checkpoint is lost. In the control the other machine dies as the notice begins.

Found by a model, while it fixed the order in which a notice is spent.
"""

import time

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import need, play

NOTICE_S, COPYING_S = 30, 18


def scene(cluster, is_control):
    run, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    last_copies.join(cluster, "m2")
    other = last_copies.long_run(cluster, 300)
    need(len(cluster.status(other)["nodes"]) == 2, "the other run is not on both workers")
    last_copies.limit_link("m0", sum(sizes) / COPYING_S)
    cluster.running["m0"].terminate()
    time.sleep(0 if is_control else 3)
    cluster.kill("m1")
    last_copies.wait_until_gone(cluster, "m0")
    if last_copies.gates_that_stay(cluster, run):
        return "ok: the suspended run's checkpoint stays"
    return f"BUG: the suspended run's checkpoint needed {COPYING_S} s of {NOTICE_S} s, and has left with m0"


play(scene, workers={"m0": (1, 1), "m1": (0, 1), "m2": (1, 1)}, coordinators=1, grace_s=300)
