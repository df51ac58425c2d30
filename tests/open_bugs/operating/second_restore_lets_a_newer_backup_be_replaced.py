"""A store that lacks a finished job replaces the only backup that has it, once it has been restored itself.

Promised: a store that has been put back does not replace a backup that knows more.

The coordinator's disk comes back as an old snapshot. The operator backs that store up and restores it, as to
change the coordinators. If two stores differ in their last restore, `_knows_more` compares only the dates of
the backups, and not their jobs. In the control there is no restore.
"""

import shutil

from common import IS_CONTROL, OneHost, circuit, scratch, verdict

with scratch() as folder:
    job, nightly = (circuit(folder / "a.qasm"), "--max-bond", 16), folder / "nightly"
    with OneHost(folder, "--nodes", 1) as cluster:
        cluster.finish(*job)
    shutil.copytree(store := cluster.dir / "coordinator", folder / "snapshot")
    with cluster:
        run, _ = cluster.finish(*job)
    cluster.must("store", "backup", nightly)

    shutil.rmtree(store)
    shutil.copytree(folder / "snapshot", store)
    if not IS_CONTROL:
        cluster.must("store", "backup", folder / "moved")
        cluster.must("store", "restore", folder / "moved", "--keep-tokens")
    code = cluster.call("store", "backup", nightly).returncode

    cluster.must("store", "restore", nightly)
    with cluster:
        is_lost = isinstance(cluster.result(run, timeout=15), str)
    verdict(is_lost, f"`store backup` exited with {code}, and the file {'lacks' if is_lost else 'has'} {run}")
