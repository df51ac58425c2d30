"""P4, P31, P38: a run whose files are out of reach pauses, names their machines, and blames no other.

Both machines with the start state of a list are off. The list is called running, then paused because a sound
node "cannot load the run's files", and is restarted again and again. Each time that node is avoided for all
runs. Nothing names the two machines. In the control the job is one circuit, which pauses and names them.
A further rung of a ladder does pause, but says "saved only on , which cannot be reached".

Found by a model, in an independent test of the core. The cause: `_begin_attempt` in protocol/run/batches.py
does not look for the start state and the bra, as that in chain.py does. `why_not_loadable` looks for the
holders among a member's own files, but inputs are those of the job's first run.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, within
from tests.open_bugs.scenes import file_of


def scene(cluster, is_control):
    def declare(state, *names):
        for name in names:
            need(
                cluster.call(f"/machines/{name}", "PUT", {"state": state})[0] < 300, f"{name} is not {state}"
            )

    circuit = file_of(head(8) + text_of(random_gates(random.Random(1), 0, 8, 6)))
    cluster.start("c0", "m0", "m1")
    need(within(30, lambda: sum(each["reachable"] for each in cluster.get("/machines")) == 3), "no cluster")
    declare("draining", "c0")
    first = cluster.submit(circuit, "--max-bond=16", "--keep-state")
    need(within(30, lambda: cluster.get(f"/runs/{first}/result")), "the first run did not end")
    cluster.kill("m0", "m1"), cluster.start("m0", "m1", options=["--nodes=0"])  # So that the job has to wait.
    run = cluster.submit(*[circuit] * (1 if is_control else 3), "--max-bond=16", f"--start-state=run:{first}")
    holders = {path.parts[-5] for path in cluster.folder.glob(f"disks/*/files/{run}/input/*.npz")}
    need(holders == {"m0", "m1"}, f"the state is on {holders}")
    cluster.kill("m0", "m1"), cluster.start("m2")
    time.sleep(25)
    status = cluster.status(run)
    told = (
        f"{status['state']} after {status['restart_count']} restarts: {status['reason']} {status['warnings']}"
    )
    reasons = {each["reason"] for each in cluster.history(run) if each["event"] == "restart"}
    is_right = status["state"] == "paused" and "m0, m1" in told and not reasons
    return f"ok: {told}" if is_right else f"BUG: {told}. The restarts were for {reasons}"


play(scene, workers={f"m{at}": (1, 1) for at in range(3)}, coordinators=1)
