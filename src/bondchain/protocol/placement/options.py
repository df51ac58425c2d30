"""The layouts that the balancer may choose from, each with its pace and the price of getting there.

The best layout has as many nodes as the forecast's work keeps busy, or fewer if the waits at its cuts would
set the pace (crossing.py). Each cut gets the swing that suits it.

The best cuts for a *row* of nodes depend on sums over the whole chain, so a small change anywhere shifts them
all, and a new hot spot pushes every node along. Two kinds of cheaper layout avoid that. One keeps the row,
with the cuts that are nearest to the present ones and come close to the best pace. The other has a new row:

    now         |  a  |  b  |  c  |  d  |  e  |      A hot spot appears at e.
    same row    |    a    |    b    |  c  |d|e|      With the best cuts, most sites move.
    new row     |    a    |    c    |  d  |b|e|      Each node gets the range that is most like its own.

A worker is named here by its index in the list of all. partition.py says how cuts are given.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np
from msgspec import Struct

from bondchain.mps.tensor import Array
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.crossing import BUSY_ENOUGH, CPU_S_PER_BYTE, SITE_CPU_S, typical_link
from bondchain.protocol.placement.forecast import ChainState, Forecast
from bondchain.protocol.placement.memory import rooms_bytes
from bondchain.protocol.placement.partition import Partitioner, range_sums
from bondchain.protocol.placement.speeds import Worker

OVERFULL = 1.25  # A node that holds this many times its room is relieved at once.
LEAST_WORK_S = 0.25  # A core that would get less than this is not worth starting.
SHORTEST_RUN_S = 0.1  # Nor is a node, if the others would finish in this time.
SLOW_CUT = 1.1  # Times the forecast's span. Bonds that would make slower cuts are avoided, if that helps.
FEWER = 0.7  # The factor by which the number of nodes is lowered, for as long as that helps.
NOISE = 0.03  # A predicted gain below this counts for nothing.
RESERVE_SITES = 32  # Spare nodes take ranges of no fewer sites, whose cuts can still swing widely.
RESERVE_CORES_PER_GATE = 4  # They bring no more cores than this for each further gate that can run at once.
TRAVEL_PER_CPU = 2  # A site that moves holds up its gates for so many times the CPU time of sending it.
# Other gates go on while sites are on a link. That hides a wait of up to so many layers, and no more than
# this share of the time left.
HIDDEN_LAYERS, HIDDEN_SHARE = 4, 0.25
NEARLY = (1.005, 1.03, 1.1)  # The nearest cuts are sought for these multiples of the best time.

Row = list[int]  # All the workers, in the order in which they hold the chain. The last may be unused.


class LayoutOption(Struct, frozen=True):
    layout: Layout
    cuts: list[int]
    pace_s: float  # How long the forecast's work would take.
    rest_s: float  # How long the busiest node would take for all the work that is left.
    travel_s: float  # The time that would be lost to sending and receiving sites.
    waits_for_links: bool  # They set the pace, and not the work of any node.
    slowest: str  # The owner that would take longest.
    is_short_of_memory: bool


class LayoutOptions:
    def __init__(
        self, chain: ChainState, forecast: Forecast, workers: list[Worker], cores: Array, now: Layout | None
    ) -> None:
        """`cores` says how many typical cores each worker is worth. The layout `now` may name others."""
        self._chain, self._forecast, self._workers, self._cores = chain, forecast, workers, cores
        self._sizes = chain.sizes_bytes  # By site.
        self._rooms = rooms_bytes(workers, self._sizes, chain.footprint)  # By worker.
        self._send_cpu_s = SITE_CPU_S + CPU_S_PER_BYTE * self._sizes  # By site.
        self._on_link_s = self._sizes / typical_link(each.link for each in workers).bytes_per_s  # By site.
        self._cut_costs_s = 2 * forecast.gates * self._send_cpu_s[1:]  # By bond: two crossings for a gate.
        # Each core should have so much to do before another node is used.
        self._enough_s = forecast.span_s * max(BUSY_ENOUGH, SHORTEST_RUN_S / forecast.left_s)
        # By site: what the cuts share out. Sites with no work count a little, so that they are shared too.
        self._weights_s = np.append(forecast.work_s + self._reserve_s(), 0) + 1e-6 * self._send_cpu_s

        # The index after the last worker's stands for every node that may not be used.
        indices, unusable = {worker.name: index for index, worker in enumerate(workers)}, len(workers)
        ranges = now.ranges if now else [Range("", 0, len(self._sizes))]
        holders = [indices.get(each.node, unusable) for each in ranges]
        self._owners = np.repeat(holders, [each.stop - each.start for each in ranges])  # By site.
        self._row = [index for index in holders if index != unusable]
        self._row += sorted(set(indices.values()) - set(holders))
        # In these cuts, the sites of a node that may not be used go to the node before it.
        starts, end = {indices.get(each.node): each.start for each in ranges}, len(self._sizes)
        self._present_cuts = [0, *(starts.get(index, end) for index in self._row[1:]), end]
        self._present_swings = [cut.swing for cut in now.cuts] if now and unusable not in holders else []

        # The fastest layout that keeps the nodes in their order, whatever it costs to get there.
        self.best, self._best_cut_costs_s = self._best_for(self._row)

    @cached_property
    def present(self) -> LayoutOption:
        return self._option(self._row, self._present_cuts, self._present_swings)

    def all(self) -> list[LayoutOption]:
        """The best, and those that are cheaper to reach."""
        found = [self.best, *self._nearest()]
        if (new_row := self._matching_row()) != self._row:
            found.append(self._best_for(new_row)[0])
        return found

    @property
    def would_hold_up_reading(self) -> bool:
        """The best cuts suit the last few gates, but would make the reading take longer than they do."""
        reading_s = range_sums(self._chain.reading_costs_s, self.best.cuts) / self._cores[self._row]
        return bool(reading_s.max() > max(LEAST_WORK_S, self._forecast.left_s))

    def for_reading(self) -> LayoutOption:
        partitioner = self._partitioner(self._row, self._chain.reading_costs_s, 0 * self._cut_costs_s)
        return self._option(self._row, partitioner.best(LEAST_WORK_S))

    def _reserve_s(self) -> Array:
        """By bond: work that it is counted as having beyond the forecast's, if there are cores to spare.

        Any bond may be the next hot spot, and a node that held hundreds of them would be swamped.
        """
        forecast = self._forecast
        cores = min(self._cores.sum(), RESERVE_CORES_PER_GATE * (forecast.usual_gates_abreast - 1))
        spare_s = self._enough_s * cores - forecast.work_s.sum()
        most_s = np.minimum(forecast.work_at_cap_s, self._enough_s * np.median(self._cores) / RESERVE_SITES)
        wanted_s = np.maximum(most_s - forecast.work_s, 0)
        return np.asarray(wanted_s * np.clip(spare_s / (wanted_s.sum() + 1e-12), 0, 1))

    def _partitioner(self, row: Row, work_s: Array, cut_costs_s: Array) -> Partitioner:
        return Partitioner(work_s, cut_costs_s, self._sizes, self._cores[row], self._rooms[row])

    def _best_for(self, row: Row) -> tuple[LayoutOption, Array]:
        """The fastest layout on the first nodes of the row, and the costs of cuts by which it was found."""

        def best_on(count: int, cut_costs_s: Array) -> LayoutOption:
            cuts = self._partitioner(row[:count], self._weights_s, cut_costs_s).best()
            return self._option(row, cuts + cuts[-1:] * (len(row) - count))

        # Begin with the nodes that memory needs, or with all that would be busy for at least half their time.
        cores, rooms, forecast = self._cores[row], self._rooms[row], self._forecast
        needs_another = (rooms - self._sizes.max()).cumsum() < self._sizes.sum()
        least_count = min(len(row), int(needs_another.sum()) + 1)
        would_be_busy = (cores.cumsum() - cores / 2) * self._enough_s < self._weights_s.sum()
        count, cut_costs_s = max(least_count, int(would_be_busy.sum())), self._cut_costs_s
        best = best_on(count, cut_costs_s)

        # If the links set the pace, try to keep the cuts off the slow bonds, and then try fewer nodes.
        if best.waits_for_links:
            is_slow_cut = 2 * forecast.gates * forecast.crossings.best_layer_s > SLOW_CUT * forecast.span_s
            forbidding_s = cut_costs_s + is_slow_cut * self._weights_s.sum()
            if (other := best_on(count, forbidding_s)).pace_s < best.pace_s:
                best, cut_costs_s = other, forbidding_s
        while best.waits_for_links and count > least_count:
            count = max(least_count, int(FEWER * count))
            if (other := best_on(count, cut_costs_s)).pace_s > (1 - NOISE) * best.pace_s:
                break
            best = other
        return best, cut_costs_s

    def _nearest(self) -> Iterator[LayoutOption]:
        """Cuts near the present ones that are nearly the best, and some that gain half as much."""
        partitioner = self._partitioner(self._row, self._weights_s, self._best_cut_costs_s)
        least_s = max(float(partitioner.times(self.best.cuts).max()), self._enough_s)
        for factor in (*NEARLY, (self.present.pace_s / least_s) ** 0.5):
            if partitioner.can_finish(factor * least_s):
                yield self._option(self._row, partitioner.nearest(factor * least_s, self._present_cuts))

    def _matching_row(self) -> Row:
        """Give each of the best ranges to the node that already holds most of it, largest overlaps first."""
        count = len(self._row)
        places = np.repeat(np.arange(count), np.diff(self.best.cuts))  # By site: a place in the row.
        # Each pair of a place and a present owner that have sites in common, coded as one number.
        pairs, pair_of_site = np.unique(places * (count + 1) + self._owners, return_inverse=True)
        overlaps_s = np.bincount(pair_of_site, self._send_cpu_s)
        chosen: dict[int, int] = {}  # Workers, by place.
        free = dict.fromkeys(self._row)  # A set that keeps its order.
        for pair in pairs[np.argsort(-overlaps_s, kind="stable")].tolist():
            place, owner = divmod(pair, count + 1)
            if place not in chosen and owner in free:
                chosen[place] = owner
                del free[owner]
        others = iter(free)
        return [chosen[place] if place in chosen else next(others) for place in range(count)]

    def _option(self, row: Row, cuts: list[int], swings: Sequence[int] = ()) -> LayoutOption:
        """Work out the pace of a layout. Without `swings`, it gets the best."""
        forecast, crossings = self._forecast, self._forecast.crossings
        # By place in the row: each node's time for its gates, and for sending and receiving at its two cuts.
        at_cuts_s = np.pad(self._cut_costs_s, 1)[cuts]
        sending_s = (at_cuts_s[:-1] + at_cuts_s[1:]) * (np.diff(cuts) > 0)
        node_s = (range_sums(np.append(forecast.work_s, 0), cuts) + sending_s) / self._cores[row]

        # By cut between two nodes that are used. A bond has a gate in every second layer.
        ends = np.unique(cuts)
        bonds = ends[1:-1] - 1
        layers = 2 * forecast.gates[bonds]
        if not swings:
            swings = crossings.best_swings(bonds, np.diff(ends), forecast.span_s / (layers + 1e-9)).tolist()
        slowest_cut_s = np.max(layers * crossings.layer_s(bonds, np.array(swings)), initial=0)
        # The waits at different cuts overlap only as far as gates do. A lone chain of gates has them all.
        waits_s = forecast.gates[bonds] @ crossings.single_wait_s[bonds] / forecast.gates_abreast

        pace_s = float(max(node_s.max(), slowest_cut_s, forecast.path_s + waits_s, 1e-12))
        waits_for_links = pace_s > 1.01 * max(node_s.max(), forecast.path_s)
        return LayoutOption(
            layout=lay_out([self._workers[index].name for index in row], cuts, swings),
            cuts=cuts,
            pace_s=pace_s,
            rest_s=float((range_sums(np.append(forecast.work_left_s, 0), cuts) / self._cores[row]).max()),
            travel_s=self._travel_s(np.repeat(row, np.diff(cuts))),
            waits_for_links=waits_for_links,
            slowest=self._workers[row[int(node_s.argmax())]].name,
            is_short_of_memory=(range_sums(self._sizes, cuts) / self._rooms[row]).max() > OVERFULL,
        )

    def _travel_s(self, new_owners: Array) -> float:
        """The time that is lost by handing each site to its new owner. The busiest node decides."""
        forecast, does_move = self._forecast, new_owners != self._owners

        def by_worker(costs_s: Array, owners: Array) -> Array:
            return np.bincount(owners, costs_s * does_move, len(self._workers) + 1)[:-1]

        cpu_s = (by_worker(self._send_cpu_s, self._owners) + by_worker(self._send_cpu_s, new_owners)).max()
        # A link sends and receives at once.
        link_s = max(by_worker(self._on_link_s, owners).max() for owners in (self._owners, new_owners))
        hidden_s = min(HIDDEN_LAYERS * forecast.span_s / forecast.layers, HIDDEN_SHARE * forecast.left_s)
        return float(TRAVEL_PER_CPU * cpu_s + max(0.0, link_s - hidden_s))


def lay_out(names: Sequence[str], cuts: Sequence[int], swings: Sequence[int] = ()) -> Layout:
    ranges = tuple(each for each in map(Range, names, cuts, cuts[1:]) if each.start < each.stop)
    return Layout(ranges, tuple(swings))
