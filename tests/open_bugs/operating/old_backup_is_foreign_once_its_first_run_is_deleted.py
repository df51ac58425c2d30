"""P73a: an earlier release's backup is restored as it is, and today's release upgrades it as it starts.

Release 0.1 has finished r1 and r2, and is backed up. r1 is deleted, and the cluster is upgraded. The store's
id is worked out from its oldest run, so the backup gets another id than the disks' marks have. `store
restore` takes it, but the cluster then calls its own disks another store's. The control deletes nothing.

Found by a model, in an independent test of the operator's tools. The cause: `_store_id` in
protocol/migration.py goes by the oldest run.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict

unpack("open-bugs", FOLDER)
OneHost(FOLDER / "two-runs").must("store", "backup", FOLDER / "backup")
cluster = OneHost(FOLDER / ("two-runs" if CONTROL else "first-deleted"), "--machines", 2, "--nodes", 2)
job = brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8
with cluster:
    cluster.finish(*job)
done = cluster.call("store", "restore", FOLDER / "backup")
if done.returncode:
    verdict(True, f"the cluster's own backup is refused: {said(done)}")
with cluster:
    done = cluster.call("submit", *job, timeout=40)
verdict(
    done.returncode != 0, f"under the cluster's own backup, a submission gets: {done.stdout or said(done)}"
)
