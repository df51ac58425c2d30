"""All that the simulator changes in the code under test, beyond giving it a virtual network, disk and store.

Its chance, timings and names come from the seed, its limits are small, and its layouts may be random.
"""

import io
import math
import sys
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from itertools import pairwise
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.mps.gate import advance, record_of
from bondchain.mps.native import single_threaded
from bondchain.mps.site import read_sites, write_sites
from bondchain.mps.tiles import TileLoop, TilePace
from bondchain.mps.views import Found, site_of
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.balancer import Balancer, Move
from bondchain.readout.local import _SITE_ROW
from bondchain.readout.short_strings import SUMMARY_COLUMNS
from bondchain.reference.members import Bookmark, MemberRunner
from bondchain.results.members import Paused
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.names import seeded_digests
from tests.simulation.harness.workloads import untimed_result

# The real ones would make a seed wait for too long.
SHORT_WAITS = {"STAGING_LIMIT_S": 60.0, "HUNG_AFTER_S": 15.0, "SCRUB_EVERY_S": 5.0}


@contextmanager
def substitutes(world, limits=None, moves_per_s=None, fills_nodes=False):
    """With `moves_per_s`, the balancer makes about so many random moves in a second."""
    is_timed = world.chance(0.5)  # Untimed sites make equal files in different attempts.
    tile_random = world.separate_stream("tiles")
    turn_random = Random(str(tile_random.getstate()))  # Drawing from the world would change the faults.

    def timed(site):
        """The kernel has put real CPU times into it, which would differ from one replay to the next."""
        took_s = world.now_s * is_timed
        return replace(site, cpu_s=took_s, path_s=took_s)

    def seeded_advance(program, left, right, truncation, threads):
        return [timed(site) for site in advance(program, left, right, truncation)]

    class SeededLoop(TileLoop):
        """Each task runs one gate or some dozens, in tiles of any size. No real clock plays a part."""

        def advance(self, pace, spent, most_sites):
            budget_s = 6e-4 * world.pick(0, 0, 0.01, 0.1)
            tiles_s = sorted(budget_s * tile_random.choice([0, 0.2, 0.5]) for _ in range(2))
            gather_s = tile_random.choice([0, math.inf])
            sites = super().advance(TilePace(budget_s, *tiles_s, gather_s, 0), spent, most_sites)
            spent.cpu_s = spent.modelled_s
            # Poison is judged by the sites that a task returns, so those sites must not stay in the loop.
            for index in world.poisoned_sites:
                self.call_back(range(index, index + 1))
                sites += self.take(sys.maxsize)
            return sites

        def take(self, most_sites):
            return [timed(site) if site.clock else site for site in super().take(most_sites)]

        def take_found(self):
            def dated_view(view):
                site = replace(site_of(view), cpu_s=world.now_s, path_s=world.now_s)
                return *view[:-2], record_of(site), view[-1]

            def dated(found):
                sites = np.frombuffer(found.of_sites, _SITE_ROW).copy()
                sites["summary"][:, list(map(SUMMARY_COLUMNS.index, ("cpu_s", "path_s")))] = world.now_s
                views = (list(map(dated_view, each)) for each in (found.new, found.lefts, found.rights))
                return Found(sites.tobytes(), found.of_blocks, found.of_pairs, b"", *views)

            return {layer: dated(found) for layer, found in super().take_found().items()}

    constants = (limits or {}) | SHORT_WAITS | {"WIDEST_IN_TILES": tile_random.choice([2, 3, 8, 384, 384])}
    changes = {
        "runtime.tasks.advance": seeded_advance,
        "runtime.tasks.MemberRunner": partial(SeededRunner, turn_random),
        "protocol.node.gates.TileLoop": SeededLoop,
        "reference.members.PACE": TilePace(2e-5, 0, 0, 1, 0),
        "readout.reading.kernel.cpu_s": lambda: 0.0,
        "runtime.disk.secrets.token_hex": lambda size: world.random.randbytes(size).hex(),
    }
    if moves_per_s:
        balancer = RestlessUntilSpread if fills_nodes else RestlessBalancer
        changes["protocol.run.chain.Balancer"] = partial(balancer, world, moves_per_s)
    with ExitStack() as stack, single_threaded(), constants_set_to(constants), seeded_digests(world.seed):
        for name, value in changes.items():
            stack.enter_context(patch(f"bondchain.{name}", value))
        yield


class SeededRunner(MemberRunner):
    """Its turns end by chance: never, seldom or after a few gates. No real clock leaves a trace."""

    CHANCES_OF_PAUSE = 0, 0, 0.03, 0.3

    def __init__(self, random, *arguments):
        super().__init__(*arguments)
        self._random, self._chance = random, random.choice(self.CHANCES_OF_PAUSE)

    def take_turn(self, circuit, bookmark, is_time_up):
        outcome = super().take_turn(circuit, bookmark, lambda: self._random.random() < self._chance)
        if isinstance(outcome, list):
            return _untimed_branches(outcome)
        if not isinstance(outcome, Paused):
            return untimed_result(outcome)
        timed = msgpack.decode(outcome.data, type=Bookmark)
        sites = [replace(site, cpu_s=0.0, path_s=0.0) for site in read_sites(io.BytesIO(timed.shard))]
        write_sites(shard := io.BytesIO(), sites)
        points, branches = _untimed_points(timed.points), _untimed_branches(timed.branches)
        for company in timed.block.ended:
            company.points = _untimed_points(company.points)
        untimed = replace(timed, branches=branches, points=points, shard=shard.getvalue())
        return replace(outcome, data=msgpack.encode(untimed))


def _untimed_points(points):
    return [replace(point, kernel_cpu_s=0.0, critical_path_s=0.0, reading_cpu_s=0.0) for point in points]


def _untimed_branches(branches):
    return [each if isinstance(each, int) else untimed_result(each) for each in branches]


def overlapping_moves(moves_per_s):
    """Forced moves do not wait for the one before. Real moves overlap too, but only when nodes must go."""
    if not moves_per_s:
        return nullcontext()
    return patch("bondchain.protocol.run.participants.has_settled", lambda *_: True)


class RestlessBalancer(Balancer):
    """It proposes any nodes, in any order, with any cuts and any swings, at random times."""

    def __init__(self, world, moves_per_s, program, *arguments):
        super().__init__(program, *arguments)
        self._world, self._moves_per_s, self._sites = world, moves_per_s, range(program.site_count)
        self._next_s = 0.0

    def useful_threads(self, chain):
        return len(self._sites)

    def propose(self, now_s, chain, workers, current, checkpoint=None):
        names, random = [worker.name for worker in workers], self._world.random
        may_stay = current and current.by_node.keys() <= set(names)
        if may_stay and now_s < self._next_s:
            return None
        self._next_s = now_s + random.expovariate(self._moves_per_s)
        most = min(len(names), len(self._sites))
        count = max(random.randint(1, most), random.randint(most * 3 // 4, most))
        names = random.sample(names, count)
        cuts = [0, *sorted(random.sample(self._sites[1:], len(names) - 1)), len(self._sites)]
        ranges = (Range(name, *ends) for name, ends in zip(names, pairwise(cuts), strict=True))
        swing_random = Random(f"{now_s} {cuts}")  # Drawing from the world would change every seed's faults.
        swings = tuple(swing_random.choice([0, 2, 3, 4, 6]) for _ in names[1:])
        return Move(Layout(tuple(ranges), swings), "forced")


class RestlessUntilSpread(RestlessBalancer):
    """Once a random layout has overfilled a node, the real balancer must find one that fits."""

    def propose(self, *arguments):
        return (Balancer if self.is_spread else RestlessBalancer).propose(self, *arguments)
