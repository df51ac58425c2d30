"""P11: what is dead leaves the disks. docs/operating/store.md says that working copies are erased at once.

Each machine that computes for a list, a sweep or shots fetches the whole start state and bra. All those
copies stay once the job is done, until it is deleted. The store names two, and the quota counts one. So on 96
machines each such job keeps 96 copies of its state. In the control the job is one small circuit.

Found by a model, in an independent test of the core. The cause: `_supply_files` in protocol/run/controller.py
brings them under the names of inputs, and protocol/cluster/unneeded.py never finds an input dead.
"""

import random

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, within
from tests.open_bugs.scenes import file_of, must


def scene(cluster, is_control):
    circuit, state = (
        file_of(head(12) + text_of(random_gates(random.Random(1), 0, 12, 30))),
        cluster.folder / "s",
    )
    must("reference", circuit, "--max-bond=32", "--save-state", state)
    circuits = [circuit] * (1 if is_control else 80)
    run = cluster.up().submit(*circuits, "--max-bond=32", f"--start-state={state}")
    need(within(50, lambda: cluster.status(run).get("state") == "done"), "the job did not end")

    def holders():
        return sorted({path.parts[-5] for path in cluster.folder.glob(f"disks/*/files/{run}/input/*.npz")})

    verdict = "ok" if within(15, lambda: len(holders()) <= 3) else "BUG"
    return f"{verdict}: the finished job's start state is on {', '.join(holders())}"


play(scene, workers={f"m{at}": (1, 1) for at in range(5)}, coordinators=1)
