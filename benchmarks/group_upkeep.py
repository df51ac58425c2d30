"""How the balancer keeps the groups of the U(1) job while machines fail and slow down. Prints a table.

python -m benchmarks.group_upkeep [--seeds 8] [--machines 96] [--layers 50] [--losses 4] [--robbed 6]

The balancer is the real one, and the rest is a model. A range takes for each layer what mps/spread_cost.py
says of its machines' true speeds, with some scatter, and waits for its neighbours. A move costs each range
the crossing of the bytes that it lacks. Hosts rob machines for minutes, and starve some for a moment, which
keeps them from the run for 30 s. A restart costs nothing here, so only the layouts are compared.
"""

import argparse
import math
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.cluster.slowness import AVOID_SLOW_S
from bondchain.protocol.layout import Layout
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.spares import Whereabouts
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.link_speed import LinkSpeed
from tests.protocol.placement.test_balancer import brickwork
from tests.protocol.placement.test_groups import peak

LINK, CAP, FIRST_LAYER = LinkSpeed(1e-3, 2.5e8), 16384, 68
ROBBED_FOR_S, ROBBED_SPEEDS = 240.0, (0.5, 0.9)
SCATTER, STEP_S = 0.1, 1.0
PACE_MEMORY_S, PACE_KNOWN_FOR_S = 30.0, 45.0  # As in node/pace.py. The second is after a node's last work.


class Machines:
    """Their troubles do not depend on what the balancer does."""

    def __init__(self, options: argparse.Namespace, seed: int) -> None:
        self.options, self.random = options, Random(seed)
        self.speeds = {f"n{k}": 1.0 for k in range(options.machines)}
        self.paces, self.worked_s = dict(self.speeds), dict.fromkeys(self.speeds, -math.inf)
        self.starved_s, self.losses_s = dict(self.worked_s), [150.0 + 300 * k for k in range(options.losses)]

    def tick(self, now_s: float, layout: Layout | None) -> bool:
        """Says whether one of the layout's machines was lost."""
        options, random, count = self.options, self.random, len(self.speeds)
        for name, speed in self.speeds.items():
            if random.random() < STEP_S / ROBBED_FOR_S * (1 if speed < 1 else options.robbed / count):
                self.speeds[name] = 1.0 if speed < 1 else random.uniform(*ROBBED_SPEEDS)
            if random.random() < STEP_S * options.starved_per_hour / 3600 / count:
                self.starved_s[name] = now_s
            if layout and name in layout.range_of:
                self.paces[name] += (speed - self.paces[name]) * STEP_S / PACE_MEMORY_S
                self.worked_s[name] = now_s
        if not (self.losses_s and now_s >= self.losses_s[0]):
            return False
        del self.losses_s[0], self.speeds[lost := random.choice(sorted(self.speeds))]
        return layout is not None and lost in layout.range_of

    def workers(self, now_s: float, layout: Layout | None) -> list[Worker]:
        owners = layout.by_node if layout else ()
        names = (
            name for name in self.speeds if now_s - self.starved_s[name] > AVOID_SLOW_S or name in owners
        )
        paces = {
            name: self.paces[name] for name, at_s in self.worked_s.items() if now_s - at_s < PACE_KNOWN_FOR_S
        }
        return [Worker(name, name, 8, 2**35, link=LINK, speed=paces.get(name)) for name in names]


def crossing_s(old: Layout, new: Layout, chain: ChainState) -> np.ndarray:
    """By site. A node that is new to a site's group lacks its share of that site."""
    waits_s = np.zeros(len(chain.layers))
    for own in new.ranges:
        for site in range(own.start, own.stop):
            had = old.range_of[old.owner(site)].group
            strangers = max(len(set(own.group) - set(had)), len(set(had) - set(own.group)))
            share_s = chain.sizes_bytes[site] / len(own.group) / LINK.bytes_per_s
            waits_s[own.start : own.stop] += share_s * bool(strangers)
    return waits_s


def play(options: argparse.Namespace, seed: int) -> tuple[float, ...]:
    depth, machines, scatter = FIRST_LAYER + options.layers, Machines(options, seed), Random(-seed)
    chain = replace(peak(64, CAP, 30 + seed % 4 * 2, 0.15), layers=np.full(64, FIRST_LAYER))
    balancer, layout = Balancer(brickwork(64, depth), Truncation(CAP), True), None
    balancer.may_spread = True
    layers, waits_s = np.full(64, float(FIRST_LAYER)), np.zeros(64)
    scatters = [[scatter.lognormvariate(0, SCATTER) for _ in range(depth + 1)] for _ in range(64)]
    now_s, planner, idle_counts, move_count, cut_count = 0.0, None, [], 0, 0
    while layers.min() < depth:
        now_s += STEP_S
        chain, checkpoint = replace(chain, layers=layers.astype(int)), None
        if machines.tick(now_s, layout):
            balancer.previous_layout, checkpoint = layout, Whereabouts(layout, lambda _: {})
        workers = machines.workers(now_s, layout)
        if move := balancer.propose(now_s, chain, workers, None if checkpoint else layout, checkpoint):
            if layout and not checkpoint:
                waits_s += crossing_s(layout, move.layout, chain)
                move_count += 1
                cut_count += [*layout.by_node.values()] != [*move.layout.by_node.values()]
            layout = move.layout
            if options.verbose:
                print(f"{now_s:.0f} s: {move.reason}", [len(each.group) for each in layout.ranges])
        planner = planner or balancer._group_planner(chain)
        groups, cuts = [each.group for each in layout.ranges], [0, *(each.stop for each in layout.ranges)]
        speeds = np.array([np.mean([machines.speeds[name] for name in group]) for group in groups])
        times_s = options.pace * planner.times_s(cuts, list(map(len, groups)), speeds)
        for own, layer_s in zip(layout.ranges, times_s, strict=True):
            sites = slice(own.start, own.stop)
            layer = layers[sites].min()
            ready_layer = int(layers[max(0, own.start - 1) : own.stop + 1].min())
            if waits_s[sites].max() > 0:
                waits_s[sites] = np.maximum(waits_s[sites].max() - STEP_S, 0)
            elif int(layer) <= min(ready_layer, depth - 1):
                layer += STEP_S / (layer_s * scatters[own.start][int(layer)])
                layers[sites] = np.maximum(layers[sites], min(layer, ready_layer + 1.999))
        idle_counts.append(len(machines.speeds) - len(layout.range_of))
    return now_s / options.layers, np.mean(idle_counts), max(idle_counts), move_count, cut_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    counts = {"seed": 0, "seeds": 8, "machines": 96, "layers": 50, "losses": 4, "starved-per-hour": 15}
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--robbed", type=int, default=6, help="machines at any time, on average")
    parser.add_argument("--pace", type=float, default=1.5, help="real seconds for a modelled one")
    parser.add_argument("--verbose", action="store_true", help="print each move")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rows = list(pool.map(partial(play, options), seeds))
    print("| Seed | Seconds a layer | Idle machines | ... at most | Moves | ... of cuts |")
    print("|---" * 6 + "|")
    for seed, row in zip([*seeds, "Mean"], [*rows, np.mean(rows, axis=0)], strict=True):
        print("", seed, *(f"{each:.3g}" for each in row), "", sep=" | ")


if __name__ == "__main__":
    main()
