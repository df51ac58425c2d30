"""P65: tokens are kept only as digests.

An operator gives `token revoke` the token itself, in place of its id. That is refused, and the token still
works. But it now lies in the clear in the store, and for good in every machine's file of revocations. In the
control the operator mistypes the user's name.

Found by a model, in an independent test of the fixes to stores. The cause: `Tokens.revoke` in
service/tokens.py makes a fact of whatever it is given, with `revocation_of_holder`.
"""

import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost, as_user
from tests.open_bugs.scenes import CONTROL, FOLDER, call, said, verdict

with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    cluster.finish(brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8)
    token = cluster.must("token", "create", "ada")
    print(said(cluster.call("token", "revoke", "adda" if CONTROL else token)).replace(token, "TOKEN"))
    time.sleep(3)
    works = call("runs", env=as_user(cluster.url, token)).returncode == 0
files = (path for path in cluster.dir.rglob("*") if path.is_file() and token.encode() in path.read_bytes())
found = sorted(str(path.relative_to(cluster.dir)) for path in files)
verdict(works and any(name.startswith("machines/") for name in found), f"the working token is in {found}")
