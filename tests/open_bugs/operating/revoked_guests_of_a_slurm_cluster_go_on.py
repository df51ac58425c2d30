"""P61a, P63: `machine revoke guests --unlisted` shuts all guests out, or the operator is told why it
cannot.

As the guide says, a cluster that is a Slurm job gets its guests by `slurm add --dir`, with no `keys`. Each
guest then makes a certificate in its own name, so revoking `guests` succeeds and shuts nobody out. The
control revokes the guest by its own name. This needs `make slurm`.

Found by a model, in an independent test of the operator's tools. The cause: each guest can read
`authority.pem`, so `load_credentials` in config/keys.py issues it a certificate in its own name.
"""

import os

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, said, scratch, verdict, wait_for, within
from tests.slurm_cluster import running_slurm

with scratch() as folder, running_slurm(3) as slurm:
    os.environ.update(slurm.environment)
    cluster = OneHost(folder)

    def serving_guest():
        rows = cluster.json("machine", "list") or []
        serving = (
            each for each in rows if each["guest"] and each["reachable"] and each["state"] == "serving"
        )
        return next((each["name"] for each in serving), None)

    cluster.must("slurm", "up", "--machines", 2, "--cores", 1)
    cluster.must("slurm", "add", "--machines", 1, "--cores", 1)
    guest = wait_for("a guest has joined", serving_guest)
    done = cluster.call("machine", "revoke", *([guest] if CONTROL else ["guests", "--unlisted"]))
    within(10, lambda: not serving_guest())
    run, _ = cluster.finish(brick_file(folder / "circuit.qasm", 60, 100), "--max-bond", 32, "--no-balance")
    has_worked, is_serving = guest in cluster.must("history", run), bool(serving_guest())

if done.returncode:
    verdict(CONTROL, f"the operator is told: {said(done)}")
verdict(
    has_worked or is_serving,
    f"the revocation exits with 0, and {guest} then computes {'part' if has_worked else 'none'} of a new job",
)
