"""P38: a pause blames no other machine and no other kind of fault.

Two workers get notice. They alone have a suspended run's checkpoint, which takes their links for a while.
The run is resumed meanwhile, on m2. It is said that m2 cannot load its files (protocol/run/health.py).
Once m2 is avoided for that, its memory counts as none (`why_memory_is_awaited` in protocol/run/stalls.py),
so a state of a few megabytes is said to need the memory of both. In the control the links are not slowed.

Found by a model that tested the core.
"""

import time

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import play
from tests.open_bugs.scenes import within

NOTICE_S, COPYING_S, WATCH_S, WORKERS = 60, 40, 24, ["m0", "m1"]


def scene(cluster, is_control):
    def blames_memory():
        return "memory" in (reason := cluster.status(run).get("reason", "")) and reason

    run, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    last_copies.join(cluster, "m2")
    for name in () if is_control else WORKERS:
        last_copies.limit_link(name, max(sizes) / COPYING_S)
    for name in WORKERS:
        cluster.running[name].terminate()
    time.sleep(1)
    last_copies.command(cluster, "resume", run)
    if reason := within(WATCH_S, blames_memory, every=0.5):
        return f"BUG: of a state of {sum(sizes) / 1e6:.0f} MB, beside an idle m2, status says: {reason}"
    return "ok: no pause blames the memory"


play(scene, workers=dict.fromkeys([*WORKERS, "m2"], (1, 1)), coordinators=1)
