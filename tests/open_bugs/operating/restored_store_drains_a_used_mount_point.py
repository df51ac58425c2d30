"""P87, P73a: a disk that is out of sight is never called drained, and a mix-up of stores loses nothing.

A backup is made before a and b join, and a run then finishes on those two. The backup is restored, and a and
b come up with bare mount points, a little before c and d. The leader repairs an older run's files onto them,
which puts the store's mark there. So `why_it_may_hide_files` in protocol/leader/drains.py does not ask for
the operator's word. Each machine for which `machine drain --wait` succeeds is given away with its disk, and
the restore is undone. In the control the disks are mounted.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

with Fixed(FOLDER, "abcd") as cluster:
    cluster.up("head1", *"cd")
    first, _ = cluster.finish(brick_file(FOLDER / "first.qasm", angle=0.7), "--max-bond", 8)
    cluster.must("store", "backup", FOLDER / "older")
    cluster.kill(*"cd")
    cluster.up(*"ab")
    cluster.must("machine", "drain", "head1")
    run, _ = cluster.finish(brick_file(FOLDER / "second.qasm"), "--max-bond", 8)
    cluster.kill(*cluster.groups)
    cluster.copy_head("newer")

    shutil.rmtree(cluster.disk("coordinator-head1"))
    cluster.must("store", "restore", FOLDER / "older")
    for name in (unmounted := "" if CONTROL else "ab"):
        cluster.disk(name).rename(FOLDER / f"disk-{name}")
        cluster.disk(name).mkdir(mode=0o700)
    cluster.up("head1", *"ab")
    wait_for("repairs", lambda: all(list(cluster.disk(name).glob(f"{first}/*")) for name in "ab"))
    cluster.up(*"cd")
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
