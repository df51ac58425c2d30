"""P73a: `store backup` replaces only an earlier backup of the same store.

A nightly backup always goes to the same file, and has the finished job r2. The coordinator's disk then comes
back as an old snapshot, which lacks r2. The next nightly backup replaces the newer one, which was the only
store that knew r2, since it compares only the stores' ids. The control leaves that nightly backup out.

Found by a model, in an independent test of the operator's tools. The cause: `_check_may_replace` in
launch/backups.py does not compare how far the stores have got.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, scratch, verdict

with scratch() as folder:
    cluster, nightly = OneHost(folder, "--machines", 2, "--nodes", 2), folder / "nightly"
    with cluster:
        cluster.finish(brick_file(folder / "first.qasm"), "--max-bond", 8)
    shutil.copytree(cluster.dir / "coordinator", folder / "snapshot")
    with cluster:
        run, before = cluster.finish(brick_file(folder / "second.qasm", angle=0.9), "--max-bond", 8)
        cluster.must("store", "backup", nightly)

    shutil.rmtree(cluster.dir / "coordinator")
    shutil.copytree(folder / "snapshot", cluster.dir / "coordinator")
    with cluster:
        if not CONTROL:
            cluster.call("store", "backup", nightly)
    cluster.must("store", "restore", nightly)
    if isinstance(after := cluster.result(run), str):
        verdict(True, f"the newer backup was replaced, and no store knows the finished job any more: {after}")
    verdict(after["observables"] != before["observables"], "the backup still has the finished job")
