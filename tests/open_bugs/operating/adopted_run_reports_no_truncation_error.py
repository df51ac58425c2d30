"""P33: status does not guess.

A job waits while the store is backed up, and then finishes. After a restore it adopts its result. Its status
must then have the result's truncation error. In the control the backup is made once the job is done.

Found by a model, in an independent test of the operator's tools. The cause: a finished run's status takes its
error, fidelity and bonds from the last frame of its timeline, and adopting a result adds no frame.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

with Fixed(FOLDER, "ab") as cluster:
    cluster.start("a", options=("--nodes", 0))
    cluster.up("head1")
    run = cluster.must("submit", brick_file(FOLDER / "circuit.qasm", 16, 1500, 1.1), "--max-bond", 16)
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.up("b")
    error = cluster.result(run, "--wait")["truncation_error"]
    if CONTROL:
        cluster.must("store", "backup", FOLDER / "backup")
    cluster.kill(*cluster.groups)

    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    assert cluster.result(run, "--wait")["truncation_error"] == error
    status = cluster.status(run)
verdict(
    abs(status["truncation_error"] - error) > 1e-8,
    f"the result's truncation error is {error:.4g}. The leader says {status['state']}, with a truncation "
    f"error of {status['truncation_error']:.4g} and a largest bond of {status['largest_bond']}",
)
