"""P71, P73: after a restore a run adopts what it has saved since, also what an earlier release has saved.

Release 0.2 was backed up during a run, which then saved more checkpoints. After the upgrade that backup is
put back. The run must go on from a checkpoint, but their names have no lineage, so it can only begin again.
The control keeps the newer store.

Found by a model, in a reading of journal/saving/adopting-leftovers.md.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, unpack, verdict, within

unpack("open-bugs-unfinished", FOLDER)
cluster = OneHost(FOLDER / "backed-up", "--machines", 2, "--nodes", 2, "--grace", 3)
if not CONTROL:
    (store,) = cluster.dir.rglob("store.sqlite")
    for each in list(store.parent.glob("store.sqlite*")):
        each.unlink()
    (cluster.folder / "backup.sqlite").rename(store)
with cluster:
    backed_up = cluster.saved_gate("r1")
    cluster.must("resume", "r1", "--new-arithmetic")
    if within(25, lambda: cluster.saved_gate("r1") > backed_up):
        verdict(False, f"the run has gone on beyond gate {backed_up}")
    count = len(list(cluster.disks.glob("*/r1/checkpoint-*/*.npz")))
    verdict(True, f"{count} later shards lie on the disks, but: {cluster.status('r1')['reason']}")
