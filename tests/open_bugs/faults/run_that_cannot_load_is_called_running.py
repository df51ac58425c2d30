"""P35: a run that does nothing is called `running` for 15 s at most.

A run of 350 MB is suspended. The disk of m1 loses its shards and fills, and the run is resumed. m1 cannot
load, and has reported its disk. Yet the run is called `running` for as long as the slowest load could take
(`_check_idleness` in protocol/run/health.py). In the control the disk has room.

Found by a model that tested the core.
"""

import random
import shutil
import time

from tests.open_bugs import last_copies
from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import play, sh
from tests.open_bugs.scenes import file_of, wait_for

QUBITS, LONGEST_STILL_S = 1200, 17


def scene(cluster, is_control):
    cluster.start("c0"), last_copies.join(cluster, *cluster.workers, options=["--memory=384M"])
    pairs = (i for layer in range(9, 100) for i in range(layer % 2, QUBITS - 1, 2))
    text = head(QUBITS) + text_of(random_gates(random.Random(1), 0, QUBITS, 9))
    file = file_of(text + "".join(f"h q[{i}];cx q[{i}],q[{i + 1}];\n" for i in pairs))
    run = cluster.submit(file, "--max-bond=96", "--precision=double")
    wait_for("full bonds", lambda: cluster.status(run).get("gates_done", 0) > 7 * QUBITS)
    last_copies.command(cluster, "suspend", run)
    wait_for("the suspension", lambda: (now := cluster.status(run)) and not now["nodes"])
    saved, disk = cluster.status(run)["gates_done"], cluster.disk("m1")
    for shard in list(disk.glob("files/r*/checkpoint-*/*.npz")):
        shard.unlink()
    if not is_control:
        sh(f"mount -o remount,size={shutil.disk_usage(disk).used + 2**20} {disk}")
    cluster.call(f"/runs/{run}", "PATCH", {"suspended": False})
    moved_s, gates = time.monotonic(), saved
    while time.monotonic() - moved_s < LONGEST_STILL_S:
        time.sleep(1)
        now = wait_for("a status", lambda: cluster.status(run))
        if now["phase"] == "gates" or "m1" in now["reason"]:
            return f"ok: it is {now['state']} at gate {now['gates_done']} {now['reason']}"
        if now["state"] != "running" or now["gates_done"] != gates:
            moved_s, gates = time.monotonic(), now["gates_done"]
    return f"BUG: it is called running for {LONGEST_STILL_S} s at gate {gates}"


play(scene, workers=dict.fromkeys(["m0", "m1", "m2"], (1, 1)), coordinators=1)
