"""P73: a store that is put back deletes nothing that was confirmed.

The disk with the machines' notes turns read-only, as a shared home folder may. The store is
copied during a sweep, which then finishes. The copy is put back, and the unfinished sweep is deleted there.
That erases the result that the newer store has confirmed. In the control the notes can be written.

Found by a model, in an independent test of a fix. The cause: `_write_progress` in runtime/folder_note.py
can then neither write nor remove its note, and `progress` later shows it as a witness for the older store.
"""

import os
import shutil
import signal
import subprocess

import numpy as np

from tests.open_bugs.clusters import Fixed, in_own_namespace, small_disk
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, no_scene, verdict, wait_for, within

in_own_namespace()
STEP = "".join(f"rx(t) q[{at}]; cp(1.1) q[{at}], q[{at + 1}];\n" for at in range(11))
circuit = file_of('OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float t;\nqubit[12] q;\n' + 6 * STEP)
np.save(table := FOLDER / "table.npy", np.linspace(0.2, 1.2, 200)[:, None])
os.environ["BONDCHAIN_NOTES"] = str(FOLDER / "notes")
with small_disk(FOLDER / "notes", "1m") as notes, Fixed(FOLDER, "ab") as cluster:

    def batches():
        return list(cluster.disks.glob(f"*/{run}/*/*.batch"))

    def put_back(name):
        shutil.rmtree(store)
        shutil.copytree(FOLDER / name, store)

    store = cluster.disk("coordinator-head1")
    cluster.up()
    run = cluster.must("submit", circuit, "--max-bond=16", f"--parameters={table}", "--observe=Z0")
    if not within(60, batches, every=0.01):
        no_scene("no batch was written")
    os.killpg(cluster.groups["head1"].pid, signal.SIGSTOP)
    if not CONTROL:
        remount = ["mount", "-o", "remount,bind,ro", notes]
        wait_for("a read-only disk", lambda: subprocess.run(remount).returncode == 0)
    shutil.copytree(store, FOLDER / "older")
    os.killpg(cluster.groups["head1"].pid, signal.SIGCONT)
    wait_for("the result", lambda: cluster.status(run).get("state") == "done")
    cluster.kill(*cluster.hosts)
    shutil.copytree(store, FOLDER / "newer")

    put_back("older")
    cluster.up("head1")
    cluster.must("cancel", run)
    cluster.start(*"ab", options=("--nodes", 0))
    cluster.wait_until_heard(*cluster.hosts)
    count = len(batches())
    cluster.must("delete", run)
    within(12, lambda: not batches())
    left = f"{len(batches())} of {count} files of batches stayed"

    cluster.kill("head1")
    put_back("newer")
    cluster.start("head1")
    cluster.wait_until_heard(*cluster.hosts)
    is_lost = isinstance(again := cluster.result(run, timeout=15), str)
verdict(is_lost, f"{left}, and the newer store gives: {again if is_lost else 'its result'}")
