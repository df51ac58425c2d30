"""P37: a submission that compiles quickly is confirmed within 30 s.

A job that starts from another's kept state is deleted after a backup, and the backup is restored. The other
job and its state are intact. The submission is repeated, as the operator's guide says, but is never
confirmed. The control submits it under another key.

Found by a model, in an independent test of a fix. The cause: `taken_before` in service/kept_states.py reads
the state's note from the job's own inputs, which the ledger names but no disk has.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict, wait_for

job = brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8
with OneHost(FOLDER, "--machines", 2) as cluster:
    first, _ = cluster.finish(*job, "--keep-state")
    stage = *job, "--start-state", f"run:{first}"
    run, _ = cluster.finish(*stage, "--key", "stage")
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.must("delete", run)
    wait_for("the erasing", lambda: not list(cluster.disks.glob(f"*/{run}")))
    cluster.down()
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    done = cluster.call("submit", *stage, "--key", "other" if CONTROL else "stage", timeout=45)
verdict(done.returncode != 0, f"the repeated submission gets: {done.stdout.strip() or said(done)}")
