"""P66, P67: machines can be drained and replaced.

A restore brings back a deleted job that has left the trash. Two disks are then drained, replaced and
formatted, as the guide says. They count as one machine for good, so the next drain never ends, and no
submission is confirmed. The control leaves the job in the trash.

Found by a model, in an independent test of the operator's tools.
"""

# The bug needs a race to be won, so the expected failure is not strict.

import shutil
import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, main, must, said, wait_for


def scene():
    with Fixed(FOLDER, ["a", "b"]) as cluster:
        cluster.up()
        deleted, _ = cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
        cluster.finish(brick_file(FOLDER / "b.qasm", angle=0.5), "--max-bond", 8)
        wait_for("three copies", lambda: len(list(cluster.disks.glob(f"*/{deleted}/points/*.point"))) == 3)
        time.sleep(1)
        cluster.must("store", "backup", FOLDER / "backup")
        cluster.must("delete", deleted)
        wait_for("the trash", lambda: not list(cluster.disks.glob(f"*/{deleted}")))
        cluster.kill("a", "b", "head1")
        for trash in () if CONTROL else cluster.disks.glob("*/trash"):  # As after 30 days.
            shutil.rmtree(trash)
        cluster.must("store", "restore", FOLDER / "backup")
        cluster.up()
        for name in "a", "b":
            cluster.must("machine", "drain", name, "--wait")
            cluster.kill(name)
            shutil.rmtree(cluster.disk(name))
            must("format", cluster.disk(name))
            cluster.up(name)
            cluster.must("machine", "serve", name)
        time.sleep(3)
        drain = cluster.call("machine", "drain", "head1", "--wait", timeout=20)
        return drain.returncode != 0, f"the drain of head1 exits with {drain.returncode}: {said(drain)}"


main(scene)
