"""Layers of spread gates at the target's size, with no entries and no arithmetic. Prints a Markdown table.

python -m benchmarks.spread_layers u1 two_charges [--gbit 1 2 10] [--machines 5 6] [--slowest 0.7]

The owners plan and deal, and the parts keep their agendas, just as on nodes. But a step only takes the time
that its cost says, and links carry bytes as a fluid. Each group has `--width`
gates in each layer. This shows what the dealing allows. It knows nothing of checkpoints, TCP or Python.
"""

import argparse
import io
import math
import time
from collections import Counter, defaultdict, deque
from functools import partial
from itertools import count, product
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.gate import TARGET_BONDS, random_gate, sector_sizes
from bondchain.mps.cost import pair_cost_s, speedup
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.spread import part as part_module
from bondchain.mps.spread.header import Bundle, BundleName, SiteHeader, Spread
from bondchain.mps.spread.orders import PartAction, PartWeighed, PartWritten
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.plan import Directions, Finished, plan_gate
from bondchain.mps.spread.steps import Computation
from bondchain.mps.spread.timing import Hand
from bondchain.mps.tensor import BlockTensor, Pattern
from bondchain.mps.writer import write_program
from bondchain.runtime.net.encoding import PORTION_BYTES
from bondchain.runtime.net.precedence import STUCK_AFTER_S

THREADS, TICK_S, OWNER_S, STEADY_S = 8, 0.02, 0.1, 10.0
USUAL_MACHINES = {"dense": [3, 4], "z2": [3, 4], "u1": [5, 6], "two_charges": [2]}
SWAP, SWAPS_SHARE = np.eye(4, dtype=complex)[[0, 2, 1, 3]], 0.8  # That share is the U(1) job's.
WARMING_LAYERS = 2
SPREADS = {"u1": (1.85,), "two_charges": (1.35, 1.35)}  # The standard deviation of each charge on a bond.


class NoArithmetic(Computation):
    def take_blocks(self, given):
        pass

    def weigh(self):
        return PartWeighed(self._order.name, self._times, b"", b"\0", b"")

    def _act(self, action, given, numbers):
        return [numbers, numbers] * (action in (PartAction.WRITE, PartAction.WRITE_SHEAF))


class Links:
    """Streams take turns as in runtime/net/precedence.py. Those that move share each link evenly."""

    def __init__(self, bytes_per_s: float, stream_share: float) -> None:
        self.bytes_per_s, self.stream_share, self.carried_bytes = bytes_per_s, stream_share, 0
        self.streams, self.stuck = defaultdict(deque), set()

    def send(self, sender: str, reader: str, size_bytes: int, urgency: float, arrive) -> None:
        if sender == reader:
            arrive()
            return
        self.streams[sender, reader].append([size_bytes, urgency, arrive])
        self.carried_bytes += size_bytes

    def _moving(self) -> list[tuple[str, str]]:
        urgencies, highest = {ends: own[0][1] for ends, own in self.streams.items() if own}, {}
        for sender, reader in sorted(urgencies.keys() - self.stuck, key=urgencies.__getitem__):
            highest[sender] = urgencies[sender, reader]
        return [ends for ends, own in urgencies.items() if own >= highest.get(ends[0], own)]

    def tick(self) -> None:
        link_bytes, moved = self.bytes_per_s * TICK_S, dict.fromkeys(self._moving(), 0.0)
        free = defaultdict(lambda: link_bytes, dict.fromkeys(moved, self.stream_share * link_bytes))
        ways = {ends: (ends, (ends[0], "out"), (ends[1], "in")) for ends in moved}
        for _ in range(4):
            ways = {ends: own for ends, own in ways.items() if min(map(free.__getitem__, own)) > 1}
            counts = Counter(way for own in ways.values() for way in own)
            shares = {ends: min(free[way] / counts[way] for way in own) for ends, own in ways.items()}
            for ends, size_bytes in shares.items():
                moved[ends] += size_bytes
                for way in ways[ends]:
                    free[way] -= size_bytes
        self.stuck = {ends for ends, own in moved.items() if own / TICK_S * STUCK_AFTER_S < PORTION_BYTES}
        for ends, size_bytes in moved.items():
            stream = self.streams[ends]
            while stream and stream[0][0] <= size_bytes:
                size_bytes -= stream[0][0]
                stream.popleft()[2]()
            if stream:
                stream[0][0] -= size_bytes


class Chain:
    def __init__(self, kind: str, sizes: list[int], gbit: float, options: argparse.Namespace) -> None:
        self.kind, self.options, self.random = kind, options, Random(options.seed)
        self.bond, self.links = options.bond or TARGET_BONDS[kind], Links(gbit * 1e9 / 8, options.stream)
        self.groups = [[f"{g}.{i}" for i in range(sizes[g % len(sizes)])] for g in range(options.groups)]
        speed = float(speedup(np.array(1e3), THREADS)) / options.pace
        self.speeds = {node: speed * self._drawn_speed() for group in self.groups for node in group}
        site_count = 2 * options.width * options.groups + 1
        # Which charge each site carries. As in Hubbard's chain, like ones hop and unlike ones are swapped.
        self.spins = [(index + 1) // 2 % 2 * (kind == "two_charges") for index in range(site_count)]
        self.offsets = np.random.default_rng(options.seed).uniform(-0.25, 0.25, (site_count + 1, 2))
        self.charges = [list(self._sector_sizes(place)) for place in range(site_count + 1)]
        self.idle = {index: self._first_header(index) for index in range(site_count)}
        self.program = self._program(site_count)
        self.now_s, self.timers, self.ends_s, self.dealing_s = 0.0, [], defaultdict(list), []
        self.parts, self.busy, self.spent, self.tries = {}, set(), Counter(), count()

    def _drawn_speed(self) -> float:
        return self.random.triangular(self.options.slowest, 1.0, 1.0)

    def _speed_now(self, node: str) -> float:
        """Nobody can foresee this."""
        random = Random(f"{node} {self.now_s // STEADY_S}")
        return self.speeds[node] * random.lognormvariate(0, self.options.noise)

    def _sector_sizes(self, place: int) -> dict:
        """No two bonds have quite the same."""
        if self.kind not in SPREADS:
            return sector_sizes(self.kind, self.bond, place)
        spreads = SPREADS[self.kind]
        means = (np.bincount(self.spins[:place], minlength=2) / 2 + self.offsets[place])[: len(spreads)]
        charges = list(product(*(range(int(mean) - 8, int(mean) + 10) for mean in means)))
        shares = np.exp(-(((charges - means) / spreads) ** 2).sum(axis=1) / 2)
        sizes = np.diff(np.round(self.bond * shares.cumsum() / shares.sum()), prepend=0)
        return {charge: int(size) for charge, size in zip(charges, sizes, strict=True) if size}

    def _charge_after(self, charge: tuple, qubit: int, site: int) -> tuple:
        if self.kind not in SPREADS:
            return charge if self.kind == "dense" else (charge[0] ^ qubit,)
        return tuple(own + qubit * (spin == self.spins[site]) for spin, own in enumerate(charge))

    def _first_header(self, index: int) -> SiteHeader:
        left, right = self._sector_sizes(index), self._sector_sizes(index + 1)
        places = tuple(
            (sector, qubit, list(right).index(after))
            for (sector, charge), qubit in product(enumerate(left), (0, 1))
            if (after := self._charge_after(charge, qubit, index)) in right
        )
        pattern = Pattern(tuple(left.values()), tuple(right.values()), places)
        tensor = BlockTensor((self.bond, 2, self.bond), pattern.table(), np.empty(0, complex))
        holder = self.groups[max(0, index - 1) // 2 // self.options.width][0]
        bundle = Bundle(BundleName(index, 0), holder, 16 * pattern.entry_count)
        return SiteHeader(Site(index, tensor, np.full(self.bond, self.bond**-0.5)), Spread((bundle,)))

    def _program(self, site_count: int) -> Program:
        layers = range(WARMING_LAYERS + self.options.layers)
        gates = np.array([(layer, b) for layer in layers for b in range(layer % 2, site_count - 1, 2)])
        spins, slots = list(self.spins), np.zeros(len(gates), int)
        for number, (_, bond) in enumerate(gates):
            is_drawn = self.kind == "u1" and self.random.random() < SWAPS_SHARE
            slots[number] = is_drawn or spins[bond] != spins[bond + 1]
            spins[bond], spins[bond + 1] = spins[bond + 1], spins[bond]
        matrices = np.array([random_gate(self.kind, (8, 8, 8), False)[2], SWAP])
        write_program(file := io.BytesIO(), site_count, *gates.T, slots, matrices, 0, ())
        return Program(file)

    def after(self, duration_s: float, happen) -> None:
        self.timers.append((self.now_s + duration_s, happen))

    def run(self) -> float:
        """Returns the seconds of a layer."""
        self.begin_gates()
        while self.timers or self.parts:
            self.now_s += TICK_S
            due = [each for each in self.timers if each[0] <= self.now_s]
            self.timers = [each for each in self.timers if each[0] > self.now_s]
            for _, happen in due:
                happen()
            self.links.tick()
            for part, gate, scale in sorted(self.parts.values(), key=lambda own: -own[0].order.weighing_s):
                if (node := part.order.node) not in self.busy and (step := part.next_step()):
                    self.busy.add(node)
                    part.left_s -= scale * step.cost_s
                    self.spent[gate.layer] += (took_s := scale * step.cost_s / self._speed_now(node))
                    self.after(took_s - TICK_S / 2, partial(self.hand_on, part, gate, step.run(THREADS)))
        first, last = (np.mean(self.ends_s[each]) for each in (WARMING_LAYERS - 1, max(self.ends_s)))
        return (last - first) / self.options.layers

    def begin_gates(self) -> None:
        for bond in sorted(self.idle):
            if not {bond, bond + 1} <= self.idle.keys():
                continue
            left, right = self.idle[bond], self.idle[bond + 1]
            if not (gate := plan_gate(self.program, left, right, Truncation(self.bond, precision="double"))):
                continue
            del self.idle[bond], self.idle[bond + 1]
            self.spins[bond], self.spins[bond + 1] = self.spins[bond + 1], self.spins[bond]
            gate.bond, gate.layer = bond, max(left.site.layer, right.site.layer)
            self.after(OWNER_S, partial(self.deal, gate, pair_cost_s(left.site.tensor, right.site.tensor)))

    def deal(self, gate, cost_s: float) -> None:
        scale, link = cost_s / gate.cost_s, self.links.bytes_per_s
        hands = [
            Hand(node, self.speeds[node] / scale, THREADS, self._load_s(node) / scale, math.inf, link)
            for node in self.groups[gate.bond // 2 // self.options.width]
        ]
        began_s = time.thread_time()
        orders, gate.foreseen_s = gate.deal(hands, next(self.tries), 1 / self.options.width)
        self.dealing_s.append(time.thread_time() - began_s)
        gate.dealt_s, gate.notes = self.now_s, {order.name: [described(order)] for order in orders}
        for order in sorted(orders, key=lambda order: -order.weighing_s):
            self.parts[order.name] = (part := Part(order)), gate, scale
            part.left_s = scale * (order.weighing_s + order.writing_s)
            for own in order.excerpts:
                arrive = partial(part.take_blocks, own.number, ())
                self.links.send(own.holder, order.node, own.size_bytes, -gate.layer, arrive)

    def _load_s(self, node: str) -> float:
        return sum(max(0.0, part.left_s) for part, *_ in self.parts.values() if part.order.node == node)

    def hand_on(self, part: Part, gate, made) -> None:
        self.busy.remove(part.order.node)
        if made.rows or made.report:
            gate.notes[part.order.name].append(f"{self.now_s - gate.dealt_s:.1f}{'!' * bool(made.report)}")
        for rows in made.rows:
            arrive = partial(self.parts[rows.to][0].take_rows, rows)
            self.links.send(part.order.node, rows.node, rows.numbers.nbytes, -gate.layer, arrive)
        if (report := made.report) is None:
            return
        if isinstance(report, PartWeighed):
            report = replace(report, weighings=self._weighings(gate, report.name))
        elif isinstance(report, PartWritten):
            del self.parts[report.name]
        match gate.take(report):
            case Directions(choices, allotments):
                for allotment in allotments:
                    self.parts[allotment.name][0].take_allotment(allotment)
                for choice in choices:
                    self.parts[choice.name][0].take_choice(choice)
            case Finished(left, right):
                kept = (own for own in gate._components if gate._chosen.kept[own.number])
                self.charges[gate.bond + 1] = [self._charge_of(gate, own) for own in kept]
                self.idle |= {gate.bond: left, gate.bond + 1: right}
                self.ends_s[gate.layer].append(self.now_s)
                if self.options.verbose:
                    print(f"Layer {gate.layer}, bond {gate.bond}: foreseen {gate.foreseen_s:.1f} s")
                    print(*("    " + " ".join(own) for own in gate.notes.values()), sep="\n")
                self.begin_gates()
            case outcome:
                assert outcome is None, outcome

    def _charge_of(self, gate, component):
        sector, qubit = next(iter(component.row_strips))
        return self._charge_after(self.charges[gate.bond][sector], qubit, gate.bond)

    def _weighings(self, gate, name) -> bytes:
        """Weights by which the new bond gets its sectors again."""
        sizes, found = self._sector_sizes(gate.bond + 1), []
        for own in gate._parts[name].components:
            size = sizes.get(self._charge_of(gate, own), 0.25)
            weights = np.exp(-np.minimum(9, (np.arange(own.most_kept) + 0.5) / size))
            found += [own.most_kept, 1, weights.sum(), 0, *weights]
        return np.array(found).tobytes()


def described(order) -> str:
    fetched_bytes = sum(own.size_bytes for own in order.excerpts if own.holder != order.node)
    shared = "".join(own.action.name[0] for own in order.exchanges)
    shape = f"{len(order.terms.first_strips)}x{order.shape[1]}/{order.terms.slice_count}{shared}"
    return f"[{order.node} {shape} {order.weighing_s + order.writing_s:.0f} s {fetched_bytes / 1e9:.1f} GB]"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kinds", nargs="+", choices=list(TARGET_BONDS))
    parser.add_argument("--gbit", type=float, nargs="+", default=[1, 2, 10])
    parser.add_argument("--machines", type=int, nargs="+", help="the groups' sizes, in turn")
    for name, default in {"bond": 0, "groups": 6, "width": 1, "layers": 8, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--pace", type=float, default=0.64, help="CPU seconds for one of mps/cost.py")
    parser.add_argument("--slowest", type=float, default=1.0, help="speeds are drawn from this up to 1")
    parser.add_argument("--noise", type=float, default=0.0, help="of speeds; virtual machines had 0.17")
    parser.add_argument("--stream", type=float, default=1.0, help="the share of a link that one can fill")
    parser.add_argument("--verbose", action="store_true", help="print each deal")
    options = parser.parse_args()
    print("| Gate | Gbit/s | Seconds a layer | Computing, for each machine | GB a gate | Ms to deal it |")
    print("|---" * 6 + "|")
    for kind, gbit in product(options.kinds, options.gbit):
        chain = Chain(kind, options.machines or USUAL_MACHINES[kind], gbit, options)
        with patch.object(part_module, "Computation", NoArithmetic):
            layer_s = chain.run()
        computing_s = chain.spent.total() / len(chain.spent) / len(chain.speeds)
        gate_bytes = chain.links.carried_bytes / sum(map(len, chain.ends_s.values()))
        figures = layer_s, computing_s, gate_bytes / 1e9, 1000 * np.mean(chain.dealing_s)
        print("", kind, f"{gbit:g}", *(f"{each:.1f}" for each in figures), "", sep=" | ", flush=True)


if __name__ == "__main__":
    main()
