"""P11, P56: a deleted job's files leave the disks.

Two rented machines get notice, hand over and leave. Later a ladder is submitted and finishes, and the
coordinator restarts. The ladder is deleted, but all its files stay for good, and are kept on two disks. No
store was ever put back, and neither machine has seen the job. In the control only one machine has left.

Found by a model, in an independent test of the fixes to stores. The cause: `_sees_a_copy_of_everything` in
protocol/leader/tidying.py waits for every machine that the cluster has ever had, but one.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within

circuit, rented = brick_file(FOLDER / "circuit.qasm", layers=8), "b" if CONTROL else "bc"
with Fixed(FOLDER, "a" + rented) as cluster:

    def file_count():
        return len(list(cluster.disks.glob(f"*/{run}*/*/*")))

    cluster.up()
    cluster.must("delete", cluster.finish(circuit, "--max-bond", 8)[0])
    cluster.give_notice(*rented)
    run, _ = cluster.finish(circuit, "--max-bond", "2,4", "--keep-state")
    cluster.give_notice("head1")
    cluster.start("head1")
    cluster.wait_until_heard("head1", "a")
    cluster.must("delete", run)
    within(30, lambda: not file_count())
    verdict(file_count(), f"{file_count()} files of the deleted job are left")
