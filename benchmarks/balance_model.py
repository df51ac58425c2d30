"""The real balancer in modelled time, on more machines than one has.

    python -m benchmarks.balance_model [CASE ...] [--machines 8 24] [--threads 8] [--link 1,2] [--fixed]

The leader's side is real: `Progress` and `Balancer`, fed with reports that are as old as real ones. The nodes
are imagined, in small steps of time. A gate does no arithmetic but takes the time of mps/cost.py, cores help
one another's gates, links have a delay and a rate, and machines' speeds differ and wander. It leaves out
checkpoints and the interpreter's lock, so it is too hopeful at small bonds. It forms no groups.

For each case it prints the seconds of gates, the bound, the machines in the last layout, the number of
layouts, and how many times the average site changed its owner.
"""

import argparse
import io
import itertools
import math
import random
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from msgspec.structs import force_setattr

from benchmarks import workloads
from bondchain.mps.charges import Symmetry
from bondchain.mps.cost import gate_cost_s, site_bytes, speedup
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from bondchain.protocol.layout import Layout
from bondchain.protocol.leader.orders import SHORTEST_REPORT_S
from bondchain.protocol.ledger import Manifest
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.crossing import SWINGS, UNMEASURED_LINK
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.progress import Progress
from bondchain.protocol.timings import Stopwatch
from bondchain.schemas.link_speed import LinkSpeed

TICK_S = 0.04  # Between two of the leader's decisions.
COMMIT_S = 0.02  # From a decision until the nodes act on it.
JOIN_S = 0.05  # Until a machine that is new to the run can take sites.
HANDLING_S = 3e-3  # Added to the delay of every crossing.
SITE_CPU_S, CPU_S_PER_BYTE = 5e-5, 1e-9  # At each end of a crossing.
PERIOD = 2 * SWINGS.max()  # After so many layers, all cuts are where they were.
ROW = "{:11} {:8} {:8.2f} {:8.2f} {:5.0f} {:8.0f} {:6.1f}"  # A case, its machines, and its mean outcome.
DRIFT_S = 20.0  # A machine's speed is forgotten in this time.


@dataclass(frozen=True)
class Case:
    workload: str
    layers: int
    max_bond: int
    step_s: float  # No bond runs more than one gate in a step.
    fill: float = 1.0  # The share of a tensor that its blocks take up.
    growth: float = 4.0  # The most that one gate multiplies its bond by.
    qubits: int = 1500
    machines: int = 24
    threads: int = 8
    link: LinkSpeed = UNMEASURED_LINK
    spread: float = 0.2  # The standard deviation of the logarithm of a machine's speed.
    speed: float = 1.0  # Of the typical machine.
    helper_share: float = 1.0  # Of what mps/cost.py expects a further core to add to a gate.
    link_spread: float = 0.0  # The standard deviation of the logarithm of a crossing's time.
    balance: bool = True
    seed: int = 0


class Outcome(NamedTuple):
    gates_s: float
    bound_s: float
    machines_used: int
    layouts: int
    moves_per_site: float


CASES = {
    "disordered": Case("disordered", 4000, 96, 1e-4, fill=0.25),
    "fsim": Case("lab", 1000, 64, 1e-4, fill=0.25, growth=1.55),
    "lab-8": Case("lab", 4000, 8, 2e-5),
    "lab-64": Case("lab", 400, 64, 2e-4),
    "lab-1024": Case("lab", 40, 1024, 2e-2),
    "hopping": Case("lab", 44, 1024, 2e-3, fill=0.22, growth=1.55),
    "jump": Case("jump", 54, 1024, 2e-3),
    "hotspot": Case("hotspot", 400, 256, 2e-4),
    "windows": Case("windows", 200, 256, 2e-4),
    "roaming": Case("roaming", 1006, 256, 2e-3),
    # With the gates and the crossings that were traced on 96 virtual machines of 2 cores.
    "traced": Case("roaming", 1006, 256, 2e-3, speed=0.63, helper_share=0.55, link_spread=1.0),
    "regions": Case("regions", 400, 256, 2e-4),
    "front": Case("front", 800, 128, 1e-4, fill=0.25),
    "idle": Case("idle", 1200, 64, 2e-4),
    "staircase": Case("staircase", 400, 64, 2e-4),
    "narrow": Case("quench", 44, 32000, 0.05, fill=0.04, qubits=120),  # Its largest sites have 1.3 GB.
}


def gates_of(case: Case) -> np.ndarray:
    """A row for each gate: its layer, its bond, and that bond's size afterwards."""
    if case.workload not in workloads.POOLED:
        layers, bonds = np.nonzero(np.add.outer(range(case.layers), range(case.qubits - 1)) % 2 == 0)
        if case.workload == "front":
            sizes = 1.2 ** np.clip(0.45 * layers - abs(bonds - 0.4 * case.qubits), 0, 50)
        elif case.workload == "quench":  # All bonds grow alike, as far as the chain's ends let them.
            sizes = 2 ** np.minimum(1 + 0.45 * layers, np.minimum(bonds + 1, case.qubits - 1 - bonds))
        else:  # As measured on `disordered`: stretches of 10 to 30 sites, with bonds from 10 to the cap.
            noise = np.random.default_rng(case.seed).normal(size=case.qubits + 29)
            profile = np.exp(3.5 + 0.22 * np.convolve(noise, np.hanning(30), "valid"))
            sizes = np.minimum(profile[bonds] * (layers / 4000) ** 0.2, 2 + layers / 4)
        return np.stack([layers, bonds, np.clip(sizes, 1, case.max_bond).astype(int)], axis=1)
    sizes, depths, rows = [1] * (case.qubits + 1), [0] * case.qubits, []
    earlier_sizes: list[list[int]] = [[] for _ in depths]
    for name, at in workloads.POOLED[case.workload](case.qubits, case.layers, random.Random(case.seed)):
        left, old, right = sizes[at : at + 3]
        if name[0] == "s":  # Scrambling gates grow a bond, inverses undo that, and weak ones do nothing.
            earlier_sizes[at].append(old)
            sizes[at + 1] = min(case.max_bond, 2 * left, 2 * right, math.ceil(case.growth * old))
        elif name[0] == "i":
            sizes[at + 1] = earlier_sizes[at].pop()
        rows.append((layer := max(depths[at : at + 2]), at, sizes[at + 1]))
        depths[at] = depths[at + 1] = layer + 1
    return np.array(rows)


class Sites:
    """How far the circuit has got."""

    def __init__(self, case: Case) -> None:
        layers, bonds, sizes = gates_of(case).T
        write_program(file := io.BytesIO(), case.qubits, layers, bonds, 0 * layers, np.eye(4)[None])
        self.program, self._fill = Program(file), case.fill
        if case.fill < 1:
            force_setattr(self.program.header, "symmetry", Symmetry("U(1)"))
        depth, sites = self.program.depth, np.arange(case.qubits)
        # By layer and site: the dimension after the gate on its right, or 0; and the layer of its next gate.
        self._size_after = np.zeros((depth + 1, case.qubits), np.int16)
        self._size_after[layers, bonds] = sizes
        next_layers = np.full(self._size_after.shape, depth, np.int16)
        next_layers[layers, bonds] = next_layers[layers, bonds + 1] = layers
        self._next_layers = np.minimum.accumulate(next_layers[::-1])[::-1]
        # By site, but for `bonds`, which has the dimensions. `path_s` is the longest chain of gates so far.
        self.layers, self.bonds = self._next_layers[0].astype(int), np.ones(case.qubits + 1, int)
        self.is_left_of_gate = self._size_after[self.layers, sites] > 0
        self.path_s, self.work_s = np.zeros(case.qubits), 0.0

    def costs_s(self, bonds: np.ndarray) -> np.ndarray:
        return gate_cost_s(self.bonds[bonds], self.bonds[bonds + 2], self._fill)

    def sizes_bytes(self, sites: np.ndarray) -> np.ndarray:
        return site_bytes(self.bonds[sites], self.bonds[sites + 1], self._fill)

    def next_bonds(self, sites: np.ndarray) -> np.ndarray:
        """Where each site has its next gate."""
        return sites - (~self.is_left_of_gate[sites] & (self.layers[sites] < self.program.depth))

    def apply(self, bonds: np.ndarray, threads: int) -> np.ndarray:
        """Apply the next gate on each of these bonds, and return their sites."""
        costs_s, sites = self.costs_s(bonds), np.concatenate([bonds, bonds + 1])
        path_s = np.maximum(self.path_s[bonds], self.path_s[bonds + 1]) + costs_s / speedup(costs_s, threads)
        self.path_s[bonds] = self.path_s[bonds + 1] = path_s
        self.work_s += costs_s.sum()
        self.bonds[bonds + 1] = self._size_after[self.layers[bonds], bonds]
        self.layers[sites] = self._next_layers[self.layers[sites] + 1, sites]
        self.is_left_of_gate[sites] = self._size_after[self.layers[sites], sites] > 0
        return sites


class Cluster:
    """The real leader's side of one run, and its imagined machines, which are known by their numbers."""

    def __init__(self, case: Case) -> None:
        self.case, self.sites, self.rng = case, Sites(case), np.random.default_rng(case.seed)
        self.names = [f"n{k}" for k in range(case.machines)]
        self.log_speeds = self.rng.normal(0, case.spread, case.machines)
        self.stopwatches = [Stopwatch() for _ in self.names]
        self.untimed: list[tuple[np.ndarray, ...]] = []  # Finished gates that no stopwatch has had yet.
        self.balancer = Balancer(self.sites.program, Truncation(case.max_bond), case.balance)
        self.progress = Progress(case.qubits, 0, (), 0.0)
        self.progress.was_reported[:] = True
        self.orders: deque[tuple[float, Layout | None, int]] = deque()  # When due, and the horizon.
        self.layout: Layout | None = None
        self.now_s, self.horizon, self.layout_count, self.moved_sites = 0.0, 0, 0, 0
        # By site: its machine, when it gets there, and when the leader last heard of it.
        self.holders, self.arrives_s = np.full(case.qubits, -1), np.zeros(case.qubits)
        self.reported_ticks = np.zeros(case.qubits, int)
        self.spent_s = np.zeros(case.qubits)  # On each bond's gate under way.
        # By machine: the CPU time that it owes for sending, when it joins, and when its link is free.
        self.debts_s, self.joins_s = np.zeros(case.machines), np.full(case.machines, np.inf)
        self.sending_until_s, self.receiving_until_s = [0.0] * case.machines, [0.0] * case.machines

    def run(self) -> Outcome:
        sites, case, ticks = self.sites, self.case, 0
        while sites.layers.min() < sites.program.depth:
            while self.now_s >= ticks * TICK_S:
                self.lead(ticks := ticks + 1)
            while self.orders and self.orders[0][0] <= self.now_s:
                _, layout, self.horizon = self.orders.popleft()
                if layout:
                    self.adopt(layout)
            self.now_s += case.step_s
            self.work()
        assert self.layout
        bound_s = max(sites.work_s / case.machines / case.threads, sites.path_s.max()) / case.speed
        moves_per_site = self.moved_sites / case.qubits
        return Outcome(self.now_s, bound_s, len(self.layout.ranges), self.layout_count, moves_per_site)

    def lead(self, tick: int) -> None:
        """One tick of the leader. Meanwhile the machines' speeds wander, and they take turns to report."""
        case, progress, keep = self.case, self.progress, math.exp(-TICK_S / DRIFT_S)
        pushes = self.rng.normal(0, case.spread * math.sqrt(1 - keep**2), case.machines)
        self.log_speeds = keep * self.log_speeds + pushes
        self.time_gates()
        progress.advance_clock(self.now_s, is_computing=True, newest=Manifest(0, 0, 0, ()))
        progress.measure_pace()
        progress.advance_horizon(None, [self.sites.program.depth], case.machines, 10**6)
        workers = [
            Worker(name, name, case.threads, case.threads * 2**32, stopwatch.timings, case.link)
            for name, stopwatch in zip(self.names, self.stopwatches, strict=True)
        ]
        if move := self.balancer.propose(self.now_s, progress.chain(), workers, old := self.layout):
            self.layout, self.layout_count = move.layout, self.layout_count + 1
            if old:
                self.moved_sites += sum(old.owner(at) != move.layout.owner(at) for at in range(case.qubits))
        self.orders.append((self.now_s + COMMIT_S, move and move.layout, progress.horizon))
        period = round(SHORTEST_REPORT_S / TICK_S)
        reported = np.flatnonzero((self.holders + tick) % period == 0)
        self.reported_ticks[reported] = tick
        progress.is_reported = self.reported_ticks > tick - period
        progress.layers[reported] = self.sites.layers[reported]
        progress.bonds[reported], progress.fills[reported] = self.sites.bonds[reported], case.fill

    def time_gates(self) -> None:
        """Hand the finished gates to the stopwatches, grouped by machine and size, with some noise."""
        if self.untimed:
            machines, costs_s = map(np.concatenate, zip(*self.untimed, strict=True))
            keys = np.stack([machines, np.round(np.log2(costs_s))])
            groups, which = np.unique(keys, axis=1, return_inverse=True)
            for (machine, log_cost), modelled_s in zip(groups.T, np.bincount(which, costs_s), strict=True):
                speed = self.case.speed * math.exp(self.log_speeds[int(machine)] - self.rng.normal(0, 0.1))
                took_s = modelled_s / speed
                self.stopwatches[int(machine)].add(2**log_cost, modelled_s, took_s, took_s)
            self.untimed = []

    def adopt(self, layout: Layout) -> None:
        is_first, sites = self.holders[0] < 0, np.arange(self.case.qubits)
        # The machines in order, and by layer and place in that row, where each one's gates stop.
        self.row = np.array([self.names.index(part.node) for part in layout.ranges])
        cuts = [right for _, right in layout.cuts_around.values()]
        self.stops = np.array([[cut.position(turn) for cut in cuts] for turn in range(PERIOD)])
        self.joins_s[self.row] = np.minimum(self.joins_s[self.row], self.now_s + JOIN_S * (not is_first))
        if is_first:
            self.holders = self.runners(sites)
        self.send(np.flatnonzero(self.arrives_s <= self.now_s))

    def runners(self, sites: np.ndarray) -> np.ndarray:
        """The machine that is to run each site's next gate."""
        bonds, turns = self.sites.next_bonds(sites), self.sites.layers[sites] % PERIOD
        offsets = np.arange(PERIOD) * (self.case.qubits + 1)  # So that one search serves all turns.
        places = np.searchsorted((self.stops + offsets[:, None]).ravel(), bonds + offsets[turns], "right")
        return self.row[places % len(self.row)]

    def send(self, sites: np.ndarray) -> None:
        """Send those whose next gate is another machine's. A link carries one site each way at a time."""
        runners, link = self.runners(sites), self.case.link
        is_leaving = runners != self.holders[sites]
        sites, runners = sites[is_leaving], runners[is_leaving]
        for site, to, size in zip(sites, runners, self.sites.sizes_bytes(sites), strict=True):
            sender, sending_s = self.holders[site], size / link.bytes_per_s
            self.sending_until_s[sender] = max(self.sending_until_s[sender], self.now_s) + sending_s
            self.receiving_until_s[to] = max(self.receiving_until_s[to], self.now_s) + sending_s
            arrives_s = max(self.sending_until_s[sender], self.receiving_until_s[to], self.joins_s[to])
            if spread := self.case.link_spread:
                arrives_s += sending_s * max(0.0, self.rng.lognormal(0, spread) - 1)
            self.holders[site], self.arrives_s[site] = to, arrives_s + link.delay_s + HANDLING_S
            self.debts_s[[sender, to]] += SITE_CPU_S + CPU_S_PER_BYTE * size

    def work(self) -> None:
        """Each machine gives its cores to the gates that are ready, the lowest layers first."""
        sites, case, holders = self.sites, self.case, self.holders
        if holders[0] < 0:
            return
        self.send(np.flatnonzero(abs(self.arrives_s - self.now_s) <= case.step_s))  # The cuts may have moved.
        is_here = (self.arrives_s <= self.now_s) & (sites.layers < self.horizon)
        is_pair = sites.is_left_of_gate[:-1] & (sites.layers[:-1] == sites.layers[1:])
        bonds = np.flatnonzero(is_pair & is_here[:-1] & is_here[1:] & (holders[:-1] == holders[1:]))
        bonds = bonds[np.lexsort((-self.spent_s[bonds], sites.layers[bonds], holders[bonds]))]

        # By machine: the work that a core does in this step. Sending is paid for first.
        one_core_s = case.step_s * case.speed * np.exp(self.log_speeds)
        paid_s = np.minimum(self.debts_s, one_core_s * case.threads)
        self.debts_s -= paid_s

        # By ready gate: the work that it could use, and that which the gates before it on its machine take.
        machines, costs_s = holders[bonds], sites.costs_s(bonds)
        left_s = costs_s - self.spent_s[bonds]
        cores = 1 + case.helper_share * (speedup(costs_s, case.threads) - 1)
        wanted_s = np.minimum(left_s, one_core_s[machines] * cores)
        before_s = np.cumsum(wanted_s) - wanted_s
        before_s -= before_s[np.searchsorted(machines, machines)]
        given_s = np.clip((one_core_s * case.threads - paid_s)[machines] - before_s, 0, wanted_s)
        self.spent_s[bonds] += given_s
        is_done = given_s >= left_s - 1e-12
        self.spent_s[bonds[is_done]] = 0
        self.untimed.append((machines[is_done], costs_s[is_done]))
        self.send(sites.apply(bonds[is_done], case.threads))


def simulate(case: Case) -> Outcome:
    return Cluster(case).run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--machines", type=int, nargs="+", default=[24])
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--link", default="1,2", help="Gbit/s, and the round trip in ms")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--fixed", action="store_true", help="even cuts that never move")
    parser.add_argument("--spread", type=float, default=0.2, help="of machines' speeds; 0 makes them equal")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    gbit_per_s, round_trip_ms = map(float, args.link.split(","))
    link = LinkSpeed(round_trip_ms / 2000, gbit_per_s * 1.25e8)
    settings = {"threads": args.threads, "link": link, "balance": not args.fixed, "spread": args.spread}
    rows = list(itertools.product(args.cases, args.machines))
    cases = [
        replace(CASES[name], machines=machines, seed=seed, **settings)
        for name, machines in rows
        for seed in args.seeds
    ]
    print("case        machines  seconds    bound  used  layouts  moved")
    with ProcessPoolExecutor(args.jobs) as pool:
        results = pool.map(simulate, cases)
        for name, machines in rows:
            means = np.mean(list(itertools.islice(results, len(args.seeds))), axis=0)
            print(ROW.format(name, machines, *means), flush=True)


if __name__ == "__main__":
    main()
