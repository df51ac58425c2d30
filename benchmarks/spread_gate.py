"""One gate, whole and spread over several machines, with no cluster around it. Prints a Markdown table.

python -m benchmarks.spread_gate dense:2048 u1:4096 [--machines 2 4 8] [--gbit 2 10] [--single]

The sites are those of benchmarks/gate.py, and lie on other machines. Each step really runs, one at a time on
one core. Its CPU time then goes on the clock of its machine, and each message takes its turn on two links. So
this shows what the dealing and the order of steps allow, and nothing of a crowded host, or of TLS.
"""

import argparse
import heapq
import io
import math
import time
from collections import Counter, defaultdict
from functools import partial
from itertools import count, product

import numpy as np
from xxhash import xxh3_64_intdigest

from benchmarks.gate import random_gate
from bondchain.mps.gate import Truncation, advance
from bondchain.mps.program import Program
from bondchain.mps.spread.bundles import Gathering, cut
from bondchain.mps.spread.header import spread_out
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.plan import Directions, Finished, Setback, plan_gate
from bondchain.mps.spread.timing import Hand
from bondchain.mps.writer import write_program


class Machines:
    """Events happen in the order of their times. A core, or one direction of a link, serves one at a time."""

    def __init__(self, hands: list[Hand]) -> None:
        self.hands, self.held, self.parts = hands, {}, {}
        self.now_s, self.free_s, self.spent = 0.0, defaultdict(float), Counter()
        self.events, self.serials = [], count()

    def after(self, duration_s: float, resources: list[tuple], happen) -> None:
        ends_s = [max(self.now_s, self.free_s[each]) + duration_s for each in resources]
        self.free_s |= zip(resources, ends_s, strict=True)
        heapq.heappush(self.events, (max(ends_s, default=self.now_s), next(self.serials), happen))

    def send(self, sender: str, node: str, size_bytes: int, happen) -> None:
        self.spent["bytes"] += size_bytes
        links = [(node, "in")] + [(sender, "out")] * (sender != "elsewhere")
        self.after(size_bytes / self.hands[0].link_bytes_per_s, links, happen)

    def timed(self, account: str, function, *arguments):
        began_s = time.thread_time()
        found = function(*arguments)
        self.spent[account] += (took_s := time.thread_time() - began_s)
        return found, took_s

    def run(self, program: Program, sites: list, truncation: Truncation) -> list:
        headers, entries = zip(*(spread_out(site, "elsewhere") for site in sites), strict=True)
        self.held = {own.spread.bundles[0].name: data for own, data in zip(headers, entries, strict=True)}
        self.gate, _ = self.timed("owner", plan_gate, program, *headers, truncation)
        self.follow(Setback.DEAL_AGAIN)
        while self.events:
            self.now_s, _, happen = heapq.heappop(self.events)
            happen()
            for part in self.parts.values():
                if self.free_s[core := (part.order.node, "core")] <= self.now_s and (
                    step := part.next_step()
                ):
                    made, took_s = self.timed("parts", step.run, 1)
                    self.after(took_s, [core], partial(self.hand_on, part.order.node, made))
        return [self.gathered(header) for header in self.finished]

    def hand_on(self, node: str, made) -> None:
        self.held |= made.bundles
        for rows in made.rows:
            if part := self.parts.get(rows.to):
                self.send(node, rows.node, rows.numbers.nbytes, partial(part.take_rows, rows))
        if made.report:
            outcome, took_s = self.timed("owner", self.gate.take, made.report)
            self.after(took_s, [("owner",)], partial(self.follow, outcome))

    def follow(self, outcome) -> None:
        if isinstance(outcome, Finished):
            self.finished = outcome
        if isinstance(outcome, Directions):
            for choice in outcome.choices:
                self.parts[choice.name].take_choice(choice)
            for allotment in outcome.allotments:
                self.parts[allotment.name].take_allotment(allotment)
        if outcome == Setback.DEAL_AGAIN:
            deal, took_s = self.timed("owner", self.gate.deal, self.hands, next(self.serials))
            self.now_s, self.parts = self.now_s + took_s, {order.name: Part(order) for order in deal.orders}
            for part in self.parts.values():
                for own in part.order.excerpts:
                    arrive = partial(part.take_blocks, own.number, cut(self.held[own.bundle], own))
                    self.send(own.holder, part.order.node, own.size_bytes, arrive)

    def gathered(self, header):
        gathering = Gathering(header)
        for own in gathering.excerpts:
            gathering.place(own.number, cut(self.held[own.bundle], own))
        return gathering.site()


def digests_of(sites) -> list[int]:
    return [xxh3_64_intdigest(array) for site in sites for array in (site.tensor.data, site.schmidt)]


def print_rows(kind: str, bond: int, arguments: argparse.Namespace) -> None:
    *sites, matrix = random_gate(kind, (bond, bond, bond), arguments.single)
    write_program(file := io.BytesIO(), 2, *np.zeros((3, 1), int), matrix[None], 0, ())
    program, truncation = Program(file), Truncation(bond, precision="auto" if arguments.single else "double")
    whole, whole_s = Machines([]).timed("", advance, program, *sites, truncation)
    speed = plan_gate(program, *(spread_out(site, "")[0] for site in sites), truncation).cost_s / whole_s
    for machine_count, gbit in product(arguments.machines, arguments.gbit):
        machines = Machines(
            [Hand(str(i), speed, 1, 0.0, math.inf, gbit * 1e9 / 8) for i in range(machine_count)]
        )
        assert digests_of(machines.run(program, sites, truncation)) == digests_of(whole), "other bits"
        spent, spread_s = machines.spent, machines.now_s
        figures = (
            f"{each:.2f}" for each in (whole_s, spread_s, whole_s / spread_s, spent["parts"] / whole_s)
        )
        counts = len(machines.parts), round(1000 * spent["owner"]), spent["bytes"] >> 20
        print("", f"{kind} {bond}", machine_count, gbit, *figures, *counts, "", sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("gates", nargs="+", help="each a kind and a bond")
    parser.add_argument("--machines", type=int, nargs="+", default=[2, 4])
    parser.add_argument("--gbit", type=float, nargs="+", default=[2])
    parser.add_argument("--single", action="store_true", help="in single precision")
    arguments = parser.parse_args()
    print("| Gate | Machines | Gbit/s | Whole s | Spread s | Gain | CPU ratio | Parts | Owner's ms | MiB |")
    print("|---" * 10 + "|")
    for gate in arguments.gates:
        kind, bond = gate.split(":")
        print_rows(kind, int(bond), arguments)


if __name__ == "__main__":
    main()
