"""P66: on SIGTERM nodes suspend their runs to a checkpoint if no machine is left, at no cost of work.

A run has a hot spot of short gates, and both its workers get SIGTERM. The leader does not know how long the
notice lasts. It waits for a checkpoint that the hot spot may need a quarter of `--max-unsaved` to reach,
although values are retained at a layer a few seconds away. The notice runs out, and nothing is saved.
In the control `--max-unsaved` is small, and the same notice is ample for the same run.

By the code, the default wait is up to 75 s, against a notice of 60 s.

Found by a model, in an independent test of the core. The cause: `nearer_layer` in protocol/run/run_ahead.py
aims at the fastest site's layer, and protocol/run/chain.py hurries only an owner's suspension.
"""

from tests.open_bugs import hot_spot
from tests.open_bugs.private_hosts import play


def scene(cluster, is_control):
    cluster.start("m0", "m1", options=["--notice=20"]), cluster.up()
    run = hot_spot.begin(cluster, "--checkpoint-every=100", f"--max-unsaved={20 if is_control else 3600}")
    before = cluster.status(run)
    took_s = hot_spot.reboot(cluster, "m0", "m1")
    (event,) = hot_spot.restarts(cluster, run)
    if not event["gate_index"]:
        return f"BUG: they saved nothing in {took_s:.0f} s: back from gate {before['gates_done']} to 0"
    return f"ok: they left after {took_s:.0f} s, and the run went on from gate {event['gate_index']}"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1)
