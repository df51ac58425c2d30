"""`make soak`: hours of ordinary faults under default settings, to see what grows and who waits.

It is the campaign's profile `soak`, so every promise is checked as ever. This file adds machines that fail
again and again, a stream of small jobs through the real client, and samples of the processes' sizes.

    python -m tests.faults.soak RECORD_FOLDER        prints the tables again
"""

import random
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from itertools import count
from pathlib import Path

import numpy as np
import psutil

from bondchain.client import Client
from bondchain.mps.gate import Truncation
from bondchain.schemas.submission import Submission
from tests.faults import record
from tests.faults.cluster import Cluster
from tests.faults.harm.namespaces import Network
from tests.faults.harm.nemesis import Harm, Nemesis, during
from tests.faults.jobs import Job, reference
from tests.faults.record import CONTROL, FLAPPING, KEEPS_CRASHING, Line
from tests.faults.scene import Traps

LASTS_S = 2 * 3600.0  # Unless the faults that were asked for are dealt sooner.
GRACE_S = 10.0  # The default.
KINDS = (
    *("kill a node", "kill a machine", "pause a machine", "cut off a machine", "cut one link"),
    *("reboot a machine", "empty disk", "old disk", "coordinator's old disk", "pause a store member"),
    *("kill the leader", "pause the leader", "cut off the leader", FLAPPING, KEEPS_CRASHING, CONTROL),
)
REST_S = 12.0  # After each fault.
SMALL_JOB, SMALL_JOBS_PER_S = Job("lab", qubits=20, layers=10, max_bond=16), 0.7
SAMPLE_EVERY_S = 10.0
ROLES = {7401: "coordinator", 7402: "etcd", 7500: "node or file keeper", 7501: "node or file keeper"}
PARTS = 5  # Of the soak, in its table.


class SoakFaults(Nemesis):
    def __init__(self, cluster: Cluster, network: Network, traps: Traps, seed: int) -> None:
        super().__init__(cluster, network, traps, seed)
        self.faults[FLAPPING] = lambda: self._flap(self._choose_worker(), *self._any([(8, 1), (6, 2)]))
        self.faults[KEEPS_CRASHING] = lambda: self._keep_crashing(self._choose_worker())
        self.faults, self._deck = {name: self.faults[name] for name in KINDS}, list(KINDS)

    def _strike(self, name: str, least_s: float) -> None:
        super()._strike(name, least_s)
        time.sleep(REST_S)

    def _flap(self, machine: str, down_s: float, up_s: float) -> Harm:
        for _ in range(5):
            with during(self._split([machine])):
                time.sleep(down_s)
            time.sleep(up_s)
        yield

    def _keep_crashing(self, machine: str) -> Harm:
        """No packet tells of it, as when the power fails."""
        for _ in range(3):
            with during(self._split([machine])), during(self._switch_off(machine)):
                time.sleep(15)
            time.sleep(8)
        yield


@contextmanager
def watching(cluster: Cluster, seed: int) -> Iterator[None]:
    is_over, circuit = threading.Event(), cluster.folder / "small.qasm"
    circuit.write_text(SMALL_JOB.qasm())
    digest = reference(SMALL_JOB).result["state_digest"]

    def small_job(key: str) -> None:
        """A new client each time, which like the command does not know who leads."""
        with closing(Client(cluster.servers, cluster.token, 300.0, cluster.ca)) as client:
            began = time.time()
            result = client.wait(client.submit(circuit, Submission(key, key, Truncation(SMALL_JOB.max_bond))))
        cluster.record.add("small job", began=began)
        assert result.state_digest == digest, "its result is not the reference's"

    def stream() -> None:
        chance, jobs = random.Random(seed), []
        with ThreadPoolExecutor(64) as pool:
            for number in count():
                if is_over.wait(chance.expovariate(SMALL_JOBS_PER_S)):
                    break
                jobs.append(pool.submit(small_job, f"small-{seed}-{number}"))
        for error in filter(None, (job.exception() for job in jobs)):
            cluster.record.add("trouble", what=f"a small job: {error!r}")

    def sample() -> None:
        while not is_over.wait(SAMPLE_EVERY_S):
            cluster.record.add("sample", sizes=_sizes(cluster))

    with ThreadPoolExecutor(2) as pool:
        watchers = pool.submit(stream), pool.submit(sample)
        try:
            yield
        finally:
            is_over.set()
    for watcher in watchers:
        watcher.result()


def _sizes(cluster: Cluster) -> dict[str, float]:
    """Each is the most that any one process or run has."""
    sizes = defaultdict[str, float](float)
    for machine in cluster.hosts:
        with suppress(psutil.Error):
            for process in cluster.processes(machine):
                # Its sockets are in its machine's namespace, so only its own view of /proc has them.
                for role in {ROLES.get(port) for port in _listening_ports(process)} - {None}:
                    own = process.memory_info().rss / 2**20, process.num_threads(), process.num_fds()
                    for what, size in zip(("MiB", "threads", "open files"), own, strict=True):
                        sizes[f"{role}, {what}"] = max(sizes[f"{role}, {what}"], size)
    checkpoints = defaultdict(set)
    for machine in cluster.hosts:
        with suppress(OSError):
            for folder in cluster.files(machine).glob("r*/checkpoint-*"):
                checkpoints[folder.parent.name].add(folder.name)
    return {**sizes, "checkpoints of one run on the disks": max(map(len, checkpoints.values()), default=0)}


def _listening_ports(process: psutil.Process) -> Iterator[int]:
    with suppress(OSError):
        sockets = {str(each.readlink()) for each in Path(f"/proc/{process.pid}/fd").iterdir()}
        for row in map(str.split, Path(f"/proc/{process.pid}/net/tcp").read_text().splitlines()[1:]):
            if row[3] == "0A" and f"socket:[{row[9]}]" in sockets:
                yield int(row[1].rpartition(":")[2], 16)


def tables(lines: list[Line]) -> str:
    by_kind = defaultdict(list)
    for line in lines:
        by_kind[line["kind"]].append(line)
    faults = [
        (each["began"], each["time"] + GRACE_S) for each in by_kind["fault"] if each["fault"] != CONTROL
    ]
    waits_s = defaultdict(list)
    for job in by_kind["small job"]:
        is_hit = any(began < job["time"] and job["began"] < end for began, end in faults)
        waits_s["Under faults" if is_hit else "With none"].append(job["time"] - job["began"])
    rows = ["| Small jobs | Count | Median | 99% | Worst |", "|---" * 5 + "|"]
    for name, own in sorted(waits_s.items()):
        times = " | ".join(f"{each:.1f} s" for each in np.percentile(own, [50, 99, 100]))
        rows.append(f"| {name} | {len(own)} | {times} |")

    samples = [each["sizes"] for each in by_kind["sample"]]
    rows += ["", "| The most, in each fifth of the time" + " |" * (PARTS + 1), "|---" * (PARTS + 1) + "|"]
    for name in sorted({name for sample in samples for name in sample}):
        parts = np.array_split([sample.get(name, 0) for sample in samples], PARTS)
        rows.append(f"| {name} | " + " | ".join(f"{max(part, default=0):.0f}" for part in parts) + " |")
    return "\n".join(rows)


if __name__ == "__main__":
    print(tables(record.read(Path(sys.argv[1]))))
