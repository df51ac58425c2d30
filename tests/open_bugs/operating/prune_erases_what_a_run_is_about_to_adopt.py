"""P100, P3: pruning erases nothing that the serving store needs or is about to confirm, whenever it is asked.

A series goes on after a backup, and so erases the checkpoints that the backup names. The store is then lost
for good, and the backup is restored. As no other store can be put back, the guide allows pruning, and the
operator does so after `cluster up`. In the control, the operator first waits for `adopted`.

Found by a model, in an independent test of the operator's tools. The cause: `prune` in service/pruning.py
chooses all leftovers, also those that an unfinished run is still reading in order to adopt them.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for, within

with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:

    def has_adopted():
        return any(each["event"] == "adopted" for each in cluster.history(run))

    def count(pattern):
        return len(list(cluster.disks.glob(f"m0/{run}/{pattern}")))

    circuit = brick_file(FOLDER / "circuit.qasm", qubits=12, layers=4000)
    run = cluster.must("submit", circuit, "--max-bond", 32, "--every-layers", 1, "--checkpoint-every", 0.3)
    wait_for("a checkpoint", lambda: cluster.saved_gate(run))
    cluster.must("store", "backup", FOLDER / "backup")
    goal = count("points/*") + 600
    wait_for("more readings", lambda: count("points/*") > goal)
    confirmed, point_count = cluster.suspend(run), count("points/*")
    cluster.down()
    shutil.rmtree(cluster.dir / "coordinator")

    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    if CONTROL:
        wait_for("the adoption", has_adopted)
    cluster.must("store", "prune")
    within(10, has_adopted)
    status = cluster.status(run)
verdict(
    (status["saved_gate_index"] or 0) < confirmed,
    f"gate {confirmed} and {point_count} readings were saved. After pruning, the disks have "
    f"{count('checkpoint-*')} checkpoints and {count('points/*')} readings, and the run is "
    f"{status['state']}: {status['reason'][:70]}",
)
