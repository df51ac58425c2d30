"""P11, P56: a deleted job's files leave the disks.

A sweep goes on through a change of leader, and is then cancelled and deleted. All of its files stay, circuit
and results too, and are kept on two machines until an operator prunes strays. The operator is told of a run
that the store does not know, though no store was ever put back. In the control the leader stays.

Found by a model, in an independent test of the core. The cause: `SignsOfNewerStore.point_to` in
protocol/restoration.py takes any batch of the adopted attempt that was not in its plan when the term began
for a newer store's. But this leader has dealt it. Cancelling leaves such a batch written and unsaved.
"""

import time

import numpy as np

from tests.open_bugs.private_hosts import need, play, within

STEP = "".join(f"rx(t) q[{at}]; cp(1.1) q[{at}], q[{at + 1}];\n" for at in range(11))


def scene(cluster, is_control):
    circuit, table = cluster.folder / "sweep.qasm", cluster.folder / "table.npy"
    circuit.write_text('OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float t;\nqubit[12] q;\n' + 6 * STEP)
    np.save(table, np.linspace(0.2, 1.2, 6000)[:, None])
    run = cluster.up().submit(circuit, "--max-bond=16", f"--parameters={table}", "--observe=Z0")

    def save_more(count):
        def saved():
            return sum(each["event"] == "batch" for each in cluster.history(run))

        goal = saved() + count
        need(within(60, lambda: saved() >= goal), "no batches are saved")

    def files(pattern="*/*"):
        return {path.name for path in cluster.folder.glob(f"disks/*/files/{run}/{pattern}")}

    save_more(1)
    if not is_control:
        cluster.kill("c0"), cluster.start("c0")
    save_more(4)
    need(not cluster.status(run)["restart_count"], "the attempt was not adopted")
    before = files("points/*.batch")
    while files("points/*.batch") <= before:
        time.sleep(0.001)
    need(cluster.call(f"/runs/{run}/cancel", "POST")[0] < 300, "it was not cancelled")
    time.sleep(3)
    need(cluster.cli("delete", run).returncode == 0, "it was not deleted")
    if within(15, lambda: not files()):
        return "ok: the deleted job's files are gone"
    said = cluster.cli("store", "prune", "--strays", "--dry-run").stdout.strip()
    return f"BUG: {len(files())} files of the deleted job stay. Pruning would say: {said!r}"


play(scene, workers={"m0": (1, 1)}, coordinators=1, grace_s=10)
