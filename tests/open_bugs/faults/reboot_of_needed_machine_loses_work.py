"""P66, P107: rebooting a machine costs no work, and its notice costs no rollback.

A state of 315 MB runs on two workers. m0 has 450 MiB of memory and m1 has 3 GiB, so the run needs m1. Before
the first checkpoint is due, m1 gets SIGTERM, and is started again once it has stopped. Its 60 s of notice are
ample for a checkpoint. In the control m0 has 3 GiB too, and can take all sites.

Found by a model, in an independent test of long runs under faults.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play
from tests.open_bugs.scenes import within


def scene(cluster, is_control):
    (
        cluster.start("m0", options=["--memory=3G" if is_control else "--memory=450M"]),
        cluster.start("m1", options=["--memory=3G"]),
    )
    cluster.up()
    (file := cluster.folder / "circuit.qasm").write_text(
        head(600) + text_of(random_gates(random.Random(1), 0, 600, 80))
    )
    run = cluster.submit(file, "--max-bond=128", "--precision=double", "--checkpoint-every=100")
    before = need(
        within(90, lambda: (s := cluster.status(run)).get("gates_done", 0) > 10_000 and s),
        "the run is too slow",
    )
    need("m1-0" in before["nodes"] and not before["restart_count"], "the run is not under way on m1")
    began = time.monotonic()
    cluster.running["m1"].terminate()
    cluster.running["m1"].wait(90)
    took_s = time.monotonic() - began
    cluster.kill("m1"), cluster.start("m1")
    time.sleep(5)
    need(
        within(90, lambda: (s := cluster.status(run)).get("phase") == "gates" and s["state"] == "running"),
        "the run did not go on",
    )
    for event in cluster.history(run):
        if event["event"] == "restart" and event["gate_index"] < 0.8 * before["gates_done"]:
            return (
                f"BUG: m1 left after {took_s:.0f} s of its notice, and the run went back"
                f" from gate {before['gates_done']} to {event['gate_index']}: {event['reason']}"
            )
    return f"ok: m1 left after {took_s:.0f} s, and the run lost no work"


play(scene, workers={"m0": (1, 1), "m1": (1, 2)})
