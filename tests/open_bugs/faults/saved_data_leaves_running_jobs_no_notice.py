"""P66: rebooting a machine costs no work.

Both workers are stopped. They alone have a suspended run's checkpoint, which needs their links for longer
than the notice. It comes first (protocol/leader/departures.py), even though it cannot arrive. So a small
running job gets no last checkpoint, and loses its work. In the control that job is suspended first.

Found by a model, while it fixed the order in which a notice is spent.
"""

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import play
from tests.open_bugs.scenes import wait_for

NOTICE_S, COPYING_S, WORKERS = 15, 40, ["m0", "m1"]


def scene(cluster, is_control):
    _, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    run = last_copies.long_run(cluster, 16)
    done = cluster.status(run)["gates_done"]
    if is_control:
        last_copies.command(cluster, "suspend", run)
        wait_for("the suspension", lambda: (now := cluster.status(run)) and not now["nodes"])
    for name in WORKERS:
        last_copies.limit_link(name, max(sizes) / COPYING_S)
    for name in WORKERS:
        cluster.running[name].terminate()
    last_copies.wait_until_gone(cluster, *WORKERS)
    saved = max((each["gate_index"] for each in last_copies.checkpoints(cluster, run)), default=0)
    if saved >= done:
        return f"ok: the running job is saved at gate {saved}"
    return f"BUG: the running job had done {done} gates, and goes back to gate {saved}"


play(scene, workers=dict.fromkeys(WORKERS, (1, 1)), coordinators=1, grace_s=300)
