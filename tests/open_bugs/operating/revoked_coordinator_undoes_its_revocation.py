"""P63: a revoked machine is shut out.

One of three coordinators is revoked. With the keys that it had, it then says `machine serve` for itself.
In the control its token is a wrong one.

Found in the project's own records.
"""

import shutil

from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, call, no_scene, said, verdict

with Fixed(FOLDER, [], coordinators=3) as cluster:
    cluster.up()
    shutil.copytree(FOLDER / "keys", FOLDER / "its-own/keys")
    its_config = shutil.copy(cluster.config, FOLDER / "its-own")
    if CONTROL:
        (FOLDER / "its-own/keys/operator.token").write_text("wrong")
    cluster.must("machine", "revoke", "head3")
    done = call("machine", "serve", "head3", "--config", its_config)
    if done.returncode != 0 and "token is wrong" not in done.stderr:
        no_scene(said(done))
verdict(done.returncode == 0, f"its own `machine serve` exits with {done.returncode}")
