"""P11, P66: what is dead leaves the disks, and a machine can be drained.

Every copy of a batch of a cancelled extension is damaged. The job needs none of it, but a drain never ends.
The control damages nothing.

Found by a model, in an independent test of the operator's tools.
"""

# The bug needs a race to be won, so the expected failure is not strict.

import time

from tests.open_bugs.circuit_files import QELIB, brickwork
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, main, no_scene, said, wait_for


def scene():
    layers = "\n".join(brickwork(8, 3, 0.7))
    text = (
        QELIB + "qreg q[8];creg c[8];\n" + "".join(f"{layers}measure q[{k}]->c[{k}];" for k in range(8)) * 2
    )
    with OneHost(FOLDER, "--machines", 3, "--grace", 2) as cluster:
        job = file_of(text + layers), "--key", "mine", "--max-bond", 8, "--seed", 1, "--shots"
        run, before = cluster.finish(*job, 16)

        def batches():
            return {path.name for path in cluster.disks.glob(f"*/{run}/points/*") if path.suffix != ".part"}

        needed = batches()
        cluster.must("submit", *job, 20000)
        wait_for("more shots", lambda: cluster.status(run).get("shots_done", 0) > 16)
        cluster.must("cancel", run)
        time.sleep(4)
        spare = batches() - needed or no_scene("no spare batch")
        for path in () if CONTROL else cluster.disks.glob(f"*/{run}/points/{min(spare)}"):
            data = path.read_bytes()
            path.write_bytes(bytes([data[0] ^ 1]) + data[1:])
        if not CONTROL:
            wait_for("the verdict", lambda: any(each["event"] == "lost" for each in cluster.history(run)))
        after = cluster.result(run, "--wait", timeout=20)
        if isinstance(after, str) or after["observables"] != before["observables"]:
            return True, f"the result has changed: {after if isinstance(after, str) else 'other values'}"
        drain = cluster.call("machine", "drain", "m1", "--wait", timeout=30)
        why = cluster.machines()["m1"]["why_not_drained"]
        return drain.returncode != 0, f"the drain exits with {drain.returncode}: {why or said(drain)}"


main(scene)
