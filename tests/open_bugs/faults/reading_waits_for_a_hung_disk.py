"""A result needs two sound disks, and should wait for no other.

A run needs the memory of m0, which has its first site, and whose disk hangs. Two other disks are sound, but
the result waits for that one, as readings are written beside the first site. In the control no disk hangs.

Found by a model, in a reading of journal/surviving/sick-disks.md.
"""

from tests.open_bugs import needed_machine
from tests.open_bugs.private_hosts import need, play
from tests.open_bugs.scenes import within


def scene(cluster, is_control):
    run, _ = needed_machine.begin(cluster, 14, "--entropies")
    need(within(60, lambda: cluster.status(run).get("state") in ("done", "paused")), "it is still running")
    if within(25, lambda: cluster.status(run).get("state") == "done"):
        return "ok: the run has ended"
    need("m0" in (reason := cluster.status(run)["reason"]), "it does not wait for m0")
    return f"BUG: the result does not come: {reason}"


play(scene, **needed_machine.MACHINES)
