"""A run needs the memory of both workers, whose link is cut. It gets nowhere, and keeps small runs queued.

Promised: a run waits longer than 30 s in the queue only while others get on (P37).

Having run out of memory on one worker, the large run has both to itself for a whole turn (`reserve` in
protocol/placement/parties.py), though each of its attempts ends at the link. In the control that is mended
as the large run is submitted.

It takes about three minutes, so the suite skips it. Found by an independent test of a fix, by a model.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, sh, within


def scene(cluster, is_control):
    def submit(seed, qubit_count, depth):
        circuit = cluster.folder / f"{seed}.qasm"
        circuit.write_text(
            head(qubit_count) + text_of(random_gates(random.Random(seed), 0, qubit_count, depth))
        )
        return cluster.submit(circuit, "--max-bond=128", "--precision=double")

    cluster.start(*cluster.workers, options=["--memory=384M"])
    cluster.up()
    first = submit(0, 400, 60)
    need(within(90, lambda: cluster.status(first).get("gates_done", 0) > 300), "the run did not get on")
    sh(f"ip route add blackhole {cluster.hosts['b']}", "a")
    need(within(90, lambda: cluster.status(first).get("attempt", 0) > 1), "the cut was not noticed")
    need(cluster.cli("cancel", first).returncode == 0, "the run was not cancelled")
    if is_control:
        sh(f"ip route del blackhole {cluster.hosts['b']}", "a")
    large = submit(1, 400, 12)
    for seed in range(2, 12):
        time.sleep(15)
        small = submit(seed, 10, 10)
        if not within(90, lambda small=small: cluster.status(small).get("gates_done")):
            return f"BUG: a small run was queued for 90 s, while {cluster.status(large).get('reason')}"
    return "ok: each small run began"


play(scene, workers={"a": (1, 1), "b": (1, 1)}, coordinators=1, grace_s=10)
