"""P11, P56: a deleted job's files leave the disks.

A power cut ends a sweep's coordinator, and a moment later its nodes. One machine is late to come back, and by
then the sweep has been cancelled and deleted. All that machine's files of it stay, and are copied to another
disk, until an operator prunes strays. No store was ever put back. The control suspends it before the cut.

Found by a model, in an independent test of the fixes to stores. The cause: `KnownWork.covers` in
protocol/cluster/tombstones.py takes any batch that was written but not saved for a newer store's.
"""

import numpy as np

from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, verdict, wait_for, within

STEP = "".join(f"rx(t) q[{at}]; cp(1.1) q[{at}], q[{at + 1}];\n" for at in range(11))
circuit = file_of('OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float t;\nqubit[12] q;\n' + 6 * STEP)
np.save(table := FOLDER / "table.npy", np.linspace(0.2, 1.2, 6000)[:, None])
with Fixed(FOLDER, "ab") as cluster:

    def files(machine="*"):
        return set(cluster.disks.glob(f"{machine}/{run}/*/*"))

    def start_all_but_a():
        cluster.start("head1")
        cluster.start("b", options=("--nodes", 0))
        cluster.wait_until_heard("head1", "b")

    cluster.start("a")
    start_all_but_a()
    run = cluster.must("submit", circuit, "--max-bond=16", f"--parameters={table}", "--observe=Z0")
    wait_for("a batch", lambda: any(each["event"] == "batch" for each in cluster.history(run)))
    if CONTROL:
        cluster.suspend(run)
    cluster.kill("head1")
    before = files("a")
    within(0 if CONTROL else 20, lambda: any(path.suffix == ".batch" for path in files("a") - before))
    cluster.kill(*"ab")

    start_all_but_a()
    cluster.must("cancel", run)
    cluster.must("delete", run)
    cluster.up("a")
    within(20, lambda: not files())
    verdict(files(), f"files of the deleted job: { ({name: len(files(name)) for name in cluster.hosts}) }")
