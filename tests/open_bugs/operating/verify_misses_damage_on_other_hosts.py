"""P68: `verify` finds a breach where there is one.

The workers have a copy of the cluster's file in another folder, as on other hosts. Their copies of a kept
state are damaged, and `verify --config` is given beside the coordinator. In the control all data folders are
in its sight.

Found in the project's own records.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

with Fixed(FOLDER, "ab") as cluster:
    cluster.up("head1")
    own, elsewhere = cluster.where, FOLDER if CONTROL else FOLDER / "elsewhere"
    if not CONTROL:
        shutil.copytree(FOLDER / "keys", elsewhere / "keys")
        (elsewhere / "data").mkdir()
        for name in "ab":
            shutil.move(cluster.disk(name), elsewhere / "data" / name)
        cluster.where = "--config", shutil.copy(cluster.config, elsewhere)
    cluster.up("a", "b")
    cluster.where = own
    cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8, "--keep-state")
    shards = list(elsewhere.glob("data/[ab]/r*/checkpoint-*/*.npz"))
    assert shards and (CONTROL or not cluster.disk("a").exists())
    for shard in shards:
        shard.write_bytes(bytes(shard.stat().st_size))
    done = cluster.call("verify")
verdict(done.returncode == 0, f"{len(shards)} copies are damaged, and it says: {done.stdout}")
