"""P66, P107: rebooting a machine costs no work, and its notice costs no rollback.

A run has a hot spot of short gates, so its next checkpoint is named about 128 layers ahead of the slowest
site. The machine with the cheap sites has given its values to that checkpoint when it gets SIGTERM. It hands
over all its sites within a second or two, but is kept in the attempt until the hot spot reaches the layer.
Its notice runs out, and the whole run goes back. In the control no checkpoint is pending.

By the code, the default wait is up to 75 s, against a notice of 60 s.
The settings here only make the scene short, and
independent of the cores' speed.

Found by a model, in an independent test of the core. The cause: `is_far_off` in protocol/run/haste.py lets
that checkpoint be dropped only if one gate has run for 3 s.
"""

from tests.open_bugs import hot_spot
from tests.open_bugs.private_hosts import need, play


def scene(cluster, is_control):
    cluster.start("m0", "m1", options=["--notice=15"]), cluster.up()
    run = hot_spot.begin(cluster, "--max-unsaved=3600", *["--checkpoint-every=1000"] * is_control)
    before = cluster.status(run)
    need(len(before["nodes"]) == 2 and not before["restart_count"], "the run is not on both machines")
    name = before["nodes"][-1].partition("-")[0]
    took_s = hot_spot.reboot(cluster, name)
    for event in hot_spot.restarts(cluster, run):
        return (
            f"BUG: {name} was kept for {took_s:.0f} s, and the run went back from gate "
            f"{before['gates_done']} to {event['gate_index']}: {event['reason']}"
        )
    return f"ok: {name} left after {took_s:.0f} s, with no rollback"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1)
