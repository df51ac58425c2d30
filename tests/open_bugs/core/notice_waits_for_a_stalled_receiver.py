"""P88: machines that get SIGTERM together take no file's last copy along, if their notice suffices.

Two machines hold both copies of a kept state of 2 MB, on fast links. Four machines stay, and the disks of two
of them stall. `Receivers.follow_up` waits 17 s for the first receiver, asks the second, and then allows no
further race for eight times as long. The sound machines are never asked, and the state leaves with its
holders. With `--one`, a single stalled disk does the same to a notice of 15 s.
Release 0.2 asks another machine every 2 s, and saves the state in both cases. In the control no disk stalls.

The coordinator is drained only so that both copies start on the leavers.
The disks that stall are those that the file's name ranks first, so that the scene does not depend on chance.
"""

import random
import sys
import time

from common import brick, head, need, play, text, wait_for
from xxhash import xxh3_64_intdigest

LEAVERS, STAYING = ["m0", "m1"], ["s0", "s1", "s2", "s3"]
STALLED_COUNT, NOTICE_S = (1, 15) if "--one" in sys.argv else (2, 60)


def shards_on(cluster, names):
    paths = (path for name in names for path in cluster.disk(name).glob("files/*/checkpoint-*/*.npz"))
    return {"/".join(path.parts[-3:]) for path in paths}


def scene(cluster, is_control):
    def wait_for_machines(count):
        def are_up():
            return sum(each["reachable"] for each in cluster.get("/machines")) == count

        need(wait_for(are_up, 90), "the machines did not start")

    cluster.allow_sick_disks()
    cluster.start("c0"), cluster.start(*LEAVERS, options=[f"--notice={NOTICE_S}"]), wait_for_machines(3)
    need(cluster.cli("machine", "drain", "c0").returncode == 0, "no drain")
    (file := cluster.folder / "circuit.qasm").write_text(head(28) + text(brick(random.Random(0), 0, 28, 10)))
    run = cluster.submit(file, "--max-bond=64", "--precision=double", "--keep-state")
    need(wait_for(lambda: cluster.status(run).get("state") == "done", 60), "not done")
    cluster.start(*STAYING), wait_for_machines(7), time.sleep(5)
    shards = need(shards_on(cluster, LEAVERS) - shards_on(cluster, STAYING), "already safe")
    ranked = sorted(STAYING, key=lambda name: xxh3_64_intdigest((name + min(shards)).encode()))
    cures = [] if is_control else [cluster.sicken(name, -3) for name in ranked[:STALLED_COUNT]]
    began = time.monotonic()
    for name in LEAVERS:
        cluster.running[name].terminate()
    for name in LEAVERS:
        cluster.running[name].wait(NOTICE_S + 30)
    took_s = time.monotonic() - began
    cluster.power_cut(*LEAVERS)
    for cure in cures:
        cure()
    time.sleep(8)
    if lost := shards - shards_on(cluster, ["c0", *STAYING]):
        need(wait_for(lambda: cluster.get("/out-of-reach"), 20), "the disks and the leader disagree")
        return f"BUG: they left after {took_s:.0f} s with {len(lost)} of the state's {len(shards)} files"
    return f"ok: the kept state is saved, and they left after {took_s:.0f} s"


play(scene, workers=dict.fromkeys(LEAVERS + STAYING, (1, 1)), coordinators=1, grace_s=10)
