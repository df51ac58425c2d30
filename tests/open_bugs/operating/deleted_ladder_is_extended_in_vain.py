"""P51: a confirmed submission ends with its result.

A finished ladder is deleted after a backup, and the backup is restored. It is submitted again with one more
cap. That is confirmed, but no result comes. The control first repeats it with the caps that it had.

Found by a model, in an independent test of a fix. The cause: the new cap reopens the job before
`Mending.finish` in service/mending.py asks `is_deleted_since_backup`, which holds only of a job that is done.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

job = brick_file(FOLDER / "circuit.qasm", layers=12), "--key", "ladder", "--max-bond"
with OneHost(FOLDER, "--machines", 2) as cluster:
    run, _ = cluster.finish(*job, "2,4")
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.must("delete", run)
    wait_for("the erasing", lambda: not list(cluster.disks.glob(f"*/{run}")))
    cluster.down()
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    if CONTROL:
        cluster.finish(*job, "2,4")
    cluster.must("submit", *job, "2,4,8")
    result = cluster.result(run, "--wait", timeout=30)
verdict(isinstance(result, str), f"no result: {result}" if isinstance(result, str) else "it has its result")
