"""P73a: a store that has been put back does not replace a backup that knows more.

A ladder is extended after one backup, and before the nightly one. The first is restored, and the ladder is
deleted there, which rightly leaves its files. That store is then moved by a backup and a restore, as for a
change of coordinators. It now replaces the nightly backup, the only store with the extension's result. In the
control it is not moved.

Found by a model, in an independent test of the fixes to stores. The cause: `_has_never_had_a_job_of` in
launch/kinship.py is content with any tombstone, though this one says that the job had not got so far.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

job = brick_file(FOLDER / "circuit.qasm", qubits=8, layers=10), "--key", "mine", "--max-bond"
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    run, _ = cluster.finish(*job, "2,3")
    cluster.must("store", "backup", FOLDER / "older")
    assert cluster.finish(*job, "2,3,4")[0] == run
    cluster.must("store", "backup", FOLDER / "nightly")
cluster.must("store", "restore", FOLDER / "older")
with cluster:
    cluster.must("delete", run)
if not CONTROL:
    cluster.must("store", "backup", FOLDER / "moving")
    cluster.must("store", "restore", FOLDER / "moving")
done = cluster.call("store", "backup", FOLDER / "nightly")
verdict(
    done.returncode == 0, said(done) if done.returncode else "the only backup of the extension is replaced"
)
