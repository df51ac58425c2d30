"""P33: status does not guess.

The link between a cluster's only two workers breaks for a few seconds, and is mended. A run that needs the
memory of both is submitted afterwards. The workers still count as apart, so it runs out of memory on one of
them, twice. Then it is `queued`, "waiting for nodes of its own", although both are idle (`_try_to_start` in
protocol/run/controller.py). Nothing tries the link meanwhile, so that lasts until 12 grace periods after the
break (protocol/cluster/broken_links.py). In the control the link never breaks.

Found by an independent test of links that wait for room, by a model.
"""

import random

from tests.open_bugs import last_copies
from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import play, sh
from tests.open_bugs.scenes import file_of, wait_for, within

QUBITS, WATCH_S = 780, 15


def scene(cluster, is_control):
    cluster.start("c0"), last_copies.join(cluster, "m0", "m1", options=["--memory=400M"])
    other = last_copies.long_run(cluster, 40)
    if not is_control:
        sh(f"ip route add blackhole {cluster.hosts['m1']}", "m0")
        wait_for("the pause", lambda: "cut off" in cluster.status(other).get("reason", ""))
    last_copies.command(cluster, "cancel", other)
    sh("ip route flush type blackhole", "m0")
    file = file_of(head(QUBITS) + text_of(random_gates(random.Random(0), 0, QUBITS, 9)))
    run = cluster.submit(file, "--max-bond=64", "--precision=double", "--checkpoint-every=1000")

    def is_done():
        return cluster.status(run).get("state") == "done"

    def stays_queued():
        return not within(WATCH_S, lambda: cluster.status(run).get("state") != "queued")

    wait_for("an outcome", lambda: is_done() or stays_queued())
    if is_done():
        return "ok: the run is done"
    return (
        f"BUG: on an idle, sound cluster, a run was queued for {WATCH_S} s: {cluster.status(run)['reason']}"
    )


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1, grace_s=10)
