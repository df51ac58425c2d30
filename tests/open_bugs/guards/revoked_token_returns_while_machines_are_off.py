"""A revoked token works again once the coordinator's host is put back, for as long as the other machines are
off.

Promised: a revoked token is refused (P61), and revocations outlast the store (operating.md).

The coordinator's host is copied. An operator's token is revoked, which a and b note. After a power cut the
copy is put back, and starts before them. The revoked token then makes itself a new one, which still works
when a and b are back. In the control they start first.

Found in the project's own records.
"""

import shutil
import time

from tests.open_bugs.clusters import Fixed, as_user
from tests.open_bugs.scenes import CONTROL, call, no_scene, scratch, verdict, wait_for

with scratch() as folder, Fixed(folder, "ab") as cluster:
    server = f"http://{cluster.hosts['head1']}:{cluster.port + 1}"
    host = {
        cluster.disk("coordinator-head1"): "store",
        cluster.disk("head1"): "files",
        folder / "keys": "keys",
    }

    def works(token):
        return call("token", "list", env=as_user(server, token), timeout=20).returncode == 0

    cluster.up()
    token = cluster.must("token", "create", "eve", "--operator")
    if not works(token):
        no_scene("the new token does not work")
    cluster.down()
    for place, name in host.items():
        shutil.copytree(place, folder / "copy" / name)
    cluster.up()
    cluster.must("token", "revoke", "eve")
    wait_for(
        "a and b to note it", lambda: all((cluster.disk(name) / "revocations").exists() for name in "ab")
    )
    cluster.kill(*list(cluster.groups))

    for place, name in host.items():
        shutil.rmtree(place)
        shutil.copytree(folder / "copy" / name, place)
    if CONTROL:
        cluster.start("a", "b")
        time.sleep(6)
    cluster.start("head1")
    made = call("token", "create", "heir", "--operator", env=as_user(server, token), timeout=25)
    if not CONTROL:
        cluster.start("a", "b")
    cluster.wait_until_heard("a", "b")
    wait_for("the revocation to hold again", lambda: not works(token))
    verdict(
        made.returncode == 0 and works(made.stdout.strip()),
        "the revoked token made a new operator's token, which still works with all machines back"
        if made.returncode == 0 and works(made.stdout.strip())
        else "the revoked token gained nothing that lasts",
    )
