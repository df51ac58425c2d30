"""P82, P73a, D38, D41: a restore erases nothing, and an earlier release can open its restored store.

Release 0.1 finishes r1, today's `store backup` is made, and 0.1 finishes r2. Today's `store restore` puts the
backup back, and 0.1 is started on it and asked for nothing. Then the restore is undone, and r2 must be
served. The restore raises the last job's number by 100,000, and releases before 0.2 erase every run up to
that number which their store lacks. The control puts back a plain copy of the same store instead.
"""

import shutil

from common import BONDCHAIN, IS_CONTROL, OneHost, circuit, release, scratch, verdict, within

with (
    scratch() as folder,
    OneHost(folder, "--machines", 2, "--nodes", 2, program=release("5b088a6")) as cluster,
):
    cluster.finish(circuit(folder / "first.qasm"), "--max-bond", 8)
    cluster.down()
    cluster.must("store", "backup", folder / "earlier", program=BONDCHAIN)
    shutil.copytree(cluster.dir / "coordinator", folder / "copy")
    cluster.up()
    run, before = cluster.finish(circuit(folder / "second.qasm", angle=0.9), "--max-bond", 8)
    cluster.down()
    cluster.must("store", "backup", folder / "later", program=BONDCHAIN)
    if IS_CONTROL:
        shutil.rmtree(cluster.dir / "coordinator")
        shutil.copytree(folder / "copy", cluster.dir / "coordinator")
    else:
        cluster.must("store", "restore", folder / "earlier", program=BONDCHAIN)
    cluster.up()
    within(5, lambda: not any(cluster.dir.glob(f"machines/*/{run}")))
    cluster.down()

    cluster.program = BONDCHAIN
    cluster.must("store", "restore", folder / "later")
    if isinstance(after := cluster.result(run), str):
        copy_count = len(list(cluster.dir.glob(f"machines/*/{run}")))
        verdict(True, f"with the restore undone, {run} is on {copy_count} disks, and has no result: {after}")
    verdict(after["observables"] != before["observables"], f"{run} is served after the restore was undone")
