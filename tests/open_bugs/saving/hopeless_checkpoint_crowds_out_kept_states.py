"""P88: machines that get SIGTERM take no file's last copy along, if their notice suffices.

The last worker holds the only copies of kept states, which its link carries in half of its notice. It also
runs a job whose state cannot cross that link in time. protocol/leader/departures.py makes the kept states
give way to that checkpoint for 30 s, whatever its size and the notice are. So neither is saved: confirmed
data is lost for work that could be done again. In the control the job is cancelled first.

The coordinators are drained for a while only so that both copies of the states start on the workers.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, sh
from tests.open_bugs.scenes import file_of, wait_for

NOTICE_S, STATE_COUNT, RATE = 30, 3, "8mbit"


def shards_on(cluster, names, runs):
    folders = (cluster.disk(name) / "files" / run for name in names for run in runs)
    paths = (path for folder in folders for path in folder.glob("checkpoint-*/*.npz"))
    return {path.parts[-3:]: path.stat().st_size for path in paths}


def scene(cluster, is_control):
    def submit(qubits, depth, seed, *options):
        file = file_of(head(qubits) + text_of(random_gates(random.Random(seed), 0, qubits, depth)))
        return cluster.submit(file, "--max-bond=64", "--precision=double", *options)

    def tell_coordinators(word):
        for name in cluster.coordinators:
            need(cluster.cli("machine", word, name).returncode == 0, f"no {word}")

    cluster.start(*cluster.workers, options=[f"--notice={NOTICE_S}"])
    cluster.up(), tell_coordinators("drain")
    kept = [submit(48, 10, seed, "--keep-state") for seed in range(STATE_COUNT)]
    wait_for("the kept states", lambda: all(cluster.status(run).get("state") == "done" for run in kept))
    tell_coordinators("serve")
    cluster.kill("m1")
    run = submit(280, 200, 0, "--checkpoint-every=1000")
    wait_for("full bonds", lambda: cluster.status(run).get("gates_done", 0) > 140 * 9)
    if is_control:
        need(cluster.cli("cancel", run).returncode == 0, "not cancelled")
    shards = shards_on(cluster, ["m0"], kept)
    need(shards and not shards_on(cluster, cluster.coordinators, kept), "the states are safe already")
    sh(f"tc qdisc add dev eth0 root tbf rate {RATE} burst 128k latency 200ms", "m0")
    began = time.monotonic()
    cluster.running["m0"].terminate(), cluster.running["m0"].wait(NOTICE_S + 30)
    took = f"it left after {time.monotonic() - began:.0f} s"
    cluster.kill("m0"), time.sleep(2)
    lost = {shard[0] for shard in shards.keys() - shards_on(cluster, cluster.coordinators, kept).keys()}
    states = f"{len(kept)} kept states ({sum(shards.values()) / 1e6:.0f} MB in all)"
    if lost:
        saved = cluster.status(run).get("saved_gate_index")
        return f"BUG: {took} with {len(lost)} of {states}, and the running job has saved gate {saved}"
    return f"ok: {took}, and its {states} are saved"


play(scene, workers={"m0": (3, 1), "m1": (1, 1)}, grace_s=300)
