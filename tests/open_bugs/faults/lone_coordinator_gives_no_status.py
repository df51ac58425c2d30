"""A coordinator that is restarted with all nodes, while the store has no quorum, gives no status.

Promised: without a quorum, status still answers, marked stale (P48), and a run reports its progress.

Two of three coordinators die during a run. The third is restarted, and so is the only node. The operator
asks for the run's status. In the control the node is not restarted.

Found in the project's own records.
"""

import time

from tests.open_bugs.circuit_files import long_circuit
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, scratch, verdict, within

with scratch() as folder, Fixed(folder, "a", coordinators=3) as cluster:
    cluster.up()
    run = cluster.must("submit", long_circuit(folder / "a.qasm"), "--max-bond", 32, "--checkpoint-every", 1)
    cluster.save_more(run, 2)
    cluster.kill("head2", "head3")
    restarted = ["head1"] if CONTROL else ["head1", "a"]
    cluster.kill(*restarted)
    cluster.start(*restarted)
    time.sleep(8)
    if now := within(20, lambda: cluster.json("status", run, timeout=20)):
        verdict(False, f"status says {now['state']} at gate {now['gates_done']:,}, stale: {now['stale']}")
    verdict(True, "half a minute after the restart, status has not answered")
