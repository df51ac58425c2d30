"""P119, P119a: a lender that owns no sites may die, and that costs no restart.

A run's cuts move off a node, which then only lends. Status names it under `lenders`, and not under `nodes`.
But it had given values to the pending checkpoint, so it is still a participant, and its death restarts the
run. In the control a lender is killed that no checkpoint holds.

Found by a model, in an independent test of the core.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play
from tests.open_bugs.scenes import within


def scene(cluster, is_control):
    cluster.up()
    gates = random_gates(random.Random(3), 0, 24, 13) + random_gates(random.Random(4), 10, 14, 30)
    gates += random_gates(random.Random(5), 24, 40, 20, 0.05)
    (file := cluster.folder / "circuit.qasm").write_text(head(40) + text_of(gates))
    every = f"--checkpoint-every={1000 if is_control else 5}"
    run, since = cluster.submit(file, "--max-bond=1100", "--precision=double", every), {}

    def mere_lender():
        """One that has been so for 4 s, far longer than its sites took to leave."""
        status, nodes = cluster.status(run), [n for each in cluster.get("/machines") for n in each["nodes"]]
        names = set(status.get("lenders", ())) - set(status.get("nodes", ()))
        for node in nodes:
            if node["name"] not in names or bool(node["runs"]) == is_control:
                since.pop(node["name"], None)
            elif time.monotonic() > since.setdefault(node["name"], time.monotonic()) + 4:
                return node["name"]
        return None

    if not (name := within(90, mere_lender)):
        need(not is_control, "no lender was met")
        return "ok: no lender was kept in the attempt"
    before, killed_at = cluster.status(run), time.time()
    cluster.kill(name.partition("-")[0]), time.sleep(6)
    events = cluster.history(run)
    layout = [each for each in events if each["event"] == "layout" and each["attempt"] == 1][-1]
    need(name not in [each["node"] for each in layout["ranges"]], "it had just been given sites")
    owned = [e for e in events if e["event"] == "layout" and e["time"] < killed_at]
    print([(round(e["time"] - killed_at, 1), [each["node"] for each in e["ranges"]]) for e in owned])
    for event in (each for each in events if each["event"] == "restart"):
        return f"BUG: {name} only lent: back from gate {before['gates_done']} to {event['gate_index']}"
    return f"ok: {name} died, with no restart"


play(scene, workers={f"m{i}": (1, 1) for i in range(4)}, coordinators=1)
