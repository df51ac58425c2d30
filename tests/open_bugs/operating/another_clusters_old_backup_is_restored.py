"""P101: a backup that is another cluster's is refused before anything moves.

A cluster of today's release has finished a job, so its disks have its store's mark. The backup of another
cluster, made while that one ran release 0.1, is restored there. Stores of 0.1 have no id, and the restore
then skips its check, although the migration can work that id out. The control's other cluster has today's
release.

Found by a model, in an independent test of the operator's tools. The cause: `_check_is_of_this_cluster` in
launch/backups.py passes if the backup has no id.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict

unpack("open-bugs", FOLDER)
other = OneHost(FOLDER / "two-runs", "--machines", 2, "--nodes", 2)
if CONTROL:
    with other:
        other.must("runs")
other.must("store", "backup", FOLDER / "backup")
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    cluster.finish(brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8)
done = cluster.call("store", "restore", FOLDER / "backup")
verdict(
    done.returncode == 0, f"restoring another cluster's backup exits with {done.returncode}: {said(done)}"
)
