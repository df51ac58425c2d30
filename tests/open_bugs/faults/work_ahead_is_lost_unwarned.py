"""P6: a crash costs at most `--max-unsaved` of work, or status warns. `unsaved_s` is what a restart would do
again.

A chain of 200 qubits has a hot spot that moves: it is near the left end in layers 0 to 59, and near the right
end in layers 60 to 119. The right end is cheap until then, so it runs ahead, and both hot spots are computed
at once. The run asks for `--max-unsaved 6`. Near its end one machine is killed, and started again. We time
how long the run needs to get back to where it was. In the control both hot spots lie in the same layers.

Found by a model, in an independent test of long runs under faults.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play
from tests.open_bugs.scenes import within

BOUND_S, DEPTH = 6, 60


def circuit(is_moving):
    def cheap(first, stop):  # On |0...0> these change nothing.
        return "".join(
            f"cx q[{i}],q[{i + 1}];\n"
            for layer in range(DEPTH)
            for i in range(first + layer % 2, stop - 1, 2)
        )

    left, right = (
        text_of(random_gates(random.Random(1), first, first + 20, DEPTH, 0.8)) for first in (10, 170)
    )
    return head(200) + left + (cheap(40, 200) if is_moving else cheap(40, 160)) + right


def scene(cluster, is_control):
    cluster.up()
    (file := cluster.folder / "circuit.qasm").write_text(circuit(not is_control))
    run = cluster.submit(
        file, "--max-bond=512", "--precision=double", "--keep-order", f"--max-unsaved={BOUND_S}"
    )
    began, seen = time.monotonic(), []

    def is_near_the_end():
        seen.append(status := need(cluster.status(run), "no status"))
        return status["gate_count"] - status["gates_done"] < 130

    need(within(600, is_near_the_end) and seen[-1]["state"] == "running", "the run was not met near its end")
    before, killed = seen[-1], time.monotonic()
    victim = before["nodes"][0].split("-")[0]
    cluster.kill(victim), cluster.start(victim)
    need(
        within(
            60,
            lambda: (
                (s := cluster.status(run)).get("attempt", 0) > before["attempt"] and s["phase"] == "gates"
            ),
        ),
        "no restart",
    )
    loaded = time.monotonic()
    need(
        within(600, lambda: cluster.status(run).get("gates_done", 0) >= before["gates_done"]),
        "the run did not catch up",
    )
    again_s = time.monotonic() - loaded
    warned = any("not saved" in each for each in before["warnings"])
    story = (
        f"a crash after {killed - began:.0f} s and {before['checkpoint_count']} checkpoints made the run "
        f"compute {again_s:.0f} s again. "
        f"The bound is {BOUND_S} s, and status had said unsaved_s = {before['unsaved_s']:.1f}, with "
        f"{'a' if warned else 'no'} warning"
    )
    return ("BUG: " if again_s > 2 * BOUND_S and not warned else "ok: ") + story


play(scene, workers={"m0": (1, 1), "m1": (1, 1)})
