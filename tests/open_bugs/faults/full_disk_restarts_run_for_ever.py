"""P10, P32, P77a: a full disk costs only time. operating.md: if checkpoints do not fit on the disks, "the run
goes on".

A state of 315 MB runs on two workers. m0 has 450 MiB of memory and m1 has 3 GiB, so the run needs m1. The
disk of m1 has only 64 MiB free, so its part of a checkpoint does not fit. The other four disks are empty.
Nothing is killed or cut off. The run should end, as its answer needs no checkpoint and no room on m1. We
watch until it has been rolled back three times to the same gate. In the control m1 has room.

Found by a model, in an independent test of long runs under faults.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, sh
from tests.open_bugs.scenes import within


def scene(cluster, is_control):
    cluster.start("m0", options=["--memory=450M"]), cluster.start("m1", options=["--memory=3G"])
    cluster.up()
    (file := cluster.folder / "circuit.qasm").write_text(
        head(600) + text_of(random_gates(random.Random(1), 0, 600, 80))
    )
    if not is_control:
        sh(f"mount -o remount,size=64m {cluster.disk('m1')}")
    run, began, furthest = cluster.submit(file, "--max-bond=128", "--precision=double"), time.monotonic(), 0
    while (took_s := time.monotonic() - began) < 600:
        status = need(within(20, lambda: cluster.status(run)), "no status")
        furthest = max(furthest, status["gates_done"])
        if status["state"] == "done":
            return f"ok: the run ended after {took_s:.0f} s and {status['restart_count']} restarts"
        restarts = [each for each in cluster.history(run) if each["event"] == "restart"][-3:]
        goes_round = len(restarts) == 3 and len({each["gate_index"] for each in restarts}) == 1
        if goes_round or status["state"] == "failed" or status["set_aside"]:
            break
        time.sleep(0.5)
    return (
        f"BUG: with one full disk the run has not ended after {took_s:.0f} s. It never got beyond gate "
        f"{furthest} of {status['gate_count']}, "
        f"and went back to gates {[each['gate_index'] for each in restarts]}: "
        f"{restarts[-1]['reason'] if restarts else status['reason']}"
    )


play(scene, workers={"m0": (1, 1), "m1": (1, 2)})
