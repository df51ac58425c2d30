"""What a leader costs after long use, and how soon a cluster gets over the loss of one. Real processes, etcd.

    python -m benchmarks.cluster.leader kept [--kept 40000] [--queued 1000] [--failovers 3]
    python -m benchmarks.cluster.leader cut [--cuts 6]

`kept` fills a cluster with finished and waiting runs (tests/faults/harm/kept_runs.py), and then kills the
leader's machine a few times while a client keeps submitting. `cut` drops the packets between the leader and
the nodes, both ways or one, in network namespaces; it needs Linux, iproute2 and nftables.
"""

import argparse
import itertools
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.harm import namespaces
from tests.faults.harm.kept_runs import add_copies
from tests.faults.jobs import Job, reference
from tests.faults.record import Line

MACHINES = ("c0", "c1", "c2", "m0", "m1", "m2")
GRACE_S = 10.0  # The default.
TINY = Job("lab", qubits=6, layers=10, max_bond=8)
WIDE = Job("lab", qubits=1500, layers=4000, max_bond=32)  # 3 million gates.
LONG = Job("lab", qubits=24, layers=100_000, max_bond=32)
SUBMIT_EVERY_S = 0.5


class Bench:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.operator = cluster, cluster.operator()
        self._keys = (f"probe-{number}" for number in itertools.count())
        self.peaks_mib: Counter[str] = Counter()

    def insist(self, call: Callable[[], Line]) -> Line:
        return wait_for("an answer", lambda: (line := call())["code"] in (200, 201, 204) and line, 600)

    def submit(self, job: Job, **tuning: Any) -> str:
        key = next(self._keys)
        return self.insist(lambda: self.operator.submit(key, job, **tuning))["body"]["run"]

    def status(self, run: str) -> Line:
        return self.insist(lambda: self.operator.status(run))["body"]

    def leader(self) -> str:
        return self.cluster.coordinators[
            self.cluster.servers.index(self.insist(self.operator.machines)["server"])
        ]

    def note_memory(self) -> None:
        """The kernel's own high-water marks, so no peak is missed."""
        for name in MACHINES:
            on_machine: Counter[str] = Counter()
            for process in self.cluster.processes(name):
                with suppress(psutil.Error, OSError, TypeError):
                    status = Path(f"/proc/{process.pid}/status").read_text()
                    role = _role(process, name)
                    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10
                    on_machine[role] = max(on_machine[role], peak_mib)
            on_machine["coordinator and its etcd"] = on_machine["coordinator"] + on_machine["etcd"]
            self.peaks_mib |= on_machine

    def keep_submitting(self, for_s: float) -> list[float]:
        """How long each confirmation took, retries included."""
        took_s, end_s = [], time.monotonic() + for_s
        while (began_s := time.monotonic()) < end_s:
            run = self.submit(TINY)
            took_s.append(time.monotonic() - began_s)
            self.insist(lambda run=run: self.operator.status(run))
            time.sleep(SUBMIT_EVERY_S)
        return took_s


def _role(process: psutil.Process, machine: str) -> str:
    if process.name() == "etcd":
        return "etcd"
    if any(each.laddr.port == 7401 for each in process.net_connections()):
        return "coordinator"
    return "node" if machine.startswith("m") else "file keeper or compiler beside a coordinator"


def _on_own_cores(machine: str) -> list[str]:
    """Busy nodes would not share a coordinator's cores, so they get the last quarter of ours."""
    cores = sorted(os.sched_getaffinity(0))
    split = -max(1, len(cores) // 4)
    own = cores[split:] if machine.startswith("m") else cores[:split] or cores
    return ["taskset", "--cpu-list", ",".join(map(str, own))]


def kept(folder: Path, options: argparse.Namespace) -> None:
    cluster = Cluster(folder, loopback_hosts(MACHINES), GRACE_S, launcher=_on_own_cores)
    bench = Bench(cluster)
    try:
        cluster.start(*MACHINES)
        copies = _fill(bench, options.kept, options.queued)
        for _ in range(options.failovers):
            _fail_over(bench, options.watch)
        for run in copies[: options.kept : max(1, options.kept // 20)]:
            result = bench.insist(lambda run=run: bench.operator.result(run))["body"]
            assert result["state_digest"] == reference(TINY).result["state_digest"]
        states = Counter(run["state"] for run in bench.insist(bench.operator.runs)["body"])
        bench.note_memory()
        print(f"sampled results are right; the list of runs has {dict(states)}")
        print("peak MiB:", ", ".join(f"{role} {mib}" for role, mib in sorted(bench.peaks_mib.items())))
        print(*cluster.crashes(), sep="\n", end="")
    finally:
        cluster.kill(*MACHINES)


def _fill(bench: Bench, kept_count: int, queued_count: int) -> list[str]:
    began_s, cluster = time.monotonic(), bench.cluster
    done = bench.submit(TINY)
    wait_for("a first run", lambda: bench.status(done)["state"] == "done")
    waiting = {bench.submit(WIDE): queued_count} if queued_count else {}
    copies = add_copies(cluster, {done: kept_count} | waiting)
    cluster.kill(*MACHINES)
    took_s = time.monotonic() - began_s
    print(f"made {kept_count:,} finished and {queued_count:,} waiting runs in {took_s:.0f} s")
    began_s = time.monotonic()
    cluster.start(*MACHINES)
    bench.submit(TINY)
    print(f"from a cold start to a confirmed submission: {time.monotonic() - began_s:.1f} s", flush=True)
    return copies


def _fail_over(bench: Bench, watch_s: float) -> None:
    cluster = bench.cluster
    wait_for("every store member to vote", lambda: _members_serving(bench) == len(cluster.coordinators))
    before = bench.keep_submitting(10)
    repairs = cluster.count_in_logs('"event": "repaired"')
    old, resignations = bench.leader(), cluster.count_in_logs("resigning")
    bench.note_memory()
    leader_mib = max(each.memory_info().rss >> 20 for each in cluster.processes(old) if each.name() != "etcd")
    began_s = time.monotonic()
    cluster.kill(old)
    bench.submit(TINY)
    first_s = time.monotonic() - began_s
    cluster.start(old)
    after = bench.keep_submitting(watch_s)
    repairs = cluster.count_in_logs('"event": "repaired"') - repairs
    print(
        f"killed {old}: confirmed again after {first_s:.1f} s; "
        f"slowest confirmation before {max(before):.2f} s, "
        f"in the next {watch_s:.0f} s {max(after):.2f} s of {len(after)}; "
        f"{cluster.count_in_logs('resigning') - resignations} resignations, {repairs} repairs; "
        f"before it, the leader held {leader_mib} MiB, "
        f"and coordinators had peaked at {bench.peaks_mib['coordinator']} MiB",
        flush=True,
    )


def _members_serving(bench: Bench) -> int:
    processes = bench.status("r1")["processes"]
    return sum(each["role"] == "store" and each["state"] == "serving" for each in processes)


def cut(folder: Path, options: argparse.Namespace) -> None:
    network = namespaces.Network(MACHINES)
    cluster = Cluster(folder, network.hosts, GRACE_S, launcher=namespaces.inside)
    bench, nodes = Bench(cluster), cluster.workers
    cluster.start(*MACHINES)
    run = bench.submit(LONG)
    for ways in itertools.islice(
        itertools.cycle(["both ways", "to the leader", "from the leader"]), options.cuts
    ):
        wait_for("a checkpoint", lambda: bench.status(run)["saved_gate_index"])
        time.sleep(5)
        old, before, terms = bench.leader(), bench.status(run), cluster.count_in_logs("leading, in term")
        began_s = time.monotonic()
        tables = network.drop(nodes, [old]) if ways != "from the leader" else []
        tables += network.drop([old], nodes) if ways != "to the leader" else []
        flowing_s = _await_gates(bench, run, old) - began_s
        time.sleep(max(0.0, began_s + 2.5 * GRACE_S - time.monotonic()))
        print(
            f"{old} cut off, {ways}: gates flow under another leader after {flowing_s:.1f} s; "
            f"{bench.status(run)['attempt'] - before['attempt']} rollbacks and "
            f"{cluster.count_in_logs('leading, in term') - terms} elections in {2.5 * GRACE_S:.0f} s",
            flush=True,
        )
        network.mend(tables)


def _await_gates(bench: Bench, run: str, old: str) -> float:
    """When another leader had seen the run go further than it first saw it."""
    wait_for("another leader", lambda: bench.leader() != old, 6 * GRACE_S)
    first = wait_for("it to hear the nodes", lambda: (s := bench.status(run))["state"] == "running" and s)
    wait_for("it to adopt the run", lambda: bench.status(run)["gates_done"] > first["gates_done"])
    gates_done = bench.status(run)["gates_done"]
    wait_for("gates", lambda: bench.status(run)["gates_done"] > gates_done)
    return time.monotonic()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trial", choices=["kept", "cut"])
    parser.add_argument("--kept", type=int, default=40_000)
    parser.add_argument("--queued", type=int, default=1000)
    parser.add_argument("--failovers", type=int, default=3)
    parser.add_argument("--watch", type=float, default=45.0, help="seconds after each failover")
    parser.add_argument("--cuts", type=int, default=6)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.trial == "cut" and not options.inside:
        command = [sys.executable, "-m", "benchmarks.cluster.leader", "--inside", *sys.argv[1:]]
        sys.exit(subprocess.run([*namespaces.PRIVATE, *command], check=False).returncode)
    with tempfile.TemporaryDirectory(prefix="leader-") as folder:
        {"kept": kept, "cut": cut}[options.trial](Path(folder), options)


if __name__ == "__main__":
    main()
