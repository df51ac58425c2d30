"""The layouts that the balancer may choose from, each with its pace and the price of getting there.

The best layout has as many nodes as the forecast's work keeps busy, or fewer if the waits at its cuts would
set the pace (crossing.py). Each cut gets the swing that makes it fastest.

The best cuts for a row of nodes depend on sums over the whole chain, so a small change anywhere shifts them
all, and a new hot spot pushes every node along. Two kinds of cheaper layout avoid that:

    now         |  a  |  b  |  c  |  d  |  e  |      A hot spot appears at e.
    same row    |    a    |    b    |  c  |d|e|      Most sites move.
    new row     |    a    |    c    |  d  |b|e|      Each node gets the range that is most like its own.

and, in the same row, the cuts that are nearest to the present ones and come close to the best pace.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np
from msgspec import Struct

from bondchain.mps.cost import workspace_bytes
from bondchain.mps.site import Array
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.crossing import BUSY_ENOUGH, transfer_cpu_s, typical_link
from bondchain.protocol.placement.forecast import ChainState, Forecast
from bondchain.protocol.placement.partition import Partitioner
from bondchain.protocol.placement.speeds import Worker

STATE_SHARE = 0.4  # Of a node's memory. A checkpoint may hold an older copy of each site.
OVERFULL = 1.25  # A node that holds this many times its room is relieved at once.
LEAST_WORK_S = 0.25  # A core that would get less than this is not worth starting.
SHORTEST_RUN_S = 0.1  # Nor is a node, if the others would finish in this time.
SLOW_CUT = 1.1  # Times the forecast's span. Bonds that would make slower cuts are avoided, if that helps.
FEWER = 0.7  # The step by which the number of nodes is lowered.
NOISE = 0.03  # A predicted gain below this counts for nothing.
RESERVE_SITES = 32  # Spare nodes take ranges of no fewer sites, whose cuts can still swing widely.
RESERVE_CORES_PER_GATE = 4  # And no more cores than this for each further gate that can run at once.
TRAVEL_PER_CPU = 2  # A site that moves holds up its gates for so many times the CPU time of sending it.
# Other gates go on while sites are on a link. That hides a wait of up to so many layers, and no more than
# this share of the time left.
HIDDEN_LAYERS, HIDDEN_SHARE = 4, 0.25
NEARLY = (1.005, 1.03, 1.1)  # Times the least possible load of the busiest node.

Row = list[int]  # Workers, by their place in the list of all, in the order in which they hold the chain.


class LayoutOption(Struct, frozen=True):
    names: list[str]
    cuts: list[int]  # A node between two equal ones is not used.
    swings: list[int]  # For the cuts between nodes that are used.
    pace_s: float  # How long the forecast's work would take.
    travel_s: float  # The time that the busiest node would spend sending and receiving sites.
    waits_for_links: bool  # They set the pace, and not the work of any node.
    slowest: int  # The place of the worker that would take longest.
    is_short_of_memory: bool

    @property
    def layout(self) -> Layout:
        return lay_out(self.names, self.cuts, self.swings)


class LayoutOptions:
    def __init__(
        self,
        chain: ChainState,
        forecast: Forecast,
        workers: list[Worker],
        cores: Array,
        current: Layout | None,
    ) -> None:
        """`cores` says how many typical cores each worker is worth. The current layout may name others."""
        self._chain, self._forecast, self._workers, self._cores = chain, forecast, workers, cores
        self._sizes = chain.sizes_bytes
        self._transfers_s = transfer_cpu_s(self._sizes)
        self._rooms = _rooms(workers, chain, self._sizes)
        self._cut_costs_s = 2 * forecast.gates * self._transfers_s[1:]
        self._links_s = self._sizes / typical_link(worker.link for worker in workers).bytes_per_s
        # Each node should have so much to do before another is used.
        self._enough_s = forecast.span_s * max(BUSY_ENOUGH, SHORTEST_RUN_S / forecast.left_s)
        # What the cuts share out. Sites with no work count for a little, so that they are shared too.
        self._weights_s = np.append(forecast.work_s + self._reserve_s(), 0) + 1e-6 * self._transfers_s
        is_slow_cut = 2 * forecast.gates * forecast.crossings.best_layer_s > SLOW_CUT * forecast.span_s
        self._wary_cut_costs_s = self._cut_costs_s + is_slow_cut * self._weights_s.sum()

        # Each site's present owner. One more than the last worker stands for all that may not be used.
        places = {worker.name: place for place, worker in enumerate(workers)}
        ranges = current.ranges if current else [Range("", 0, len(self._sizes))]
        holders = [places.get(part.node, len(workers)) for part in ranges]
        self._owners = np.repeat(holders, [part.stop - part.start for part in ranges])
        self._row = [place for place in holders if place < len(workers)]
        self._row += sorted(set(places.values()) - set(holders))
        is_whole = len(workers) not in holders
        self._present_swings = [cut.swing for cut in current.cuts] if current and is_whole else []

    @cached_property
    def best(self) -> LayoutOption:
        """The fastest layout that keeps the nodes in their order, whatever it costs to get there."""
        return self._best_for(self._row)[0]

    @cached_property
    def present(self) -> LayoutOption:
        return self._option(self._row, self._present_cuts(), self._present_swings)

    def all(self) -> list[LayoutOption]:
        best, partitioner = self._best_for(self._row)
        found = [best, *self._near(partitioner, best.cuts)]
        if (new_row := self._matching_row(best.cuts)) != self._row:
            found.append(self._best_for(new_row)[0])
        return found

    @property
    def would_hold_up_reading(self) -> bool:
        """The best cuts suit the last few gates, but would make the reading take longer than they do."""
        reading_s = np.diff(np.append(0, self._chain.reading_costs_s.cumsum())[self.best.cuts])
        return bool((reading_s / self._cores[self._row]).max() > max(LEAST_WORK_S, self._forecast.left_s))

    def for_reading(self) -> LayoutOption:
        row, free_cuts = self._row, 0 * self._cut_costs_s
        partitioner = Partitioner(
            self._chain.reading_costs_s, free_cuts, self._sizes, self._cores[row], self._rooms[row]
        )
        cuts = partitioner.best(LEAST_WORK_S)
        assert cuts, "the rooms are stretched to fit"
        return self._option(row, cuts)

    def _reserve_s(self) -> Array:
        """Work that each bond is counted as having beyond the forecast's, if there are cores to spare.

        Any bond may be the next hot spot, and a node that held hundreds of them would be swamped.
        """
        forecast = self._forecast
        cores = min(self._cores.sum(), RESERVE_CORES_PER_GATE * (forecast.usual_gates_abreast - 1))
        spare_s = self._enough_s * cores - forecast.work_s.sum()
        most_s = np.minimum(forecast.work_at_cap_s, self._enough_s * np.median(self._cores) / RESERVE_SITES)
        wanted_s = np.maximum(most_s - forecast.work_s, 0)
        return np.asarray(wanted_s * np.clip(spare_s / (wanted_s.sum() + 1e-12), 0, 1))

    def _best_for(self, row: Row) -> tuple[LayoutOption, Partitioner]:
        """The fastest layout on the first nodes of the row, and the partitioner that found it."""
        cores, rooms = self._cores[row], self._rooms[row]
        is_too_little_room = (rooms - self._sizes.max()).cumsum() < self._sizes.sum()
        least_count = min(len(row), int(is_too_little_room.sum()) + 1)
        would_be_busy = (cores.cumsum() - cores / 2) * self._enough_s < self._weights_s.sum()
        count = max(least_count, int(would_be_busy.sum()))

        def best_on(partitioner: Partitioner, count: int) -> LayoutOption:
            cuts = partitioner.first(count).best()
            assert cuts, "the rooms are stretched to fit"
            return self._option(row, cuts + cuts[-1:] * (len(row) - count))

        partitioner = Partitioner(self._weights_s, self._cut_costs_s, self._sizes, cores, rooms)
        best = best_on(partitioner, count)
        if best.waits_for_links:
            wary = Partitioner(self._weights_s, self._wary_cut_costs_s, self._sizes, cores, rooms)
            if (other := best_on(wary, count)).pace_s < best.pace_s:
                best, partitioner = other, wary
        while best.waits_for_links and count > least_count:
            count = max(least_count, int(FEWER * count))
            if (other := best_on(partitioner, count)).pace_s > (1 - NOISE) * best.pace_s:
                break
            best = other
        return best, partitioner

    def _near(self, partitioner: Partitioner, best_cuts: list[int]) -> Iterator[LayoutOption]:
        least_s = max(float(partitioner.times(best_cuts).max()), self._enough_s)
        wanted = self._present_cuts()
        halfway = (self.present.pace_s / least_s) ** 0.5
        for factor in (*NEARLY, halfway):
            if cuts := partitioner.nearest(factor * least_s, wanted):
                yield self._option(self._row, cuts)

    def _present_cuts(self) -> list[int]:
        """The sites of nodes that may not be used go to the node before them."""
        starts = dict(
            zip(*(each.tolist() for each in np.unique(self._owners, return_index=True)), strict=True)
        )
        return [0, *(starts.get(place, len(self._sizes)) for place in self._row[1:]), len(self._sizes)]

    def _matching_row(self, cuts: list[int]) -> Row:
        """Give each range to the node that already holds most of it, the largest overlaps first."""
        count = len(self._row)
        slots = np.repeat(np.arange(count), np.diff(cuts))
        pairs, which = np.unique(slots * (count + 1) + self._owners, return_inverse=True)
        overlaps_s = np.bincount(which, self._transfers_s)
        chosen: dict[int, int] = {}
        free = dict.fromkeys(self._row)
        for pair in pairs[np.argsort(-overlaps_s, kind="stable")].tolist():
            slot, place = divmod(pair, count + 1)
            if slot not in chosen and place in free:
                chosen[slot] = place
                del free[place]
        others = iter(free)
        return [chosen[slot] if slot in chosen else next(others) for slot in range(count)]

    def _option(self, row: Row, cuts: list[int], swings: Sequence[int] = ()) -> LayoutOption:
        """Without `swings`, it gets the best."""
        forecast, crossings, ends = self._forecast, self._forecast.crossings, np.unique(cuts)
        cut_bonds = ends[1:-1] - 1
        crossing_gates = forecast.gates[cut_bonds]
        wanted_layer_s = forecast.span_s / (2 * crossing_gates + 1e-9)
        chosen = (
            np.array(swings) if swings else crossings.best_swings(cut_bonds, np.diff(ends), wanted_layer_s)
        )
        slowest_cut_s = np.max(2 * crossing_gates * crossings.layer_s(cut_bonds, chosen), initial=0)
        # The waits at different cuts overlap only as far as gates do. A lone chain of gates has them all.
        waits_s = crossing_gates @ crossings.single_wait_s[cut_bonds] / forecast.gates_abreast
        work_s, cuts_s = np.pad(forecast.work_s, 1).cumsum()[cuts], np.pad(self._cut_costs_s, 1)[cuts]
        times_s = (np.diff(work_s) + (cuts_s[:-1] + cuts_s[1:]) * (np.diff(cuts) > 0)) / self._cores[row]
        slowest = int(times_s.argmax())
        pace_s = float(max(times_s[slowest], slowest_cut_s, forecast.path_s + waits_s, 1e-12))
        waits_for_links = pace_s > 1.01 * max(times_s[slowest], forecast.path_s)

        names = [self._workers[place].name for place in row]
        owners = np.repeat(row, np.diff(cuts))
        cpu_s = self._sent_and_received(owners, self._transfers_s).sum(axis=0).max()
        link_s = self._sent_and_received(owners, self._links_s).max()  # A link works both ways at once.
        hidden_s = min(HIDDEN_LAYERS * forecast.span_s / forecast.layers, HIDDEN_SHARE * forecast.left_s)
        travel_s = float(TRAVEL_PER_CPU * cpu_s + max(0.0, link_s - hidden_s))
        is_overfull = self._fullness(row, cuts) > OVERFULL
        return LayoutOption(
            names, cuts, chosen.tolist(), pace_s, travel_s, waits_for_links, row[slowest], is_overfull
        )

    def _fullness(self, row: Row, cuts: list[int]) -> float:
        """The largest share of its room that any node would need."""
        return float((np.diff(np.append(0, self._sizes.cumsum())[cuts]) / self._rooms[row]).max())

    def _sent_and_received(self, owners: Array, costs_s: Array) -> Array:
        """Two rows: each worker's costs for the sites that it would give up, and for those it would take."""
        moves_s, count = costs_s * (owners != self._owners), len(self._workers) + 1
        return np.array([np.bincount(each, moves_s, count)[:-1] for each in (self._owners, owners)])


def lay_out(names: Sequence[str], cuts: Sequence[int], swings: Sequence[int] = ()) -> Layout:
    ranges = tuple(part for part in map(Range, names, cuts, cuts[1:]) if part.start < part.stop)
    return Layout(ranges, tuple(swings))


def _rooms(workers: Sequence[Worker], chain: ChainState, sizes: Array) -> Array:
    """The bytes of sites that each node may hold. If the state does not fit, all are overfilled alike."""
    memory, threads = np.array([(worker.memory_bytes, worker.threads) for worker in workers], float).T
    largest = int(chain.bonds.max())
    rooms = STATE_SHARE * np.maximum(memory - threads * workspace_bytes(largest, largest), memory / 4) + 1
    return np.asarray(rooms * max(1.0, 1.1 * sizes.sum() / rooms.sum()) + sizes.max())
