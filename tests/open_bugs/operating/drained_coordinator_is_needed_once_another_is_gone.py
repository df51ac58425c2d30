"""P66: a machine whose disk says `DRAINED` can be wiped.

One of three coordinators loses its disk, and the operator declares it gone. A second is drained, and wiped if
it says `DRAINED`. Both are then started on empty disks. In the control the first keeps running.

Found by a model, in an independent test of the operator's tools.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for, within

with Fixed(FOLDER, "ab", coordinators=3) as cluster:

    def members():
        return {each["name"]: each["store"] for each in cluster.json("store", "status", timeout=20) or ()}

    def wipe(name):
        cluster.kill(name)
        for folder in name, f"coordinator-{name}":
            shutil.rmtree(cluster.disk(folder))

    cluster.up()
    run, result = cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
    wait_for("three voters", lambda: set(members().values()) == {"serving"})
    if not CONTROL:
        wipe("head3")
        wait_for("the verdict", lambda: cluster.call("machine", "gone", "head3").returncode == 0)
    cluster.must("machine", "drain", "head2", "--wait")
    if not (cluster.disk("head2") / "DRAINED").exists():
        verdict(CONTROL, "head2 does not say DRAINED")
    wipe("head2")
    cluster.start(*(each for each in cluster.heads if each not in cluster.groups))
    is_back = within(30, lambda: set(members().values()) == {"serving"})
    verdict(
        not is_back, f"head2 said DRAINED and was wiped, and head1's store says: {members().get('head1')}"
    )
