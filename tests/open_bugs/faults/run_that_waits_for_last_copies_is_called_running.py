"""P35: a run that does nothing is called `running` for 15 s at most.

Two workers get notice. They alone have a suspended run's checkpoint, which takes their links for a while.
Another run has its sites on them, and is made to rest meanwhile (protocol/run/haste.py). But no stall is
reported, so its status says `running`, with no reason and no warning. In the control the suspended run is
deleted first, and the links are just as slow.

Found by a model that tested the core.
"""

import time

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import play

NOTICE_S, COPYING_S, WATCH_S, WORKERS = 60, 40, 24, ["m0", "m1"]


def scene(cluster, is_control):
    suspended, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    run = last_copies.long_run(cluster, 16)
    last_copies.join(cluster, "m2")
    if is_control:
        last_copies.command(cluster, "cancel", suspended), last_copies.command(cluster, "delete", suspended)
    for name in WORKERS:
        last_copies.limit_link(name, max(sizes) / COPYING_S)
    for name in WORKERS:
        cluster.running[name].terminate()
    moved_s = began_s = time.monotonic()
    still_s, gates = 0.0, None
    while (now_s := time.monotonic()) < began_s + WATCH_S:
        status = cluster.status(run)
        if status.get("state") != "running" or status["gates_done"] != gates:
            moved_s, gates = now_s, status.get("gates_done")
        still_s = max(still_s, now_s - moved_s)
        time.sleep(1)
    return f"{'BUG' if still_s > 15 else 'ok'}: it was called running for {still_s:.0f} s at the same gate"


play(scene, workers=dict.fromkeys([*WORKERS, "m2"], (1, 1)), coordinators=1)
