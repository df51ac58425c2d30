"""Status says that a checkpoint is saved on two machines, while it also says that no machine has it.

Promised: status does not guess (P33), and a checkpoint counts only while it is on two machines (P2).

A run's checkpoints are removed from both disks while the cluster is down. The control removes nothing.

Found in the project's own records.
"""

import shutil

from tests.open_bugs.circuit_files import long_circuit
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, scratch, verdict, wait_for

with scratch() as folder, OneHost(folder, "--machines", 2, "--nodes", 2, "--grace", 3) as cluster:
    run = cluster.must("submit", long_circuit(folder / "a.qasm"), "--max-bond", 32, "--checkpoint-every", 1)
    cluster.save_more(run, 2)
    cluster.down()
    for each in () if CONTROL else list(cluster.disks.glob(f"*/{run}/checkpoint-*")):
        shutil.rmtree(each)
    cluster.up()
    wait_for("the leader to look", lambda: CONTROL or "missing" in cluster.status(run).get("reason", ""))
    now = cluster.status(run)
    claimed = now["saved_on_machines"] if now["saved_gate_index"] else 0
    real = max(map(len, cluster.copies(f"{run}/checkpoint-*/*.npz").values()), default=0)
    verdict(
        (claimed or 0) > real,
        f"status has gate {now['saved_gate_index']} saved on {claimed} machines, and {real} have it",
    )
