"""P88: machines that get SIGTERM take no file's last copy along, if their notice suffices for the copying.

The last worker has the only copy of its run's checkpoint, which its link carries in 26 s of a notice of 40 s.
After 2 s the idle receivers race for the shard, and so slow its fetch. After 3 s `Departure._measure` in
protocol/leader/departures.py takes that pace for the link's, and finds the checkpoint hopeless. The run's
next checkpoint then gets the same link. It is as large, so neither arrives, and nothing of the run stays.
In the control the run is suspended, so that it has no next checkpoint.

Found by a model, in an independent test of the fixes to notice.
"""

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import play
from tests.open_bugs.scenes import wait_for

NOTICE_S, COPYING_S, STAYING = 40, 26, [f"s{k}" for k in range(5)]


def scene(cluster, is_control):
    run, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    last_copies.join(cluster, *STAYING)
    saved = cluster.status(run)["saved_gate_index"]
    if not is_control:
        last_copies.command(cluster, "resume", run)
        wait_for("more gates", lambda: cluster.status(run).get("gates_done", 0) > saved)
    last_copies.limit_link("m0", sum(sizes) / COPYING_S)
    cluster.kill("m1"), cluster.running["m0"].terminate()
    last_copies.wait_until_gone(cluster, "m0")
    if gates := last_copies.gates_that_stay(cluster, run):
        return f"ok: the checkpoint at gate {gates[-1]} stays"
    return f"BUG: gate {saved} was saved, and needed {COPYING_S} s of {NOTICE_S} s, but no checkpoint stays"


play(scene, workers={"m0": (1, 1), **dict.fromkeys(["m1", *STAYING], (0, 1))}, coordinators=1, grace_s=300)
