"""Make data/open-bugs-unfinished.tar.xz: two clusters of release 0.2, with a job that it has left unfinished.

    .venv/bin/python -m tests.release.make_unfinished_jobs COMMAND_OF_24e3b521

make_run_folders.py says how to get such a command. The keys in the archive open nothing but these folders.
"""

import json
import sqlite3
import sys
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from qiskit import QuantumCircuit, qpy
from qiskit.quantum_info import random_unitary

from tests.etcd_cluster import eventually
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack, write_circuit


def misread_circuit():
    """Qiskit gives Z1 = 0.9653. Release 0.2 runs the reversed block forwards."""
    block, circuit = QuantumCircuit(1), QuantumCircuit(2)
    block.unitary(random_unitary(2, seed=1), [0])
    block.ry(1, 0)
    circuit.x(0)
    circuit.append(block.to_gate().control(1, annotated=False).reverse_ops(), [0, 1])
    return circuit


def status(cluster, run):
    return json.loads(cluster.operate("status", run, "--json"))


def leave_a_misread_job(cluster):
    with (cluster.folder / "misread.qpy").open("wb") as file:
        qpy.dump(misread_circuit(), file)
    busy = [cluster.operate("submit", "long.qasm", "--max-bond", 64, "--priority", 1) for _ in range(4)]
    run = cluster.operate("submit", "misread.qpy", "--max-bond", 4, "--key", "misread")
    cluster.operate("suspend", run)
    assert run == "r5" and status(cluster, run)["arithmetic"] is None
    cluster.operate("cancel", *busy)
    cluster.operate("delete", *busy)
    eventually(lambda: not list(cluster.folder.glob("cluster/machines/*/r[1-4]")))


def leave_a_run_beyond_its_backup(cluster):
    def save_more():
        goal = status(cluster, run)["checkpoint_count"] + 4
        eventually(lambda: status(cluster, run)["checkpoint_count"] >= goal)

    run = cluster.operate("submit", "long.qasm", "--max-bond", 32, "--checkpoint-every", 0.2)
    save_more()
    (store,), backup = cluster.folder.rglob("store.sqlite"), cluster.folder / "backup.sqlite"
    with closing(sqlite3.connect(store)) as live, closing(sqlite3.connect(backup)) as copy:
        live.backup(copy)
    save_more()
    cluster.operate("suspend", run)
    eventually(lambda: not status(cluster, run)["nodes"])


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        for name, use in ("misread", leave_a_misread_job), ("backed-up", leave_a_run_beyond_its_backup):
            (folder := Path(scratch, name)).mkdir()
            write_circuit(folder / "long.qasm", 12, 100_000)
            with (cluster := OneHostCluster(sys.argv[1], folder)):
                use(cluster)
        pack(Path(scratch), DATA / "open-bugs-unfinished.tar.xz")
