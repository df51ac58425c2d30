"""P66: rebooting a machine costs no work.

A worker gets a notice of 60 s while the only coordinator is paused for 13 s, well within the grace period.
It ends after 10 s with its sites, logs no warning, and the run goes back. Up to 7a6028b3 a node with sites
stayed, and handed them over once the coordinator was back. `Node.leave` in protocol/node/node.py now takes
any silence for a revocation. In the control the coordinator is paused for 5 s.

Found by a model, in an independent test of the fixes to notice.
"""

import signal
import time

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import need, play


def scene(cluster, is_control):
    run = last_copies.long_run(cluster.up(), 60)
    before = cluster.status(run)
    need(len(before["nodes"]) == 2 and not before["restart_count"], "the run is not on both workers")
    cluster.send(signal.SIGSTOP, "c0"), cluster.running["m0"].terminate()
    time.sleep(5 if is_control else 13)
    cluster.send(signal.SIGCONT, "c0")
    last_copies.wait_until_gone(cluster, "m0")
    last_copies.join(cluster, "m0"), time.sleep(5)
    warning = "a" if "stopping before" in (cluster.folder / "m0.log").read_text() else "no"
    for event in cluster.history(run):
        if event["event"] == "restart":
            gates = f"from gate {before['gates_done']} to {event['gate_index']}"
            return f"BUG: m0 left with {warning} warning, and the run went back {gates}: {event['reason']}"
    return "ok: m0 has handed over its sites"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1, grace_s=30)
