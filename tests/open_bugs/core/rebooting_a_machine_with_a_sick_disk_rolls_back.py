"""Rebooting or draining a machine costs no work, and no rollback.

A state of 103 MB runs on two workers with 450 MiB each. Either has room for all its gates. The disk of m1 fails, so
the operator stops m1. Its sites could go over the network in a second. But `with_enough_memory` in
protocol/run/eligibility.py guesses that they do not fit, and suspends the run to a checkpoint, without asking
whether the leaver's own disk can take one. The notice runs out, and all unsaved work is lost.
With `--drain`, m1 is drained instead, with the same loss. In the control the disk is sound.
"""

# ruff: noqa: E501

import random
import sys

from common import brick, head, need, play, text, wait_for


def scene(cluster, is_control):
    cluster.allow_sick_disks()
    cluster.start("m0", "m1", options=["--memory=450M", "--notice=30"])
    cluster.up()
    file = cluster.folder / "circuit.qasm"
    file.write_text(head(210) + text(brick(random.Random(1), 0, 210, 400)))
    run = cluster.submit(file, "--max-bond=128", "--precision=double", "--checkpoint-every=100")
    need(wait_for(lambda: cluster.status(run).get("gates_done", 0) > 2000, 90), "the run is too slow")
    before = cluster.status(run)
    need(len(before["nodes"]) == 2 and not before["restart_count"], "the run is not on both machines")
    if not is_control:
        cluster.sicken("m1", -1)
    if "--drain" in sys.argv:
        need(cluster.cli("machine", "drain", "m1").returncode == 0, "the drain was refused")
    else:
        cluster.running["m1"].terminate()
    if not wait_for(lambda: cluster.status(run).get("nodes") == ["m0-0"], 90):
        status = cluster.status(run)
        return f"BUG: after 90 s the run has not left m1, and is {status['state']}: {status['reason']}"
    for event in cluster.history(run):
        if event["event"] == "restart" and event["gate_index"] < 0.8 * before["gates_done"]:
            return f"BUG: the run went back from gate {before['gates_done']} to {event['gate_index']}: {event['reason']}"
    return "ok: the run has left m1, and lost no work"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1)
