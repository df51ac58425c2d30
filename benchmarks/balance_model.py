#!/usr/bin/env python3
"""The real balancer and the nodes' real rules in modelled time, on more machines than one has.

    balance_model.py [CASE ...] [--seeds 0 1] [--fixed] [--spread 0] [--jobs 4]

Each node is a real `Segment`. Only what lies below it is imagined: a gate does no arithmetic but takes
the time of mps/cost.py, cores help one another's gates, the wire has a cost, and machines' speeds wander.
For each case it prints the seconds of gates, the share of the cores' capacity that was used, the number of
layouts, and how many times the average site changed its owner.
"""

import argparse
import heapq
import io
import itertools
import math
import random
import statistics
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import cache
from types import SimpleNamespace

import numpy as np
import workloads

from bondchain.mps.cost import HELPER_WORTH, LEAST_SHARED_S, pair_cost_s, site_bytes
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program, write_program
from bondchain.protocol import segment
from bondchain.protocol.balancer import Balancer, Worker
from bondchain.protocol.dispatch import SHORTEST_REPORT_S
from bondchain.protocol.effects import Clock, Host, Task
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import Plan
from bondchain.protocol.messages import Traveller
from bondchain.protocol.progress import Progress
from bondchain.protocol.speeds import Stopwatch

MIB = 2**20
TICK_S, COMMIT_S, TASK_S = 0.04, 0.015, 1e-4
PARCEL_CPU_S, CPU_S_PER_MIB, LATENCY_S, WIRE_S_PER_MIB = 1e-4, 4e-4, 3e-4, 1.5e-3
LINK_S_PER_MIB = 5.5e-3  # As traced between virtual machines.


@dataclass(frozen=True)
class Case:
    workload: str
    layers: int
    max_bond: int
    nodes: int
    threads: int
    fill: float = 1.0
    growth: float = 4.0  # The most that one gate multiplies its bond by.
    first_bond: int = 1
    spread: float = 0.12  # The standard deviation of the logarithm of a machine's speed,
    drift_s: float = 20.0  # which it forgets in this time.
    drained_at_s: float = math.inf  # Then the middle machine is taken away.
    qubits: int = 1500
    balance: bool = True
    seed: int = 0

    @property
    def has_links(self) -> bool:
        """The cases with 32 nodes stand for one host."""
        return self.nodes > 32


CASES = {
    "lab-96x8": Case("lab", 70, 1024, 96, 8, spread=0.25),
    "jump-96x8": Case("jump", 54, 1024, 96, 8),
    "hopping-96x8": Case("lab", 44, 1024, 96, 8, fill=0.22, growth=1.55),
    "echo-96x8": Case("lab", 160, 1024, 96, 8, fill=0.22, first_bond=1024, spread=0.25, drained_at_s=15),
    "hotspot-96": Case("hotspot", 400, 256, 96, 1),
    "hotspot-32": Case("hotspot", 400, 256, 32, 1),
    "windows-32": Case("windows", 400, 256, 32, 1),
    "regions-32": Case("regions", 400, 256, 32, 1),
    "front-32": Case("front", 500, 128, 32, 1, fill=0.25),
    "lab-32": Case("lab", 400, 64, 32, 1),
    "idle-32": Case("idle", 1200, 64, 32, 1),
    "staircase-32": Case("staircase", 400, 64, 32, 1),
}


@dataclass(frozen=True)
class Tensor:
    """What the protocol asks of a tensor."""

    shape: tuple[int, int, int]
    fill: float
    nbytes: float
    data: SimpleNamespace


@cache
def tensor_of(left: int, right: int, fill: float) -> Tensor:
    size_bytes = site_bytes(left, right, fill)
    return Tensor((left, 2, right), fill, size_bytes, SimpleNamespace(size=size_bytes / 16, itemsize=16))


@dataclass(slots=True)
class Site:
    index: int
    tensor: Tensor
    clock: int = 0
    cpu_s: float = 0.0


class Circuit:
    """Stands for the program. Scrambling gates grow a bond, inverses undo that, weak ones do nothing."""

    def __init__(self, case: Case) -> None:
        count, self.case = case.qubits, case
        bonds, earlier = [1, *[case.first_bond] * (count - 1), 1], [[] for _ in range(count)]
        self.first_sites = [Site(at, tensor_of(*bonds[at : at + 2], case.fill)) for at in range(count)]
        self.steps: list[list[tuple[int, int, int]]] = [[] for _ in range(count)]  # Layer, bond, new size.
        depths, places = [0] * count, []
        gates = workloads.POOLED.get(case.workload, workloads.lab)(
            count, case.layers, random.Random(case.seed)
        )
        for name, at in gates:
            left, old, right = bonds[at : at + 3]
            layer = max(depths[at : at + 2])
            if case.workload == "front":
                behind_front = 0.45 * layer - abs(at - 0.4 * count)
                bonds[at + 1] = int(1.2 ** min(max(behind_front, 0), math.log(case.max_bond + 0.5, 1.2)))
            elif name[0] == "s":
                earlier[at].append(old)
                bonds[at + 1] = min(case.max_bond, 2 * left, 2 * right, math.ceil(case.growth * old))
            elif name[0] == "i":
                bonds[at + 1] = earlier[at].pop()
            depths[at] = depths[at + 1] = layer + 1
            places.append((layer, at))
            for site in (at, at + 1):
                self.steps[site].append((layer, at, bonds[at + 1]))
        layers, where = np.array(places).T
        write_program(file := io.BytesIO(), count, layers, where, np.zeros_like(layers), np.eye(4)[None])
        self.program = Program(file)
        self.site_count, self.depth = count, self.program.depth
        for site, steps in enumerate(self.steps):
            steps.append((self.depth, site, 0))

    def next_step(self, site: Site) -> tuple[int, int]:
        return self.steps[site.index][site.clock][:2]


def advance(
    circuit: Circuit, sites: Sequence[Site], until_layer: int, _: Truncation, budget_s: float, *__: int
) -> list[Site]:
    """Stands for `mps.gate.advance`: the lowest layers first, until the budget is spent."""
    sites, spent_s, steps, fill = list(sites), 0.0, circuit.steps, circuit.case.fill
    while not spent_s or spent_s < budget_s:
        nexts = [steps[site.index][site.clock] for site in sites]
        ready = [k for k in range(len(sites) - 1) if nexts[k] == nexts[k + 1] and nexts[k][0] < until_layer]
        if not ready:
            break
        lowest = min(nexts[k][0] for k in ready)
        for k in ready:
            if nexts[k][0] == lowest and (not spent_s or spent_s < budget_s):
                left, right, size = sites[k], sites[k + 1], nexts[k][2]
                cost_s = pair_cost_s(left.tensor, right.tensor)
                sites[k] = Site(
                    left.index, tensor_of(left.tensor.shape[0], size, fill), left.clock + 1, left.cpu_s
                )
                tensor = tensor_of(size, right.tensor.shape[2], fill)
                sites[k + 1] = Site(right.index, tensor, right.clock + 1, right.cpu_s + cost_s)
                spent_s += cost_s
    return sites


@dataclass(slots=True)
class Running:
    task: Task
    result: list[Site]
    left_s: float  # Of one typical core.
    began_s: float
    most_cores: float
    cores: float = 1.0
    cpu_s: float = 0.0

    @property
    def pace(self) -> float:
        return 1 + HELPER_WORTH * (self.cores - 1)


@dataclass(eq=False)
class Machine:
    name: str
    log_speed: float
    segment: "segment.Segment | None" = None
    running: list[Running] = field(default_factory=list)
    updated_s: float = 0.0
    serial: int = 0  # Of the only finishing event that still counts.
    debt_s: float = 0.0  # Core time spent on the wire, which delays the next task.
    idle_since_s: float = 0.0
    wire_free_s: float = 0.0
    stopwatch: Stopwatch = field(default_factory=Stopwatch)


class Cluster:
    def __init__(self, case: Case) -> None:
        self.case, self.circuit, self.rng = case, Circuit(case), random.Random(case.seed)
        self.speed_rng = random.Random(case.seed)
        names = [f"n{k}" for k in range(case.nodes)]
        self.machines = {name: Machine(name, self.speed_rng.gauss(0, case.spread)) for name in names}
        self.balancer = Balancer(self.circuit.program, Truncation(case.max_bond), case.balance)
        self.progress = Progress(case.qubits, 0, (), 0.0)
        self.progress.fills[:] = case.fill
        self.layers = [steps[0][0] for steps in self.circuit.steps]
        self.bonds = [site.tensor.shape[0] for site in self.circuit.first_sites] + [1]
        self.site_cpu_s = [0.0] * case.qubits
        self.events: list[tuple[float, int, Callable[..., None], tuple[object, ...]]] = []
        self.now_s, self.order = 0.0, itertools.count()
        self.unfinished = sum(layer < self.circuit.depth for layer in self.layers)
        self.layout: Layout | None = None
        self.layouts = self.moved_sites = 0
        self.work_s = self.capacity_s = 0.0

    def run(self) -> tuple[float, float, int, float]:
        self.coordinate(*self.report())
        self.wander()
        while self.unfinished:
            self.now_s, _, action, arguments = heapq.heappop(self.events)
            action(*arguments)
        return self.now_s, self.work_s / self.capacity_s, self.layouts, self.moved_sites / self.case.qubits

    def after(self, delay_s: float, action: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(self.events, (self.now_s + delay_s, next(self.order), action, arguments))

    def wander(self, step_s: float = 0.05) -> None:
        keep = math.exp(-step_s / self.case.drift_s)
        for machine in self.machines.values():
            push = self.speed_rng.gauss(0, self.case.spread * math.sqrt(1 - keep**2))
            machine.log_speed = keep * machine.log_speed + push
            self.capacity_s += step_s * self.case.threads * math.exp(machine.log_speed)
        self.after(step_s, self.wander)

    def report(self) -> tuple[list[int], list[int], list[Worker]]:
        case = self.case
        workers = [
            Worker(
                name,
                name,
                case.threads,
                case.threads * 2**32,
                machine.stopwatch.timings,
                name * case.has_links,
            )
            for name, machine in self.machines.items()
        ]
        if self.now_s >= case.drained_at_s:
            del workers[case.nodes // 2]
        return self.layers.copy(), self.bonds.copy(), workers

    def coordinate(self, layers: list[int], bonds: list[int], workers: list[Worker]) -> None:
        """A tick of the leader, on reports that are half a period old."""
        self.after(TICK_S - SHORTEST_REPORT_S / 2, self.listen)
        progress = self.progress
        progress.layers[:], progress.bonds[:] = layers, bonds
        progress.absorb({}, self.now_s)
        horizon = progress.horizon
        progress.advance_horizon(None, [self.circuit.depth], self.case.nodes, 512)
        if move := self.balancer.propose(self.now_s, progress.chain(), workers, self.layout):
            self.count(move.layout)
            self.after(COMMIT_S, self.adopt, move.layout)
        if progress.horizon > horizon:
            self.after(COMMIT_S, self.raise_horizon, progress.horizon)

    def listen(self) -> None:
        self.after(SHORTEST_REPORT_S / 2, self.coordinate, *self.report())

    def count(self, layout: Layout) -> None:
        if old := self.layout:
            self.moved_sites += sum(old.owner(site) != layout.owner(site) for site in range(self.case.qubits))
        self.layout, self.layouts = layout, self.layouts + 1

    def adopt(self, layout: Layout) -> None:
        plan = Plan(1, 1, 0, 0, 0, 1, layout, {})
        for machine in self.machines.values():
            if machine.segment:
                machine.segment.adopt(plan)
                self.work(machine)
            else:
                self.load(machine, plan)

    def load(self, machine: Machine, plan: Plan) -> None:
        host = Host(Clock(), print, lambda: None, print)
        reader = SimpleNamespace(layers=[])

        def send(peer: str, parcel: Traveller) -> None:
            self.send(machine, self.machines[peer], parcel)

        machine.segment = segment.Segment(
            "run", machine.name, self.circuit, reader, Truncation(1), plan, host, send, print
        )
        for index in plan.layout.by_node.get(machine.name, ()):
            machine.segment.receive(Traveller(self.circuit.first_sites[index]))

    def raise_horizon(self, horizon: int) -> None:
        for machine in self.machines.values():
            machine.segment.raise_horizon(horizon)
            self.work(machine)

    def send(self, sender: Machine, receiver: Machine, parcel: Traveller) -> None:
        size_mib = parcel.site.tensor.nbytes / MIB
        cpu_s = PARCEL_CPU_S + CPU_S_PER_MIB * size_mib
        sender.debt_s += cpu_s
        sender.wire_free_s = (
            max(sender.wire_free_s, self.now_s)
            + PARCEL_CPU_S
            + (LINK_S_PER_MIB if self.case.has_links else WIRE_S_PER_MIB) * size_mib
        )
        self.after(sender.wire_free_s - self.now_s + LATENCY_S, self.arrive, receiver, parcel, cpu_s)

    def arrive(self, machine: Machine, parcel: Traveller, cpu_s: float) -> None:
        machine.debt_s += cpu_s
        machine.segment.receive(parcel)
        self.work(machine)

    def work(self, machine: Machine) -> None:
        """Start what can start, share out the cores, and foresee the next task's end."""
        threads, running = self.case.threads, machine.running
        if len(running) == threads:
            return
        self.catch_up(machine)
        if machine.idle_since_s < self.now_s:  # A core that had nothing to do has paid.
            machine.debt_s = max(0.0, machine.debt_s - (self.now_s - machine.idle_since_s))
        while len(running) < threads and (task := machine.segment.next_task(threads)):
            result = task.work(None)
            cost_s = sum(site.cpu_s - self.site_cpu_s[site.index] for site in result)
            self.work_s += cost_s
            left_s = cost_s * self.rng.uniform(0.9, 1.1) + TASK_S + machine.debt_s
            machine.debt_s = 0.0
            running.append(
                Running(task, result, left_s, self.now_s, max(1, (task.cost_s / LEAST_SHARED_S) ** 0.5))
            )
        spare = threads - len(running)
        machine.idle_since_s = self.now_s if spare else math.inf
        for k, each in enumerate(sorted(running, key=lambda each: each.most_cores)):
            each.cores = min(each.most_cores, 1 + spare / (len(running) - k))
            spare -= each.cores - 1
        machine.serial += 1
        if running:
            first = min(running, key=lambda each: each.left_s / each.pace)
            wait_s = max(0.0, first.left_s) / first.pace / math.exp(machine.log_speed)
            self.after(wait_s, self.finish, machine, machine.serial, first)

    def catch_up(self, machine: Machine) -> None:
        elapsed_s, machine.updated_s = self.now_s - machine.updated_s, self.now_s
        for each in machine.running:
            each.left_s -= elapsed_s * each.pace * math.exp(machine.log_speed)
            each.cpu_s += elapsed_s * (each.pace + each.cores) / 2  # Half of what helping wastes is spinning.

    def finish(self, machine: Machine, serial: int, ended: Running) -> None:
        if serial != machine.serial:
            return
        self.catch_up(machine)
        machine.running.remove(ended)
        before_s = machine.segment.modelled_s
        for site in ended.result:
            layer = self.circuit.next_step(site)[0]
            self.unfinished -= self.layers[site.index] < layer == self.circuit.depth
            self.layers[site.index], self.bonds[site.index] = layer, site.tensor.shape[0]
            self.site_cpu_s[site.index] = site.cpu_s
        ended.task.done(ended.result)
        modelled_s = machine.segment.modelled_s - before_s
        machine.stopwatch.add(ended.task.cost_s, modelled_s, self.now_s - ended.began_s, ended.cpu_s)
        self.work(machine)


def simulate(case: Case) -> tuple[float, float, int, float]:
    segment.advance = advance
    return Cluster(case).run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--fixed", action="store_true", help="even cuts that never move")
    parser.add_argument("--spread", type=float, help="of the machines' speeds; 0 makes them equal")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    changes = {"balance": not args.fixed} | ({} if args.spread is None else {"spread": args.spread})
    cases = [replace(CASES[name], seed=seed, **changes) for name in args.cases for seed in args.seeds]
    print("case           seconds  used  layouts  moved  each seed's seconds")
    with ProcessPoolExecutor(args.jobs) as pool:
        results = pool.map(simulate, cases)
        for name in args.cases:
            columns = list(zip(*itertools.islice(results, len(args.seeds)), strict=True))
            time_s, used, layouts, moved = map(statistics.mean, columns)
            each = " ".join(f"{time_s:.2f}" for time_s in columns[0])
            print(f"{name:14} {time_s:7.2f}  {used:4.0%}  {layouts:7.0f}  {moved:5.1f}  {each}", flush=True)


if __name__ == "__main__":
    main()
