"""P68, P86: `verify` finds a breach where there is one, and names each result that cannot be served.

A job finishes, and the coordinator comes back without its store's disk. No result can be had, and every data
folder is another store's. `verify` must not exit with 0. In the control the store is there, and it must.

Found by a model, in an independent test of the operator's tools. The cause: `verify` in cli/inspect.py goes
only through the store's jobs. Unlike `store backup`, it never asks whether the cluster has had others.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

with Fixed(FOLDER, "ab") as cluster:
    cluster.up()
    run, _ = cluster.finish(brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8)
    cluster.kill(*cluster.groups)
    if not CONTROL:
        shutil.rmtree(cluster.disk("coordinator-head1"))
    cluster.start(*cluster.hosts)
    wait_for("a leader", lambda: cluster.call("runs").returncode == 0)
    is_served, done = not isinstance(cluster.result(run), str), cluster.call("verify")
verdict(
    is_served != (done.returncode == 0),
    f"the result {'is' if is_served else 'is not'} served, and `verify` exits with {done.returncode}: "
    f"{done.stdout}",
)
