"""P61, P89: a revoked token stays revoked.

A token is revoked while three of five machines are off, and that is confirmed. The coordinator's host is put
back, only those three return, and the token works in full. In the control they are up at the revocation.
If the command no longer confirms it, the bug is gone, and this sets no scene.

Found in the project's own records.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed, as_user
from tests.open_bugs.scenes import CONTROL, FOLDER, call, must, no_scene, said, verdict

HOST = "data/coordinator-head1", "data/head1", "keys"

with Fixed(FOLDER, "abcd") as cluster:
    cluster.up()
    eve = as_user(
        f"http://{cluster.hosts['head1']}:{cluster.port + 1}", cluster.must("token", "create", "eve")
    )
    job = "submit", brick_file(FOLDER / "a.qasm"), "--max-bond"
    cluster.must("result", must(*job, 8, env=eve), "--wait")
    cluster.kill(*cluster.hosts)
    for name in HOST:
        shutil.copytree(FOLDER / name, FOLDER / "copy" / name)
    cluster.up("head1", "a", *"bcd" * CONTROL)
    cluster.must("token", "revoke", "eve")
    cluster.kill(*list(cluster.groups))
    for name in HOST:
        shutil.rmtree(FOLDER / name)
        shutil.copytree(FOLDER / "copy" / name, FOLDER / name)
    cluster.up("head1", *"bcd")
    done = call(*job, 4, env=eve, timeout=60)
    if done.returncode != 0 and "revoked" not in done.stderr:
        no_scene(said(done))
verdict(done.returncode == 0, f"the revoked token's submission exits with {done.returncode}")
