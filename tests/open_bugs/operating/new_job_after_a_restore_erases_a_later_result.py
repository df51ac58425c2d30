"""After `store restore`, the first release gives a number again, and erases the result that had it.

Promised: the files of later jobs stay on the disks, and the next job's number is 100,000 higher. The restore
itself says `The next run is r100002`, and the backup's release can open what is restored.

`restoring_changes` leaves the skip to the migration. Until then the old release calls its next job r2, and
takes the readings in that folder for abandoned ones. With the restore undone, the finished r2 has to be
computed again from gate 0. In the control, no job is submitted under the backup.
"""

import time
from pathlib import Path

from common import BONDCHAIN, IS_CONTROL, OneHost, circuit, no_scene, release, scratch, verdict

with scratch() as folder:
    cluster = OneHost(folder, "--nodes", 1, program=release("b0c0a14"))
    for name, angle in ("older", 0.3), ("newer", 0.7):
        with cluster:
            run, _ = cluster.finish(circuit(folder / f"{name}.qasm", angle=angle), "--max-bond", 16)
        cluster.must("store", "backup", folder / name, program=BONDCHAIN)
    readings = list(cluster.dir.glob(f"machines/*/{run}/points/*")) or no_scene(f"{run} has no readings")

    cluster.must("store", "restore", folder / "older", program=BONDCHAIN)
    with cluster:
        new_run = "none"
        if not IS_CONTROL:
            new_run, _ = cluster.finish(circuit(folder / "other.qasm", angle=1.1), "--max-bond", 16)
        time.sleep(3)

    count = sum(map(Path.exists, readings))
    verdict(
        not count, f"the job under the backup was {new_run}, and the finished {run} has {count} readings left"
    )
