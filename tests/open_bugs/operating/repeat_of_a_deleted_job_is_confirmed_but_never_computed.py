"""A restore brings back a deleted job. Its repeat is confirmed while one machine is off, and no result comes.

Promised: "repeat its submission: that saves its circuit again, and a job that the backup has as done is
computed again" (docs/operating/store.md). A confirmed submission ends with its result (P51), and the cluster
recovers from a fault by itself (P45).

`is_deleted_since_backup` (protocol/cluster/losses.py) is false while any holder of a reading is off, so
`Mending.finish` (service/mending.py) confirms the job as `done`. Nothing looks again when that machine is
back without the files. In the control, it is back before the repeat.

Found by an independent test of the core, by a model.
"""

import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, main, wait_for


def scene():
    job = brick_file(FOLDER / "a.qasm", 10, 6), "--max-bond=8", "--key=k"
    with Fixed(FOLDER, ["a", "b"]) as cluster:
        cluster.up()
        run, _ = cluster.finish(*job)
        wait_for("third copies", lambda: len(list(cluster.disks.glob(f"*/{run}/points/*"))) == 3)
        time.sleep(2)
        cluster.must("store", "backup", FOLDER / "backup")
        cluster.must("delete", run)
        wait_for("the deletion", lambda: not any(cluster.disks.glob(f"*/{run}")))
        cluster.kill(*cluster.hosts)
        cluster.must("store", "restore", FOLDER / "backup", "--name=head1")
        cluster.up("head1", "a", *["b"] * CONTROL)
        if (again := cluster.call("submit", *job)).returncode:
            return CONTROL, "the repeat is not confirmed"
        if not CONTROL:
            cluster.up("b")
        result = cluster.result(again.stdout.strip(), "--wait", timeout=25)
        if isinstance(result, dict):
            return False, "the job was computed again"
        return True, f"25 s after all are up, the job is {cluster.status(run)['state']}, and: {result}"


main(scene)
