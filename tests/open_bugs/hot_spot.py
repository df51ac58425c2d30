"""A run with a hot spot at one end, whose cheap sites run far ahead of it."""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need
from tests.open_bugs.scenes import within


def circuit(depth=600):
    lines = head(60) + text_of(random_gates(random.Random(1), 0, 22, depth))
    for layer in range(depth):
        for i in range(22 + layer % 2, 59, 2):
            lines += f"rzz(0.3) q[{i}],q[{i + 1}];\nrxx(0.001) q[{i}],q[{i + 1}];\n"
    return lines


def begin(cluster, *options):
    """Returns after 12 s of gates. By default the first checkpoint is named after 10 s."""
    (file := cluster.folder / "circuit.qasm").write_text(circuit())
    run = cluster.submit(file, "--max-bond=256", "--precision=double", *options)
    need(within(60, lambda: cluster.status(run).get("gates_done")), "the run did not begin")
    time.sleep(12)
    return run


def reboot(cluster, *names):
    """Returns how long they took to stop."""
    began = time.monotonic()
    for name in names:
        cluster.running[name].terminate()
    for name in names:
        cluster.running[name].wait(90)
    took_s = time.monotonic() - began
    cluster.kill(*names), cluster.start(*names)
    return took_s


def restarts(cluster, run):
    time.sleep(4)
    need(within(60, lambda: cluster.status(run).get("state") == "running"), "the run did not go on")
    return [event for event in cluster.history(run) if event["event"] == "restart"]
