"""P88: machines that get SIGTERM take no file's last copy along, if their notice suffices for the copying.

A worker has the only copy of a suspended run's checkpoint, which its link carries in 18 s of a notice of
30 s. It also computes for another run, and hands those sites to a worker that stays. A reserved link
(protocol/leader/departures.py) holds back only fetches of shards, so the sites take their share of it, and
confirmed data is lost for work that could be done again. In the control the other run is cancelled first.

Found by a model, in an independent test of the fixes to notice.
"""

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import need, play

NOTICE_S, COPYING_S = 30, 18


def scene(cluster, is_control):
    run, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    last_copies.join(cluster, "m2")
    other = last_copies.long_run(cluster, 300)
    need(len(cluster.status(other)["nodes"]) == 2, "the other run is not on both workers")
    if is_control:
        last_copies.command(cluster, "cancel", other)
    last_copies.limit_link("m0", sum(sizes) / COPYING_S)
    cluster.kill("m1"), cluster.running["m0"].terminate()
    last_copies.wait_until_gone(cluster, "m0")
    if last_copies.gates_that_stay(cluster, run):
        return "ok: the suspended run's checkpoint stays"
    return f"BUG: the suspended run's checkpoint needed {COPYING_S} s of {NOTICE_S} s, and has left with m0"


play(scene, workers={"m0": (1, 1), "m1": (0, 1), "m2": (1, 1)}, coordinators=1, grace_s=300)
