"""How long gates stand still after a node dies, a node goes silent, and the leader dies. From the top folder:

    python -m benchmarks.cluster.recovery [--nodes 96] [--max-bond 64] [--grace 10] [--repeats 3]

The circuit `lab` runs on one host, with etcd, three coordinators and eight nodes to a pretend machine. Gates
"flow" once every range of the attempt could have run one: the count of gates has risen by half the number of
sites. Runs are cancelled, so this only measures time; tests/faults holds the answers to the bit.
"""

import argparse
import math
import os
import random
import signal
import statistics
import tempfile
import time
from pathlib import Path

from tests.faults.caller import UNSETTLED
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.jobs import Job
from tests.faults.promises.trial import ENDED
from tests.faults.record import Line

NODES_PER_MACHINE = 8
SITES_PER_NODE = 15.625  # 1,500 on 96.


class Bench:
    def __init__(self, cluster: Cluster, node_count: int, max_bond: int) -> None:
        self.cluster, self._node_count, self._operator = cluster, node_count, cluster.operator()
        self._job = Job("lab", int(node_count * SITES_PER_NODE), 4002, max_bond, seed=random.randrange(10**6))
        self._run = ""

    def begin_a_run(self) -> None:
        """A new one for each fault, as one would end too soon."""

        def submit() -> str | None:
            call = self._operator.submit(f"after {self._run}", self._job)
            return call["body"]["run"] if call["code"] == 200 else None

        if self._run:
            wait_for("the cancellation", lambda: self._operator.cancel(self._run)["code"] not in UNSETTLED)
        self._run = wait_for("the submission", submit)

    def status(self, what: str, holds) -> Line:
        """Any coordinator may answer, so that gates are seen to flow while there is no leader."""

        def look() -> Line | None:
            for stale in (False, True):
                if (call := self._operator.status(self._run, stale))["code"] == 200:
                    assert call["body"]["state"] not in ENDED, "the run ended too soon; raise --max-bond"
                    return call["body"] if holds(call["body"]) else None
            return None

        return wait_for(what, look)

    def settle(self) -> Line:
        """Wait for full bonds, every process, and a new checkpoint; then for a random part of an interval."""
        start = self.status(
            "a steady run",
            lambda s: (
                s["state"] == "running"
                and s["largest_bond"] == self._job.max_bond
                and len(s["processes"]) == self._node_count + 3 * len(self.cluster.coordinators)
                and len(s["nodes"]) >= 0.9 * self._node_count
            ),
        )
        self.status("a checkpoint", lambda s: s["checkpoint_count"] > start["checkpoint_count"])
        time.sleep(random.uniform(0, 5))
        return self.status("a leader", lambda s: not s["stale"])

    def strike(self, fault: str) -> tuple[float, float, int]:
        """Seconds until gates flow, seconds until the lost ones are made good, and restarts."""
        self.begin_a_run()
        before = self.settle()
        node = random.choice([each for each in before["processes"] if each["name"] in before["nodes"]])
        leader = next(each["machine"] for each in before["processes"] if each["state"] == "leading")
        began_s, floor = time.monotonic(), before["gates_done"]
        if fault == "the leader's machine dies":
            self.cluster.kill(leader)
            floor = self.status("a new leader", lambda s: s["state"] == "running")["gates_done"]
        else:
            os.kill(node["pid"], signal.SIGKILL if fault == "a node dies" else signal.SIGSTOP)
            floor = self.status("a restart", lambda s: s["attempt"] > before["attempt"])["saved_gate_index"]
        self.status("gates", lambda s: s["gates_done"] >= floor + self._job.qubits // 2)
        flow_s = time.monotonic() - began_s
        after = self.status("lost gates", lambda s: s["gates_done"] > before["gates_done"])
        regained_s = time.monotonic() - began_s
        if fault == "a node goes silent":
            os.kill(node["pid"], signal.SIGCONT)
        self.cluster.start(leader)
        return flow_s, regained_s, after["attempt"] - before["attempt"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=96)
    parser.add_argument("--max-bond", type=int, default=64)
    parser.add_argument("--grace", type=float, default=10.0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    machines = [f"m{k}" for k in range(math.ceil(arguments.nodes / NODES_PER_MACHINE))]
    hosts = loopback_hosts(["c0", "c1", "c2", *machines])
    with tempfile.TemporaryDirectory(prefix="recovery-") as folder:
        cluster = Cluster(
            Path(folder),
            hosts,
            arguments.grace,
            NODES_PER_MACHINE,
            lambda name: ["nice"] * (name in machines),
        )
        try:
            cluster.start(*hosts)
            bench = Bench(cluster, len(machines) * NODES_PER_MACHINE, arguments.max_bond)
            print(f"{len(machines) * NODES_PER_MACHINE} nodes on {len(os.sched_getaffinity(0))} cores\n")
            print("| Fault | Gates flow, median | Worst | Lost work made good, median | Restarts |")
            print("|---" * 5 + "|")
            for fault in ("a node dies", "a node goes silent", "the leader's machine dies"):
                flow_s, regained_s, restarts = zip(
                    *(bench.strike(fault) for _ in range(arguments.repeats)), strict=True
                )
                figures = statistics.median(flow_s), max(flow_s), statistics.median(regained_s)
                cells = [
                    fault,
                    *(f"{figure:.1f} s" for figure in figures),
                    f"{sum(restarts)} in {len(restarts)}",
                ]
                print(f"| {' | '.join(cells)} |", flush=True)
        finally:
            cluster.kill(*hosts)


if __name__ == "__main__":
    main()
