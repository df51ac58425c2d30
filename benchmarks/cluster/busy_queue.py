"""A busy hour in a few minutes: 40 researchers and 500 runs of heavy-tailed size, beside one large run.

    python -m benchmarks.cluster.busy_queue [--nodes 28] [--runs 500] [--load 0.9] [--no-faults]
    python -m benchmarks.cluster.busy_queue --steady [--seconds 90] [--no-faults | --only KIND ...]

The cluster is real: three coordinators with etcd, and four machines of nodes, all on loopback. A few
researchers submit most of the work, arrivals peak half way, and there a node and the leader are killed.
Each run has its own circuit, and its digest is compared with the one-node reference's. Leave four cores free.

With --steady, ten machines in network namespaces are always busy with large runs, and a small run arrives
every 1.5 s. After a calm time, the campaign's single faults strike, one of each kind, and each outlasts the
grace period. It needs what `make faults` needs, and 16 cores.
"""

import argparse
import json
import math
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from benchmarks import workloads
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.schemas.submission import Submission
from tests.faults import record
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.harm import namespaces
from tests.faults.harm.nemesis import Nemesis
from tests.faults.scene import Traps

RESEARCHERS, MACHINES = 40, 4
GATE_S = {16: 0.025e-3, 32: 0.14e-3, 64: 0.6e-3, 128: 3.3e-3}  # Roughly. They only size the circuits.
SMALL_S = 2.0  # Of work, on one core.
LARGE_SHARE = 0.1  # Of the cluster's time. Its reference has to run on one core.
FAULT_LASTS_S = 10.0  # Then the killed coordinator is started again.

STEADY_MACHINES = ("c0", "c1", "c2", *(f"m{k}" for k in range(10)))
GRACE_S, SMALL_EVERY_S = 10.0, 1.5
LARGE, SMALL = (64, 600, 128), (32, 220, 32)  # Qubits, layers and cap: about 90 s and 0.5 s on one core.
SINGLE_FAULTS = [
    *("kill a node", "kill a machine", "pause a machine", "cut off a machine", "cut one link", "full disk"),
    *("kill the leader", "a nearly full leader", record.STARVED, record.SLOW_DISK, record.WORKERS_CUT),
]

Sample = tuple[float, dict[str, float]]  # When, and how long each node had spent inside gates.


@dataclass
class Job:
    owner: str
    at_s: float
    work_s: float
    bond: int
    circuit: Path
    cancel: bool = False
    run: str = ""
    digest: str = ""
    kernel_s: float = 0.0
    # By the wall clock:
    sent: float = 0.0
    confirmed: float = 0.0
    started: float = math.inf
    answered: float = 0.0


def make_trace(args: argparse.Namespace, folder: Path) -> list[Job]:
    rng, capacity_s = random.Random(args.seed), args.nodes * args.seconds

    def job(owner: str, at_s: float, work_s: float, qubits: int, bond: int) -> Job:
        layers, seed = max(4, round(2 * work_s / GATE_S[bond] / qubits)), rng.randrange(2**32)
        return Job(
            owner, at_s, work_s, bond, workloads.write(folder / f"{seed}.qasm", "lab", qubits, layers, seed)
        )

    jobs = [job("large", 0.0, LARGE_SHARE * capacity_s, 16 * args.nodes, 128)]
    sizes = [min(rng.paretovariate(1.1), 200.0) for _ in range(args.runs)]
    owners = [f"u{rank}" for rank in range(RESEARCHERS)]
    owners += rng.choices(
        owners, [1 / (rank + 1) ** 1.2 for rank in range(RESEARCHERS)], k=args.runs - RESEARCHERS
    )
    for owner, size in zip(owners, sizes, strict=True):
        work_s = size / sum(sizes) * args.load * capacity_s
        bond = 16 if work_s < 0.2 else 32 if work_s < 1 else 64 if work_s < 8 else 128
        at_s = args.seconds * (rng.random() if rng.random() < 0.5 else rng.triangular(0.2, 0.8))
        jobs.append(
            job(owner, at_s, work_s, min(200, int(rng.uniform(24, 48) * max(1, work_s) ** 0.3)), bond)
        )
        jobs[-1].cancel = rng.random() < 0.03
    return sorted(jobs, key=lambda job: job.at_s)


def reference_digest(circuit: Path, bond: int) -> str:
    compile_circuit(circuit, path := circuit.with_suffix(".program"), CompileOptions())
    with path.open("rb") as file:
        return run_reference(Program(file), Truncation(bond), Request())[0].state_digest


@contextmanager
def running(folder: Path, node_count: int) -> Iterator[tuple[Cluster, Client]]:
    """Gives a cluster whose nodes have all joined, and its operator."""
    hosts = loopback_hosts(["c0", "c1", "c2", *(f"m{k}" for k in range(MACHINES))])
    cluster = Cluster(folder, hosts, GRACE_S, node_count // MACHINES)
    try:
        cluster.start(*hosts)
        operator = Client.as_operator(cluster.config, 120)
        wait_for("every node", lambda: sum(len(each.nodes) for each in operator.machines()) >= node_count)
        yield cluster, operator
    finally:
        cluster.kill(*hosts)


def be_researcher(client: Client, job: Job, began: float) -> None:
    time.sleep(max(0.0, began + job.at_s - time.time()))
    job.sent = time.time()
    job.run = client.submit(job.circuit, Submission(job.circuit.name, job.circuit.name, Truncation(job.bond)))
    job.confirmed = time.time()
    if job.cancel:
        time.sleep(0.5)
        with suppress(BadInput):  # It was quicker than we were.
            client.cancel(job.run)
    with suppress(RunFailed):
        result = client.wait(job.run)
        job.digest, job.kernel_s = result.state_digest, result.timing.kernel_cpu_s
    job.answered = time.time()


def break_things(cluster: Cluster, operator: Client, at: float) -> None:
    time.sleep(at - time.time())
    leader = next(each.name for each in operator.coordinators() if each.leading)
    random.choice(cluster.processes("m3")).kill()
    cluster.kill(leader)
    time.sleep(FAULT_LASTS_S)
    cluster.start(leader)


def sample(operator: Client, samples: list[Sample], stop: threading.Event) -> None:
    while not stop.wait(0.5):
        nodes = [node for machine in operator.machines() for node in machine.nodes]
        samples.append((time.time(), {node.name: node.busy_s for node in nodes}))


def play(args: argparse.Namespace, jobs: list[Job], folder: Path) -> dict[str, object]:
    with running(folder, args.nodes) as (cluster, operator), ThreadPoolExecutor(len(jobs) + 2) as pool:
        owners = {job.owner for job in jobs}
        clients = {owner: Client(cluster.servers, operator.create_token(owner), 120) for owner in owners}
        began, stop, samples = time.time() + 1, threading.Event(), []
        fault = began + args.seconds / 2 if args.faults else math.inf
        tasks = [pool.submit(be_researcher, clients[job.owner], job, began) for job in jobs]
        tasks += [pool.submit(break_things, cluster, operator, fault)] if args.faults else []
        pool.submit(sample, operator, samples, stop)
        try:
            for task in tasks:
                task.result()
        finally:
            stop.set()
        runs = {each.id: each for each in operator.runs(limit=10**6)}
        assert sorted(runs) == sorted(job.run for job in jobs), "a run was lost or doubled"
        for job in jobs:
            job.started = runs[job.run].started_at or math.inf
            events = [json.loads(line)["event"] for line in operator.history(job.run).splitlines()]
            assert events.count("done") == bool(job.digest), f"{job.run} did not finish exactly once"
            assert job.digest or (job.cancel and runs[job.run].state == "cancelled"), runs[job.run]
    return figures(args, jobs, samples, began, fault)


def figures(
    args: argparse.Namespace,
    jobs: list[Job],
    samples: list[Sample],
    began: float,
    fault: float,
) -> dict[str, object]:
    """A wait lasts from the call of `submit` until the run's sites are on a node. It includes compiling."""

    def under_share(job: Job) -> bool:
        """Its owner had fewer unfinished runs than an equal share has cores, or none at all."""
        owners = Counter(other.owner for other in jobs if other.sent < job.sent < other.answered)
        return owners[job.owner] < args.nodes / len({*owners, job.owner})

    def spread(values: list[float]) -> list[float]:
        return np.percentile(values or [math.nan], [50, 95, 99]).round(2).tolist()

    def mean_over(shares: list[float]) -> str:
        return f"{np.mean(shares or [math.nan]):.3f} over {len(shares) / 2} s"

    def calm(at: float) -> bool:
        return not fault - 3 <= at <= fault + FAULT_LASTS_S

    done = [job for job in jobs if job.digest and not job.cancel]
    fair = [job for job in done if job.work_s <= SMALL_S and calm(job.sent) and under_share(job)]
    busy = {True: [], False: []}  # By whether any run had been waiting for a second.
    for (then, before), (now, after) in pairwise(samples):
        if calm(then) and calm(now):
            share = sum(after[name] - before[name] for name in after) / (now - then) / args.nodes
            busy[any(job.confirmed + 1 < now < min(job.started, job.answered) for job in jobs)].append(share)
    span_s, used = max(job.answered for job in jobs) - began, Counter[str]()
    for job in done:
        used[job.owner] += job.kernel_s
    return {
        "done": sum(bool(job.digest) for job in jobs),
        "cancelled": sum(not job.digest for job in jobs),
        "span_s": round(span_s, 1),
        "runs_per_hour": round(len(done) * 3600 / span_s),
        "confirm_s (50, 95, 99)": spread([job.confirmed - job.sent for job in jobs]),
        "  during the faults": spread([job.confirmed - job.sent for job in jobs if not calm(job.sent)]),
        "wait_s, all": spread([job.started - job.sent for job in done]),
        "small runs under share, outside the faults": len(fair),
        "  wait_s": spread([job.started - job.sent for job in fair]),
        "  started within 3 s": round(np.mean([job.started - job.sent <= 3 for job in fair]), 3),
        "  answer_s": spread([job.answered - job.sent for job in fair]),
        "  their own gates_s": spread([job.kernel_s for job in fair]),
        "cores in gates while work waits": mean_over(busy[True]),
        "cores in gates otherwise": mean_over(busy[False]),
        "cores in gates that were kept, whole span": round(used.total() / span_s / args.nodes, 3),
        "large run's answer_s": round(jobs[0].answered - jobs[0].sent, 1),
        "owner: runs, % of gate time, median wait_s": "; ".join(
            f"{owner}: {len(waits)} {100 * kernel_s / used.total():.1f} {np.median(waits):.1f}"
            for owner, kernel_s in used.most_common()
            for waits in [[job.started - job.sent for job in done if job.owner == owner]]
        ),
    }


class SteadyLoad:
    """Three researchers who always have a large run, and others who send small ones. Times are dates."""

    def __init__(self, cluster: Cluster, large: Path, small: list[Path]) -> None:
        operator = Client.as_operator(cluster.config, 120)
        self._large, self._small, self.stop = large, small, threading.Event()
        self._clients = [
            Client(cluster.servers, operator.create_token(f"u{k}"), 120, ca=cluster.ca) for k in range(8)
        ]
        self.digests: set[tuple[Path, str]] = set()
        self.answers: list[tuple[float, float]] = []  # When each small run was sent, and how long it took.
        # When a large run stood still, and for how long too long.
        self.losses: list[tuple[float, float]] = []

    def keep_large_runs_coming(self, owner: int) -> None:
        """A standstill lasts until the run is past its best so far. Doing unsaved work again is excused."""
        client = self._clients[owner]
        while not self.stop.is_set():
            run = self._submit(client, self._large, LARGE[2])
            best, best_at, unsaved_s = 0, time.time(), 0.0
            while (status := client.status(run)).state != "done":
                assert status.state != "failed", status.reason
                if self.stop.wait(0.25):
                    self.losses.append((best_at, time.time() - best_at - unsaved_s))
                    client.cancel(run)
                    return
                if status.gates_done > best:
                    self.losses.append((best_at, time.time() - best_at - unsaved_s))
                    best, best_at, unsaved_s = status.gates_done, time.time(), status.unsaved_s
            self.losses.append((best_at, time.time() - best_at - unsaved_s))
            self.digests.add((self._large, client.wait(run).state_digest))

    def keep_small_runs_coming(self, pool: ThreadPoolExecutor) -> None:
        def see_through(client: Client, circuit: Path) -> None:
            sent = time.time()
            self.digests.add((circuit, client.wait(self._submit(client, circuit, SMALL[2])).state_digest))
            self.answers.append((sent, time.time() - sent))

        tasks = []
        while not self.stop.wait(SMALL_EVERY_S):
            client, circuit = self._clients[3 + len(tasks) % 5], self._small[len(tasks) % len(self._small)]
            tasks.append(pool.submit(see_through, client, circuit))
        for task in tasks:
            task.result()

    def _submit(self, client: Client, circuit: Path, bond: int) -> str:
        return client.submit(circuit, Submission(os.urandom(8).hex(), circuit.name, Truncation(bond)))

    def describe(self, since: float, until: float) -> str:
        took_s = [each for sent, each in self.answers if since <= sent < until] or [math.nan]
        lost_s = max((each for began, each in self.losses if since <= began < until), default=math.nan)
        figures = [*np.percentile(took_s, [50, 99, 100]), lost_s]
        return f"{len(took_s)} | " + " | ".join(f"{figure:.1f} s" for figure in figures)


def steady(args: argparse.Namespace, folder: Path, references: ProcessPoolExecutor) -> None:
    def launcher(machine: str) -> list[str]:
        """Real machines would not share cores, so the nodes give way to the coordinators."""
        for_nodes = ["nice", *traps.launcher, "FAULT_TRAPS_ONLY=none"]
        return [*namespaces.inside(machine), *(for_nodes if machine.startswith("m") else [])]

    large = workloads.write(folder / "large.qasm", "lab", *LARGE[:2], args.seed)
    small = [workloads.write(folder / f"{k}.qasm", "lab", *SMALL[:2], args.seed + k) for k in range(7)]
    right = {path: references.submit(reference_digest, path, SMALL[2]) for path in small}
    right[large] = references.submit(reference_digest, large, LARGE[2])
    network, traps = namespaces.Network(STEADY_MACHINES), Traps(folder / "traps")
    cluster = Cluster(folder, network.hosts, GRACE_S, launcher=launcher)
    for machine in STEADY_MACHINES:
        namespaces.make_disk(cluster.disk(machine))
    cluster.start(*STEADY_MACHINES)
    nemesis, kinds = Nemesis(cluster, network, traps, args.seed), args.only or SINGLE_FAULTS
    nemesis.lookout.wait_until_well({})
    load = SteadyLoad(cluster, large, small)
    with ThreadPoolExecutor(200) as pool:
        tasks = [pool.submit(load.keep_large_runs_coming, owner) for owner in range(3)]
        tasks.append(pool.submit(load.keep_small_runs_coming, pool))
        try:
            time.sleep(args.seconds)
            calm_until = time.time()
            if args.faults:
                nemesis.campaign(len(kinds), kinds, least_s=1.6 * GRACE_S)
        finally:
            load.stop.set()
        for task in tasks:
            task.result()
    cluster.kill(*STEADY_MACHINES)

    faults = [line for line in record.read(folder / "record") if line["kind"] == "fault"]
    ends = [*(fault["began"] for fault in faults[1:]), math.inf]
    print(f"seed {args.seed}\n| | Small runs | Median | 99th percentile | Worst | Large runs' worst loss |")
    print(f"| Calm | {load.describe(0, calm_until - 1)} |")
    for fault, end in zip(faults, ends, strict=False):
        name = f"{fault['fault']}, {fault['time'] - fault['began']:.0f} s"
        print(f"| {name} | {load.describe(fault['began'] - 1, end - 1)} |")
    if faults:
        print(f"| All faults | {load.describe(calm_until - 1, math.inf)} |")
    sys.stdout.flush()
    assert all(digest == right[path].result() for path, digest in load.digests), "a run has a wrong answer"
    print("all answers equal the reference's")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=len(os.sched_getaffinity(0)) - 4)
    parser.add_argument("--runs", type=int, default=500)
    parser.add_argument("--seconds", type=float, default=90, help="over which the runs arrive")
    parser.add_argument("--load", type=float, default=0.9, help="their work, as a share of the cluster")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--faults", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--dir", type=Path, help="keep the circuits and logs in this new folder")
    parser.add_argument("--steady", action="store_true")
    parser.add_argument("--only", action="append", choices=SINGLE_FAULTS, metavar="KIND", help="of fault")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    args.nodes = max(1, args.nodes // MACHINES) * MACHINES  # Each machine has equally many.
    if args.steady and not args.inside:
        command = [sys.executable, "-m", "benchmarks.cluster.busy_queue", "--inside", *sys.argv[1:]]
        sys.exit(subprocess.run([*namespaces.PRIVATE, *command], check=False).returncode)
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch,
        ProcessPoolExecutor(1 if args.steady else args.nodes, multiprocessing.get_context("spawn")) as pool,
    ):
        (folder := (args.dir or Path(scratch) / "queue").absolute()).mkdir()
        if args.steady:
            steady(args, folder, pool)
            return
        jobs = make_trace(args, folder)
        # The large run's reference takes longest, so it starts now.
        large = pool.submit(reference_digest, jobs[0].circuit, jobs[0].bond)
        for name, value in {"seed": args.seed, **play(args, jobs, folder)}.items():
            print(f"{name}: {value}", flush=True)
        others = sorted((job for job in jobs[1:] if job.digest), key=lambda job: -job.work_s)
        expected = [large, *(pool.submit(reference_digest, job.circuit, job.bond) for job in others)]
        for job, digest in zip([jobs[0], *others], expected, strict=True):
            assert job.digest == digest.result(), f"{job.run} has a wrong answer"
        print(f"all {len(expected)} answers equal the reference's")


if __name__ == "__main__":
    main()
