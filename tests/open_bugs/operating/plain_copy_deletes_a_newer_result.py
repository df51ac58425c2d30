"""P73, P73a: a store that is put back deletes nothing that was confirmed, once that is undone.

Head1's disk is copied while a job waits, which then finishes on a and b. The copy is put back while those
two are off. There the job has no result, and its owner clears it away. Then a and b start, and later the
newer store is put back. In the control they start before the deletion.

Found by a model, in a reading of `may_be_further_elsewhere` in protocol/leader/tidying.py.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within

with Fixed(FOLDER, "ab") as cluster:

    def start_workers_with_no_cores():
        cluster.start(*"ab", options=("--nodes", 0))
        cluster.wait_until_heard(*"ab")

    def copy_count():
        return len(list(cluster.disks.glob(f"*/{run}/points/*")))

    cluster.start("head1")
    start_workers_with_no_cores()
    run = cluster.must("submit", brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8)
    cluster.kill(*cluster.groups)
    cluster.copy_head("older")
    cluster.up("head1")
    cluster.must("machine", "drain", "head1")
    cluster.up(*"ab")
    assert cluster.result(run, "--wait")["observables"]
    cluster.kill(*cluster.groups)
    cluster.copy_head("newer")

    cluster.put_head_back("older")
    cluster.up("head1")
    if CONTROL:
        start_workers_with_no_cores()
    cluster.must("cancel", run)
    cluster.call("delete", run, timeout=30)
    if not CONTROL:
        start_workers_with_no_cores()
    within(8, lambda: not copy_count())
    cluster.kill(*cluster.groups)

    cluster.put_head_back("newer")
    cluster.up()
    is_lost = isinstance(cluster.result(run, timeout=10), str) and not copy_count()
    verdict(is_lost, f"with the newer store back, {copy_count()} copies of its result are left")
