"""A run whose only checkpoint lies on m0 and m1, and on no machine that stays."""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, sh
from tests.open_bugs.scenes import file_of, wait_for


def command(cluster, *words):
    need(cluster.cli(*words).returncode == 0, f"{words} was refused")


def join(cluster, *names, options=()):
    cluster.start(*names, options=options)
    count = len(cluster.running)
    wait_for("the machines", lambda: sum(each["reachable"] for each in cluster.get("/machines")) == count)


def long_run(cluster, qubits):
    """Returns it once its bonds are full. It saves nothing unasked."""
    pairs = (i for layer in range(300_000 // qubits) for i in range(layer % 2, qubits - 1, 2))
    text = head(qubits) + text_of(random_gates(random.Random(0), 0, qubits, 12))
    file = file_of(text + "".join(f"h q[{i}];cx q[{i}],q[{i + 1}];\n" for i in pairs))
    options = "--max-bond=64", "--precision=double", "--checkpoint-every=1000", "--no-balance"
    run = cluster.submit(file, *options)
    wait_for("full bonds", lambda: cluster.status(run).get("gates_done", 0) > 10 * qubits)
    return run


def suspended_run(cluster, notice_s):
    """Returns the run, and the size of each shard. c0 is drained for a while, so that it gets none."""
    cluster.start("c0"), join(cluster, "m0", "m1", options=[f"--notice={notice_s}"])
    command(cluster, "machine", "drain", "c0")
    command(cluster, "suspend", run := long_run(cluster, 100))
    wait_for("the suspension", lambda: (now := cluster.status(run)) and not now["nodes"])
    command(cluster, "machine", "serve", "c0")
    files = [each["file"] for each in checkpoints(cluster, run)[-1]["shards"]]
    return run, [(cluster.disk("m0") / "files" / file).stat().st_size for file in files]


def checkpoints(cluster, run):
    return [event for event in cluster.history(run) if event["event"] == "checkpoint"]


def limit_link(name, bytes_per_s):
    sh(f"tc qdisc replace dev eth0 root tbf rate {8 * int(bytes_per_s)} burst 128k latency 50ms", name)


def wait_until_gone(cluster, *names):
    for name in names:
        cluster.running[name].wait(70)
    cluster.kill(*names), time.sleep(1)


def gates_that_stay(cluster, run):
    """Of the checkpoints that are whole on the machines that still run."""

    def stays(shard):
        return any((cluster.disk(name) / "files" / shard["file"]).exists() for name in cluster.running)

    return [each["gate_index"] for each in checkpoints(cluster, run) if all(map(stays, each["shards"]))]
