"""P20, and the guide: under a backup, a run adopts what it has saved since, or `resume --recompute` helps.

A ladder has finished and kept its state when the store is backed up. It is then extended, which erases that
state. After a restore it is done with its first caps. Its owner says `resume --recompute`, and submits it
again. It must then have a state. In the control it is not extended.

Found by a model, in an independent test of the operator's tools. The cause: only active runs adopt or can
give up files, and `lacks_state` goes by the ledger alone. Only `machine gone` for sound machines is left.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

job = brick_file(FOLDER / "circuit.qasm", 8, 12), "--key", "ladder", "--keep-state", "--max-bond"
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    run, _ = cluster.finish(*job, "2,4")
    cluster.must("store", "backup", FOLDER / "backup")
    if not CONTROL:
        cluster.finish(*job, "2,4,8")
    cluster.down()
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    resumed = cluster.call("resume", run, "--recompute")
    cluster.finish(*job, "2,4")
    saved = cluster.call("result", run, "--save-state", FOLDER / "state", timeout=45)
verdict(
    saved.returncode != 0,
    f"`resume --recompute` says: {said(resumed)}. "
    + ("The state is saved" if saved.returncode == 0 else f"There is no state: {said(saved)}"),
)
