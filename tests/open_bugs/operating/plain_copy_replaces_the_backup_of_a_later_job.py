"""P73a, and the guide: "A store that has been put back does not replace a backup that knows more."

Head1's disk is copied after job r1. Job r2 then finishes, and the nightly backup has it. The disk is lost,
and the copy is put back. Two more jobs run, and the nightly backup is made again. It must be refused, as that
file is the only record of r2. In the control no job runs under the copy.

Found by a model, in an independent test of the operator's tools. The cause: a leader skips the numbers that
it sees on the disks, so the copy goes on with r3. `_knows_more` in launch/backups.py looks for a lower count
or for another job with the number 2. It finds neither, and takes r2 for deleted, though it has no tombstone.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

circuit, nightly = brick_file(FOLDER / "circuit.qasm"), FOLDER / "nightly.backup"
with Fixed(FOLDER, "ab") as cluster:
    cluster.up()
    cluster.finish(circuit, "--max-bond", 8)
    cluster.kill(*cluster.groups)
    cluster.copy_head("older")
    cluster.up()
    run, _ = cluster.finish(circuit, "--max-bond", 4)
    cluster.must("store", "backup", nightly)
    cluster.kill(*cluster.groups)

    cluster.put_head_back("older")
    cluster.up()
    wait_for("the disks' lists", lambda: run in cluster.must("store", "prune", "--dry-run"))
    for cap in () if CONTROL else (5, 6):
        cluster.finish(circuit, "--max-bond", cap)
    code = cluster.call("store", "backup", nightly).returncode
    cluster.kill(*cluster.groups)

    cluster.must("store", "restore", nightly)
    cluster.up()
    result = cluster.result(run)
is_lost = isinstance(result, str)
verdict(
    is_lost, f"`store backup` exits with {code}. With that file restored, {result if is_lost else 'r2 opens'}"
)
