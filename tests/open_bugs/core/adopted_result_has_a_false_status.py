"""P33, P44: status does not guess, and a finished run's status is right.

The coordinator stops just before a run ends. The node writes the last reading, and then the cluster is
restarted. The run is done, with the right result. But its status says for good that nothing was truncated, or
gives the error and the fidelity of its last checkpoint. In the control only the coordinator is restarted.

Found by a model, in an independent test of the core. The cause: the run adopts that reading
(protocol/leader/adoption.py) and ends with no attempt, so its timeline gets no last frame. `with_last_frame`
in protocol/leader/status.py takes whatever frame is last for that of the end.
"""

import random
import signal

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, within
from tests.open_bugs.scenes import file_of


def scene(cluster, is_control):
    circuit = file_of(head(60) + text_of(random_gates(random.Random(1), 0, 60, 24)))
    run = cluster.up().submit(circuit, "--max-bond=96")
    need(within(30, lambda: cluster.status(run).get("gates_done")), "the run did not begin")
    cluster.send(signal.SIGSTOP, "c0")
    need(within(40, lambda: any(cluster.disk("m0").glob(f"files/{run}/points/*.point"))), "it did not end")
    cluster.kill("c0", *["m0"] * (not is_control)), cluster.up()
    result = need(within(60, lambda: cluster.get(f"/runs/{run}/result")), "there is no result")
    told, right = cluster.status(run)["truncation_error"], result["truncation_error"]
    verdict = "ok" if abs(told - right) <= 1e-3 * right else "BUG"
    return f"{verdict}: the last status has the truncation error {told:.4g}, and its result {right:.4g}"


play(scene, workers={"m0": (1, 1)}, coordinators=1, grace_s=10)
