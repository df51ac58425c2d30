"""P73, P73a: a store that is put back deletes nothing confirmed, unless an operator prunes or a day has
passed.

A folder has a finished ladder with a kept state. A backup of it is restored, and under that backup `run
--dir` adds a cap. The restore is then undone, and the state that the other store has confirmed must still be
served. But `run --dir` prunes its job unasked, although a restore has just set another store aside in that
folder. The control adds the same cap with `cluster up` and `submit`.

Found by a model, in an independent test of the operator's tools. The cause: frontend/execution.py prunes its
job whichever store serves.
"""

import time

from tests.open_bugs.circuit_files import brick_file, exact_z, is_near, z_of_state
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, said, scratch, verdict

with scratch() as folder:
    cluster, path = OneHost(folder, "--machines", 2, "--nodes", 2), brick_file(folder / "circuit.qasm")
    cluster.must("run", path, "--max-bond", "4,8", "--save-state", folder / "first", *cluster.options)
    cluster.must("store", "backup", folder / "earlier")
    with cluster:
        cluster.finish(brick_file(folder / "other.qasm", angle=0.9), "--max-bond", 8)
    cluster.must("store", "backup", folder / "later")

    cluster.must("store", "restore", folder / "earlier")
    if CONTROL:
        with cluster:
            cluster.finish(path, "--max-bond", "4,8,16", "--keep-state", "--key", "run")
            time.sleep(3)
    else:
        cluster.must("run", path, "--max-bond", "4,8,16", "--save-state", folder / "second", *cluster.options)

    cluster.must("store", "restore", folder / "later")
    with cluster:
        done = cluster.call("result", "r1", "--save-state", folder / "again", timeout=45)
    if (z := z_of_state(folder / "again")) is None:
        verdict(
            True, f"nobody has pruned, but the kept state is gone once the restore is undone: {said(done)}"
        )
    verdict(not is_near(z, exact_z(path)), "the kept state is served after the restore was undone")
