"""P66, P107: when all workers are stopped, their runs are suspended to a checkpoint, at no cost of work.

Two workers hold 96 MB of finished runs' kept states. They are stopped one after the other, and a run is under
way on the second. Its checkpoint would cross that machine's link of 8 Mbit/s in 4 s. But the old states are
now copied to the coordinators from the first moment, and `Term._transfers` puts them ahead of the checkpoint,
which is a last copy too. They fill each receiver's four places until the notice is up, and the run goes back.
Release 0.2 saves the checkpoint first. In the control the finished runs keep no states.

The coordinators are drained for a while only so that both copies of the states start on the workers.
"""

import random
import time

import hot_spot
from common import brick, head, need, play, sh, text, wait_for


def scene(cluster, is_control):
    def tell_coordinators(word):
        for name in cluster.coordinators:
            need(cluster.cli("machine", word, name).returncode == 0, f"no {word}")

    cluster.up(), tell_coordinators("drain")
    file = cluster.folder / "circuit.qasm"
    for seed in range(16):
        file.write_text(head(56) + text(brick(random.Random(seed), 0, 56, 10)))
        cluster.submit(file, "--max-bond=64", "--precision=double", *["--keep-state"] * (not is_control))
    need(wait_for(lambda: all(each["state"] == "done" for each in cluster.get("/runs")), 90), "not done")
    tell_coordinators("serve"), time.sleep(3)
    for name in cluster.workers:
        sh("tc qdisc add dev eth0 root tbf rate 8mbit burst 128k latency 200ms", name)
    cluster.running["m1"].terminate(), cluster.running["m1"].wait(90), cluster.kill("m1")

    file.write_text(head(20) + text(brick(random.Random(1), 0, 20, 1000)))
    run = cluster.submit(file, "--max-bond=128", "--precision=double", "--checkpoint-every=200")
    need(wait_for(lambda: cluster.status(run).get("gates_done"), 60), "the run did not begin")
    time.sleep(5)
    before = cluster.status(run)
    took_s = hot_spot.reboot(cluster, "m0")
    (event,) = hot_spot.restarts(cluster, run)
    if not event["gate_index"]:
        return f"BUG: it saved nothing in {took_s:.0f} s: back from gate {before['gates_done']} to 0"
    return f"ok: it left after {took_s:.0f} s, and the run went on from gate {event['gate_index']}"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, grace_s=90)
