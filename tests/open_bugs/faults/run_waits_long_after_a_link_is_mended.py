"""A run needs the memory of both workers. Their link is cut and mended, and the run stands still long after.

Promised: a run shows a sign of life within 30 s of a fault's end (P36).

Each attempt that is given up for the link has a machine avoided for longer (`_time_out` in
protocol/run/health.py), and nothing tries the link meanwhile. The run fills the other one, and waits.
The link is mended as the first wait after a minute begins. In the control it is mended after 10 s.

It takes about four minutes, so the suite skips it. Found by an independent test of the core, by a model.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, sh, within


def scene(cluster, is_control):
    cluster.start(*cluster.workers, options=["--memory=384M"])
    circuit = cluster.up().folder / "a.qasm"
    circuit.write_text(head(400) + text_of(random_gates(random.Random(1), 0, 400, 60)))
    run = cluster.submit(circuit, "--max-bond=128", "--precision=double")
    need(within(90, lambda: cluster.status(run).get("gates_done", 0) > 1500), "the run did not get on")

    def reason():
        return cluster.status(run).get("reason", "")

    sh(f"ip route add blackhole {cluster.hosts['b']}", "a")
    time.sleep(10 if is_control else 60)
    need(is_control or within(150, lambda: "may need the memory" in reason()), "the run did not wait")
    sh(f"ip route del blackhole {cluster.hosts['b']}", "a")
    mended_s, gates = time.monotonic(), cluster.status(run)["gates_done"]
    while (waited_s := time.monotonic() - mended_s) < 200:
        if gates < (gates := cluster.status(run).get("gates_done", gates)):
            break
        time.sleep(0.5)
    return f"{'BUG' if waited_s > 30 else 'ok'}: the first sign of life came after {waited_s:.0f} s"


play(scene, workers={"a": (1, 1), "b": (1, 1)}, coordinators=1)
