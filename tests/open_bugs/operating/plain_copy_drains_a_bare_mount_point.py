"""P87, P73a: a disk that is out of sight is never called drained, and a mix-up of stores loses nothing.

Head1's disk is copied before a and b join, and a run then finishes on those two. The copy is put back,
and a and b come up with bare mount points. Each one for which `machine drain --wait` succeeds is given away
with its disk, though `DRAINED` is only on its mount point. Then the newer store is put back. In the control
the disks are mounted.

Found by a model, in a reading of protocol/leader/drains.py.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

with Fixed(FOLDER, "abcd") as cluster:
    cluster.up("head1", *"cd")
    cluster.finish(brick_file(FOLDER / "first.qasm", angle=0.7), "--max-bond", 8)
    cluster.kill(*cluster.groups)
    cluster.copy_head("older")
    cluster.up("head1", *"ab")
    cluster.must("machine", "drain", "head1")
    run, _ = cluster.finish(brick_file(FOLDER / "second.qasm"), "--max-bond", 8)
    cluster.kill(*cluster.groups)
    cluster.copy_head("newer")

    cluster.put_head_back("older")
    for name in (unmounted := "" if CONTROL else "ab"):
        cluster.disk(name).rename(FOLDER / f"disk-{name}")
        cluster.disk(name).mkdir(mode=0o700)
    cluster.up()
    drained = [n for n in "ab" if cluster.call("machine", "drain", n, "--wait", timeout=15).returncode == 0]
    cluster.kill(*cluster.groups)
    for name in unmounted:
        shutil.rmtree(cluster.disk(name))
        (FOLDER / f"disk-{name}").rename(cluster.disk(name))

    cluster.put_head_back("newer")
    cluster.up(*(name for name in cluster.hosts if name not in drained))
    is_lost = isinstance(cluster.result(run, timeout=10), str)
    count = len(list(cluster.disks.glob(f"[!ab]*/{run}/points/*")))
verdict(is_lost and not count, f"{drained} were called drained; other disks have {count} files of the result")
