"""P73a: a store that is put back deletes nothing that was confirmed, once that is undone.

The store is copied while a series is suspended. Then b and c join, and finish it. The copy is put back while
those two are off. There the job has no result, and its owner clears it away. The newer result thereby
loses its first readings. In the control b and c are up at the deletion.

Found by a model, in a reading of `_sees_a_copy_of_everything` in protocol/leader/tidying.py, which waits only
for machines that its own store knows.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, no_scene, verdict, wait_for, within

with Fixed(FOLDER, "abc") as cluster:

    def start_with_no_cores(*names):
        cluster.start("head1")
        cluster.start(*names, options=("--nodes", 0))
        cluster.wait_until_heard(*names)

    def readings(machine="*"):
        return {path.name for path in cluster.disks.glob(f"{machine}/{run}/points/*")}

    cluster.up("head1", "a")
    circuit = brick_file(FOLDER / "circuit.qasm", qubits=20, layers=6000)
    run = cluster.must("submit", circuit, "--max-bond", 32, "--every-layers", 3000)
    wait_for("a reading", readings)
    cluster.suspend(run)
    cluster.kill(*cluster.groups)
    cluster.copy_head("older")
    first, folders = readings(), list(cluster.disks.glob(f"*/{run}/points"))
    for folder in folders:  # Otherwise it is a matter of chance which two disks get the result.
        folder.chmod(0o500)
    start_with_no_cores("a")
    cluster.up(*"bc")
    cluster.must("resume", run)
    if isinstance(cluster.result(run, "--wait"), str) or readings("[ah]*") != first:
        no_scene("the result is not on b and c alone")
    cluster.kill(*cluster.groups)
    cluster.disk("coordinator-head1").rename(FOLDER / "newer")
    for folder in folders:
        folder.chmod(0o700)

    (FOLDER / "older/coordinator-head1").rename(cluster.disk("coordinator-head1"))
    start_with_no_cores(*("abc" if CONTROL else "a"))
    cluster.must("cancel", run)
    cluster.must("delete", run)
    within(10, lambda: first - readings())
verdict(bool(first - readings()), f"{len(first - readings())} readings of the newer result are on no disk")
