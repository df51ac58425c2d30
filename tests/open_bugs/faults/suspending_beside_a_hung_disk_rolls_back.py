"""P107: an owner's suspension does not drop a checkpoint that only has to be written.

A run needs the memory of m0, whose disk hangs. Its owner suspends it. Two other disks are sound, but the run
gives up its nodes with nothing saved. In the control no disk hangs.

Found by a model, in a reading of journal/surviving/sick-disks.md.
"""

from tests.open_bugs import needed_machine
from tests.open_bugs.private_hosts import need, play
from tests.open_bugs.scenes import within


def scene(cluster, _):
    run, before = needed_machine.begin(cluster, 100)
    need(cluster.cli("suspend", run).returncode == 0, "the suspension was refused")
    has_stopped = within(85, lambda: (now := cluster.status(run)) and not now["nodes"])
    need(has_stopped, "the run still has its nodes")
    done, saved = before["gates_done"], cluster.status(run)["saved_gate_index"] or 0
    return f"{'BUG' if saved < done else 'ok'}: it was suspended after gate {done}, and gate {saved} is saved"


play(scene, **needed_machine.MACHINES)
