"""P89, P61: a store that is put back, however that is done, brings back no revoked token.

Ada has one token from before a backup, and one from after it. While the backup serves, she leaves the lab,
and `token revoke ada` confirms that all her tokens are revoked. The disks remember only the digest that this
store knows, and not her name. So once the restore is undone, her later token works again, and she submits. In
the control both tokens are older than the backup.

Found by a model, in an independent test of the operator's tools. The cause: `revoke` in service/tokens.py
notes digests, and not the name.
"""

import os

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, call, said, scratch, verdict

with scratch() as folder:
    cluster, job = OneHost(folder, "--machines", 2), (brick_file(folder / "circuit.qasm"), "--max-bond", 8)
    with cluster:
        cluster.finish(*job)
        cluster.must("token", "create", "ada")
        cluster.must("store", "backup", folder / "earlier")
        token = cluster.must("token", "create", "ada")
        cluster.must("store", "backup", folder / "later")
    cluster.must("store", "restore", folder / ("later" if CONTROL else "earlier"), "--keep-tokens")
    with cluster:
        cluster.must("token", "revoke", "ada")
    cluster.must("store", "restore", folder / "later", "--keep-tokens")
    with cluster:
        as_ada = os.environ | {"BONDCHAIN_SERVER": cluster.url, "BONDCHAIN_TOKEN": token}
        done = call("submit", *job, env=as_ada)
    if done.returncode == 0:
        verdict(True, f"after `token revoke ada`, she has submitted {done.stdout}")
    verdict(False, f"she is refused: {said(done)}")
