"""A full or failing disk on one machine costs only time, and every run shows a sign of life within 30 s.

A state of 67 MB, with a time series, runs on two workers with 450 MiB each. Either can finish it alone. The disk of m0 fills up.
The run then saves nothing more, and at its next reading it waits for that disk for ever.
`with_enough_memory` in protocol/run/eligibility.py keeps a sick machine if five times the state exceeds 80% of
the others' usable memory. That is only a guess, but `why_reading_must_wait` excuses the wait without a limit,
so the others are never tried. In the control m0 is killed as well, and the run ends on m1.
"""

# ruff: noqa: E501

import random
import time

from common import brick, head, need, play, text, wait_for

STILL_S = 60


def scene(cluster, is_control):
    cluster.start("m0", "m1", options=["--memory=450M"])
    cluster.up()
    file = cluster.folder / "circuit.qasm"
    file.write_text(head(140) + text(brick(random.Random(1), 0, 140, 60)))
    run = cluster.submit(
        file, "--max-bond=128", "--precision=double", "--checkpoint-every=2", "--every-layers=20"
    )
    need(wait_for(lambda: cluster.status(run).get("gates_done", 0) > 1400, 90), "the run is too slow")
    need(len(cluster.status(run)["nodes"]) == 2, "the run is not on both machines")
    cluster.fill("m0")
    if is_control:
        cluster.kill("m0")
    before, moved = None, time.monotonic()
    while time.monotonic() - moved < STILL_S:
        status = need(wait_for(lambda: cluster.status(run), 20), "no status")
        if status["state"] == "done":
            return "ok: the run has ended"
        if status["gates_done"] != before:
            before, moved = status["gates_done"], time.monotonic()
        time.sleep(0.3)
    return (
        f"BUG: the run has stood still for {STILL_S} s, with {status['saved_gate_index']} of {before} gates saved, "
        f"although m1 could finish it alone: {status['reason']}"
    )


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1)
