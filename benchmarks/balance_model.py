#!/usr/bin/env python3
"""A discrete-event model of a cluster, to compare balancing policies on more machines than one has.

    balance_model.py --circuits hotspot,lab --nodes 96 --policies forecast,greedy,diffusion,fixed --leads 256

It runs the real balancer and the nodes' rules on modelled time, and prints the efficiency for each case: the
mean over seeds, and each seed's. Nodes have one core, and differ in speed by up to 1.5 times.
"""

import argparse
import heapq
import io
import itertools
import random
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import numpy as np
import workloads

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program, write_program
from bondchain.protocol.balancer import Balancer, Chain, Move, Worker
from bondchain.protocol.layout import Layout, Range

MIB = 2**20
REPORT_S, COMMIT_S = 0.05, 0.015
CAPS = {"hotspot": 256, "regions": 256}  # The rest run at 64.


@dataclass(frozen=True)
class Case:
    circuit: str
    qubits: int
    layers: int
    nodes: int
    policy: str
    lead: int  # How many layers a site may be ahead of the slowest.
    seed: int
    spread: float = 1.5
    order: str = "clock"  # Which gate goes first: lowest "layer", lowest "clock", or most gates "left".
    slow: float = 1.0  # One node is this many times slower.
    error: float = 0.0  # The cost model is wrong by this power of the cost.


@dataclass
class Trace:
    """A circuit's gates in order, with the bond that each leaves and the time that it takes."""

    gates: list[tuple[int, int, int, float]]  # Layer, bond, dimension, seconds.
    steps: list[list[int]]  # For each site, its gates.
    critical_path_s: float
    program: Program


def true_s(case: Case, modelled_s: float) -> float:
    return modelled_s * (modelled_s / 1e-3) ** case.error


def trace(case: Case) -> Trace:
    """Scrambling gates grow a bond as far as they can, their inverses undo that, and weak ones do nothing."""
    count, cap = case.qubits, CAPS.get(case.circuit, 64)
    bonds, before = [1] * (count + 1), [[] for _ in range(count)]
    depths, paths_s = [0] * count, [0.0] * count
    gates, steps = [], [[] for _ in range(count)]
    for name, at in workloads.POOLED[case.circuit](count, case.layers, random.Random(case.seed)):
        left, old, right = bonds[at : at + 3]
        if name[0] == "s":
            before[at].append(old)
            bonds[at + 1] = min(cap, 2 * left, 2 * right, 4 * old)
        elif name[0] == "i":
            bonds[at + 1] = before[at].pop()
        layer, cost_s = max(depths[at : at + 2]), gate_cost_s(left, right)
        depths[at] = depths[at + 1] = layer + 1
        paths_s[at] = paths_s[at + 1] = max(paths_s[at : at + 2]) + true_s(case, cost_s)
        steps[at].append(len(gates))
        steps[at + 1].append(len(gates))
        gates.append((layer, at, bonds[at + 1], cost_s))
    layers, where = np.array([gate[:2] for gate in gates]).T
    write_program(file := io.BytesIO(), count, layers, where, np.zeros_like(layers), np.eye(4)[None])
    return Trace(gates, steps, max(paths_s), Program(file))


class Reactive:
    """The rivals. Both balance the present cost of one layer, and know nothing of the gates ahead."""

    def __init__(self, policy: str, site_count: int) -> None:
        self.policy, self.site_count, self.moved_s = policy, site_count, 0.0
        self.cuts: list[int] = []

    def propose(self, now_s: float, chain: Chain, workers: list[Worker], _: Layout | None) -> Move | None:
        costs_s = gate_cost_s(chain.bonds[:-2], chain.bonds[2:])
        total_s = np.concatenate([[0], np.cumsum(costs_s), [costs_s.sum()]])
        speeds = np.array([(worker.modelled_s + 0.01) / (worker.busy_s + 0.01) for worker in workers])
        if not self.cuts:
            cuts = [self.site_count * k // len(workers) for k in range(len(workers) + 1)]
        elif self.policy == "diffusion":
            cuts = self.diffuse(total_s, speeds)
        else:
            cuts = self.pack(total_s, speeds)
            old_s, new_s = ((np.diff(total_s[at]) / speeds).max() for at in (self.cuts, cuts))
            if now_s < self.moved_s + 0.3 or old_s < 1.15 * new_s:
                return None
        if cuts == self.cuts:
            return None
        self.cuts, self.moved_s = cuts, now_s
        ranges = map(Range, (worker.name for worker in workers), cuts, cuts[1:])
        return Move(Layout(tuple(part for part in ranges if part.start < part.stop)), self.policy)

    def diffuse(self, total_s: np.ndarray, speeds: np.ndarray) -> list[int]:
        """Each pair of neighbours evens out its load, if that gains them 3%."""
        cuts = self.cuts.copy()
        for k in [*range(1, len(speeds), 2), *range(2, len(speeds), 2)]:
            start, stop = cuts[k - 1], cuts[k + 1]
            inner_s = total_s[start + 1 : stop]
            times_s = np.maximum(
                (inner_s - total_s[start]) / speeds[k - 1], (total_s[stop] - inner_s) / speeds[k]
            )
            if times_s.min() < 0.97 * times_s[cuts[k] - start - 1]:
                cuts[k] = start + 1 + int(times_s.argmin())
        return cuts

    def pack(self, total_s: np.ndarray, speeds: np.ndarray) -> list[int]:
        """The textbook's answer: the least bottleneck, with each node filled up to it in turn."""

        def fill(limit_s: float) -> list[int]:
            cuts = [0]
            for speed in speeds:
                cuts.append(int(np.searchsorted(total_s, total_s[cuts[-1]] + limit_s * speed, "right")) - 1)
            return cuts

        low_s, high_s = 0.0, 2 * total_s[-1] / speeds.max()
        for _ in range(18):
            middle_s = (low_s + high_s) / 2
            low_s, high_s = (low_s, middle_s) if fill(middle_s)[-1] == self.site_count else (middle_s, high_s)
        return fill(high_s)


@dataclass
class Node:
    speed: float
    ready: list[tuple[int, int, int]] = field(default_factory=list)  # Layer, distance to a cut, gate.
    held: set[int] = field(default_factory=set)
    sites: range = range(0)
    parked: list[int] = field(default_factory=list)
    busy: bool = False
    debt_s: float = 0.0  # CPU time spent on transfers, which delays the next gate.
    wire_free_s: float = 0.0
    modelled_s: float = 0.0
    busy_s: float = 0.0


class Cluster:
    def __init__(self, case: Case) -> None:
        self.case, self.trace, self.rng = case, trace(case), random.Random(case.seed)
        speeds = np.array([self.rng.uniform(1, case.spread) for _ in range(case.nodes)])
        self.nodes = [Node(speed) for speed in (speeds / speeds.mean()).tolist()]
        self.nodes[case.nodes // 3].speed /= case.slow
        program = self.trace.program
        truncation = Truncation(CAPS.get(case.circuit, 64))
        self.policy: Balancer | Reactive = (
            Balancer(program, truncation, case.policy == "forecast")
            if case.policy in ("forecast", "fixed")
            else Reactive(case.policy, case.qubits)
        )
        self.clocks, self.bonds = [0] * case.qubits, [1] * (case.qubits + 1)
        self.layers = [
            self.trace.gates[steps[0]][0] if steps else program.depth for steps in self.trace.steps
        ]
        self.horizon, self.gates_left = case.lead, len(self.trace.gates)
        self.events: list[tuple[float, int, Callable[..., None], tuple[object, ...]]] = []
        self.now_s, self.order = 0.0, itertools.count()
        self.layout: Layout | None = None
        self.owners: list[Node] = []
        self.moves, self.thinking_s = 0, 0.0

    def run(self) -> tuple[float, int, float]:
        """The efficiency, the number of moves, and the balancer's real time for one call."""
        self.adopt(self.policy.propose(0, *self.report(), None).layout)
        for site in range(self.case.qubits):
            self.place(self.owners[site], site)
        self.coordinate(*self.report())
        while self.gates_left:
            self.now_s, _, action, arguments = heapq.heappop(self.events)
            action(*arguments)
        work_s = sum(true_s(self.case, gate[3]) for gate in self.trace.gates) / sum(
            node.speed for node in self.nodes
        )
        efficiency = max(work_s, self.trace.critical_path_s) / self.now_s
        return efficiency, self.moves, self.thinking_s * REPORT_S / self.now_s

    def after(self, delay_s: float, action: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(self.events, (self.now_s + delay_s, next(self.order), action, arguments))

    def report(self) -> tuple[Chain, list[Worker]]:
        workers = [Worker(f"n{k}", "m", 1, 2**32, n.modelled_s, n.busy_s) for k, n in enumerate(self.nodes)]
        return Chain(np.array(self.layers), np.array(self.bonds), self.horizon), workers

    def coordinate(self, chain: Chain, workers: list[Worker]) -> None:
        """Act on reports that are one period old."""
        self.after(REPORT_S, self.coordinate, *self.report())
        wanted = int(chain.layers.min()) + self.case.lead
        if wanted - self.horizon >= self.case.lead // 8:
            self.horizon = wanted
        began_s = time.thread_time()
        move = self.policy.propose(
            self.now_s, Chain(chain.layers, chain.bonds, self.horizon), workers, self.layout
        )
        self.thinking_s += time.thread_time() - began_s
        if move:
            self.moves += 1
            self.after(COMMIT_S, self.adopt, move.layout)
        for node in self.nodes:
            parked, node.parked = node.parked, []
            for site in parked:
                self.place(node, site)
            self.work(node)

    def adopt(self, layout: Layout) -> None:
        self.layout = layout
        self.owners = [self.nodes[int(name[1:])] for name, sites in layout.by_node.items() for _ in sites]
        for k, node in enumerate(self.nodes):
            node.sites = layout.by_node.get(f"n{k}", range(0))
            held, node.held, node.ready, node.parked = node.held, set(), [], []
            for site in sorted(held, key=self.layers.__getitem__):
                self.place(node, site)
            self.work(node)

    def place(self, node: Node, site: int) -> None:
        steps, clock = self.trace.steps[site], self.clocks[site]
        if clock == len(steps):
            return
        gate = steps[clock]
        layer, bond, _, _ = self.trace.gates[gate]
        if self.owners[bond] is not node:
            size_mib = 32 * self.bonds[site] * self.bonds[site + 1] / MIB
            cpu_s = 1.5e-4 + 2e-3 * size_mib
            node.debt_s += cpu_s
            node.wire_free_s = max(node.wire_free_s, self.now_s + cpu_s) + 4e-3 * size_mib
            self.after(
                node.wire_free_s - self.now_s + 1e-3 + cpu_s, self.arrive, self.owners[bond], site, cpu_s
            )
            return
        node.held.add(site)
        other = 2 * bond + 1 - site
        if other in node.held and self.trace.steps[other][self.clocks[other]] == gate:
            rank = layer
            if self.case.order == "clock":
                rank = max(clock, self.clocks[other])
            elif self.case.order == "left":
                rank = min(clock - len(steps), self.clocks[other] - len(self.trace.steps[other]))
            if layer >= self.horizon:
                node.parked.append(site)
                return
            heapq.heappush(node.ready, (rank, min(bond - node.sites.start, node.sites.stop - 1 - bond), gate))

    def arrive(self, node: Node, site: int, cpu_s: float) -> None:
        if node.busy:
            node.debt_s += cpu_s
        self.place(node, site)
        self.work(node)

    def work(self, node: Node) -> None:
        if node.busy or not node.ready:
            node.debt_s *= node.busy
            return
        gate = heapq.heappop(node.ready)[2]
        _, bond, _, cost_s = self.trace.gates[gate]
        node.held -= {bond, bond + 1}
        took_s = true_s(self.case, cost_s) / node.speed * self.rng.uniform(0.9, 1.1)
        self.after(took_s + node.debt_s, self.finish, node, gate, took_s)
        node.busy, node.debt_s = True, 0.0

    def finish(self, node: Node, gate: int, took_s: float) -> None:
        _, bond, self.bonds[self.trace.gates[gate][1] + 1], cost_s = self.trace.gates[gate]
        node.busy, node.modelled_s, node.busy_s = False, node.modelled_s + cost_s, node.busy_s + took_s
        self.gates_left -= 1
        for site in (bond, bond + 1):
            steps = self.trace.steps[site]
            clock = self.clocks[site] = self.clocks[site] + 1
            self.layers[site] = (
                self.trace.gates[steps[clock]][0] if clock < len(steps) else self.trace.program.depth
            )
        self.place(node, bond)
        self.place(node, bond + 1)
        self.work(node)


def simulate(case: Case) -> tuple[float, int, float]:
    return Cluster(case).run()


def main() -> None:
    def each(kind: type) -> Callable[[str], list]:
        return lambda text: [kind(word) for word in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--circuits", type=each(str), default=list(workloads.POOLED))
    parser.add_argument("--nodes", type=each(int), default=[32, 96])
    parser.add_argument("--policies", type=each(str), default=["forecast"])
    parser.add_argument("--leads", type=each(int), default=[384])
    parser.add_argument("--qubits", type=int, default=1500)
    parser.add_argument("--layers", type=int, default=400)
    parser.add_argument("--seeds", type=each(int), default=[0, 1, 2])
    parser.add_argument("--spread", type=float, default=1.5, help="the fastest node over the slowest")
    parser.add_argument("--slow", type=float, default=1.0, help="make one node this many times slower")
    parser.add_argument("--error", type=float, default=0.0, help="power by which the cost model is wrong")
    parser.add_argument("--order", choices=["left", "clock", "layer"], default="clock")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    rows = list(itertools.product(args.circuits, args.nodes, args.policies, args.leads))
    cases = [
        Case(
            circuit,
            args.qubits,
            args.layers,
            nodes,
            policy,
            lead,
            seed,
            args.spread,
            args.order,
            args.slow,
            args.error,
        )
        for circuit, nodes, policy, lead in rows
        for seed in args.seeds
    ]
    print("circuit    nodes  policy      lead  efficiency  moves  ms a call")
    with ProcessPoolExecutor(args.jobs) as pool:
        results = pool.map(simulate, cases)
        for circuit, nodes, policy, lead in rows:
            efficiencies, moves, call_s = zip(*itertools.islice(results, len(args.seeds)), strict=True)
            print(
                f"{circuit:10} {nodes:5}  {policy:10} {lead:5}  {statistics.mean(efficiencies):10.1%}"
                f"  {statistics.mean(moves):5.0f}  {1e3 * statistics.mean(call_s):9.2f}  ",
                *(f"{efficiency:.0%}" for efficiency in efficiencies),
                flush=True,
            )


if __name__ == "__main__":
    main()
