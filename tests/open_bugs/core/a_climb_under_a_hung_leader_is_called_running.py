"""A run that does nothing is called `running` for 15 s at most.

The only coordinator's disk hangs for writes while a climb is under way. The readings cannot be brought there,
so the policy is never asked for the next cap. `JobController._ask` in protocol/leader/jobs.py calls that a pause
only if the disk has failed, and not if it hangs. In the control its syncs fail instead.
"""

# ruff: noqa: E501

import random

from common import brick, head, need, play, text, wait_for


def scene(cluster, is_control):
    cluster.allow_sick_disks()
    cluster.up()
    file = cluster.folder / "circuit.qasm"
    file.write_text(head(30) + text(brick(random.Random(1), 0, 30, 200, 0.02)))
    run = cluster.submit(file, "--max-bond=100", "--tolerance=1e-6")
    need(wait_for(lambda: cluster.status(run).get("gates_done"), 60), "the run does not begin")
    cluster.sicken("c0", -1 if is_control else -3)
    if wait_for(lambda: cluster.status(run).get("state") in ("paused", "done"), 60):
        return "ok: the climb is called paused, or has ended"
    status = cluster.status(run)
    return f"BUG: after 60 s the climb is {status['state']} at cap {status['max_bond']}, on the nodes {status['nodes']}"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1)
