"""P67, P45: `machine serve` undoes a revocation, and the cluster recovers by itself.

A machine is revoked, and the store is then moved to it as the guide says. It leads, and tells the nodes that
it is revoked. So they do not hear it when the operator lets it in again. The control lets it in first.

Found by a model, in an independent test of the operator's tools.
"""

import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for, within

with Fixed(FOLDER, "ab") as cluster:
    cluster.up()
    cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
    cluster.must("machine", "revoke", "b")
    if CONTROL:
        cluster.must("machine", "serve", "b")
    cluster.kill("a", "b")
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.down()

    old, new = (
        f'[[coordinators]]\nname = "{name}"\nhost = "{cluster.hosts[name]}"' for name in ("head1", "b")
    )
    cluster.config.write_text(cluster.config.read_text().replace(old, new))
    cluster.heads, cluster.workers = ["b"], ["head1", "a"]
    for name in "store.crt", "api.crt":
        (FOLDER / "keys" / name).unlink(missing_ok=True)
    cluster.must("keys")
    cluster.must("store", "restore", FOLDER / "backup", "--keep-tokens", "--name", "b")
    cluster.start(*cluster.hosts)
    wait_for("the nodes to report", lambda: cluster.machines().get("a", {}).get("nodes"))
    time.sleep(5)

    cluster.must("machine", "serve", "b")
    is_heard = within(20, lambda: cluster.machines().get("a", {}).get("reachable"))
    if not is_heard:
        cluster.kill(*cluster.workers)
        cluster.up(*cluster.workers)
    verdict(not is_heard, f"after `machine serve`, the nodes answer{' only once restarted' * (not is_heard)}")
