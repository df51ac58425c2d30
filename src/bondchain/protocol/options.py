"""The layouts that the balancer may choose from, each with its pace and the price of getting there.

The best cuts for a row of nodes depend on sums over the whole chain, so a small change anywhere shifts them
all, and a new hot spot pushes every node along. Two kinds of cheaper layout avoid that:

    now         |  a  |  b  |  c  |  d  |  e  |      A hot spot appears at e.
    same row    |    a    |    b    |  c  |d|e|      Most sites move.
    new row     |    a    |    c    |  d  |b|e|      Each node gets the range that is most like its own.

and, in either row, the cuts that are nearest to the present ones and come close to the best pace.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np
from msgspec import Struct

from bondchain.mps.cost import workspace_bytes
from bondchain.mps.site import Array
from bondchain.protocol.forecast import Chain, Forecast, transfer_cpu_s
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.partition import Partitioner
from bondchain.protocol.speeds import Worker

STATE_SHARE = 0.4  # Of a node's memory. A checkpoint may hold an older copy of each site.
OVERFULL = 1.25  # A node that holds this many times its room is relieved at once.
LEAST_WORK_S = 0.25  # A core that would get less than this is not worth starting.
BUSY_ENOUGH = 0.75  # When the critical path sets the pace, a node that is no busier does not hold it up.
SPARSEST = 0.3  # Nodes are left out rather than be less busy than this.
TRAVEL_PER_CPU = 2  # A site that moves holds up its gates for so many times the CPU time of sending it.
LINK_S_PER_BYTE = 5e-9  # Between machines. We count on 1.6 Gbit/s, and a faster link loses little by that.
# Other gates go on while sites are on a link. That hides a wait of up to this share of the time left.
HIDDEN_SHARE = 0.1
NEARLY = (1.005, 1.03, 1.1)  # Times the least possible load of the busiest node.

Row = list[int]  # Workers, by their place in the list of all, in the order in which they hold the chain.


class Option(Struct, frozen=True):
    names: list[str]
    cuts: list[int]
    pace_s: float  # How long the forecast's work would take.
    travel_s: float  # The time that the busiest node would spend sending and receiving sites.
    slowest: int  # The place of the worker that would take longest.
    is_short_of_memory: bool

    @property
    def layout(self) -> Layout:
        return lay_out(self.names, self.cuts)


class Options:
    def __init__(
        self, chain: Chain, forecast: Forecast, workers: list[Worker], cores: Array, current: Layout | None
    ) -> None:
        """`cores` says how many typical cores each worker is worth. The current layout may name others."""
        self._chain, self._forecast, self._workers, self._cores = chain, forecast, workers, cores
        self._sizes = chain.sizes_bytes
        self._transfers_s = transfer_cpu_s(self._sizes)
        self._rooms = _rooms(workers, chain, self._sizes)
        self._cut_costs_s = 2 * forecast.gates * self._transfers_s[1:]
        self._enough_s = max(SPARSEST * forecast.span_s, self._costliest_pair_s())
        is_on_one_host = len({worker.host for worker in workers}) == 1
        self._links_s = self._sizes * (0.0 if is_on_one_host else LINK_S_PER_BYTE)
        # A site with no gates must still be received, saved and read. Spare nodes may as well share that.
        spare_s = SPARSEST * forecast.span_s * cores.sum() - forecast.work_s.sum()
        upkeep_s = self._transfers_s * np.clip(spare_s / self._transfers_s.sum(), 1e-3, 1)
        self._work_s = np.append(forecast.work_s, 0) + upkeep_s

        # Each site's present owner. One more than the last worker stands for all that may not be used.
        places = {worker.name: place for place, worker in enumerate(workers)}
        ranges = current.ranges if current else [Range("", 0, len(self._sizes))]
        holders = [places.get(part.node, len(workers)) for part in ranges]
        self._owners = np.repeat(holders, [part.stop - part.start for part in ranges])
        self._row = [place for place in holders if place < len(workers)]
        self._row += sorted(set(places.values()) - set(holders))
        self._partitioner = self._partitioner_for(self._row)

    @cached_property
    def best(self) -> Option:
        """The fastest layout that keeps the nodes in their order, whatever it costs to get there."""
        if self._forecast.work_s.sum() < self._forecast.span_s * self._cores[self._row[0]]:
            alone = [0] + [len(self._sizes)] * len(self._row)  # One node is as fast as the round trips.
            if self._partitioner.fullness(alone) <= 1:
                return self._option(self._row, self._partitioner, alone)
        return self._option(self._row, self._partitioner, self._best_cuts(self._partitioner))

    @cached_property
    def present(self) -> Option:
        return self._option(self._row, self._partitioner, self._present_cuts(self._row))

    def all(self) -> list[Option]:
        found = [self.best]
        if len(set(self.best.cuts)) == 2:
            return found
        found += self._near(self._row, self._partitioner, self.best.cuts)
        if (row := self._matching_row(self.best.cuts)) != self._row:
            partitioner = self._partitioner_for(row)
            cuts = self._best_cuts(partitioner)
            found += [self._option(row, partitioner, cuts), *self._near(row, partitioner, cuts)]
        return found

    @property
    def would_hold_up_reading(self) -> bool:
        """The best cuts suit the last few gates, but would make the reading take longer than they do."""
        reading_s = np.diff(np.append(0, self._chain.reading_costs_s.cumsum())[self.best.cuts])
        return bool((reading_s / self._cores[self._row]).max() > max(LEAST_WORK_S, self._forecast.left_s))

    def for_reading(self) -> Option:
        row, free_cuts = self._row, 0 * self._cut_costs_s
        partitioner = Partitioner(
            self._chain.reading_costs_s, free_cuts, self._sizes, self._cores[row], self._rooms[row]
        )
        cuts = partitioner.best(LEAST_WORK_S)
        assert cuts, "the rooms are stretched to fit"
        return self._option(row, self._partitioner, cuts)

    def _costliest_pair_s(self) -> float:
        """What two neighbouring bonds would take on one of the slower nodes. Cutting finer cannot help.

        The two share a site, so their gates never run at once. A cut between them only adds crossings.
        """
        work_s, cuts_s = np.pad(self._forecast.work_s, (0, 1)), np.pad(self._cut_costs_s, (1, 1))
        pairs_s = work_s[:-1] + work_s[1:] + cuts_s[:-2] + cuts_s[2:]
        return float(pairs_s.max() / np.quantile(self._cores, 0.25))

    def _partitioner_for(self, row: Row) -> Partitioner:
        return Partitioner(self._work_s, self._cut_costs_s, self._sizes, self._cores[row], self._rooms[row])

    def _best_cuts(self, partitioner: Partitioner) -> list[int]:
        cuts = partitioner.best(self._enough_s)
        assert cuts, "the rooms are stretched to fit"
        return cuts

    def _near(self, row: Row, partitioner: Partitioner, best_cuts: list[int]) -> Iterator[Option]:
        least_s = float(partitioner.times(best_cuts).max())
        wanted = self._present_cuts(row) if row is self._row else self._likest_cuts(row, best_cuts)
        for factor in NEARLY:
            if cuts := partitioner.nearest(factor * least_s, wanted):
                yield self._option(row, partitioner, cuts)

    def _present_cuts(self, row: Row) -> list[int]:
        """The sites of nodes that may not be used go to the node before them."""
        starts = dict(
            zip(*(each.tolist() for each in np.unique(self._owners, return_index=True)), strict=True)
        )
        return [0, *(starts.get(place, len(self._sizes)) for place in row[1:]), len(self._sizes)]

    def _likest_cuts(self, row: Row, cuts: list[int]) -> list[int]:
        """Where two neighbours in a new row are neighbours now, their present cut; else the given one."""
        changes = np.flatnonzero(np.diff(self._owners)) + 1
        pairs = zip(self._owners[changes - 1].tolist(), self._owners[changes].tolist(), strict=True)
        between = dict(zip(pairs, changes.tolist(), strict=True))
        return [0, *(between.get((row[k - 1], row[k]), cuts[k]) for k in range(1, len(row))), cuts[-1]]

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

    def _option(self, row: Row, partitioner: Partitioner, cuts: list[int]) -> Option:
        names, times_s = [self._workers[place].name for place in row], partitioner.times(cuts)
        slowest = int(times_s.argmax())
        if len(set(cuts)) == 2:
            pace_s = float(self._forecast.work_s.sum() / self._cores[row[slowest]]) + 1e-12
        else:  # Any cut at all holds the run to the pace of the round trips.
            pace_s = max(float(times_s[slowest]), BUSY_ENOUGH * self._forecast.span_s)
        owners = np.repeat(row, np.diff(cuts))
        travel_s = TRAVEL_PER_CPU * self._busiest_mover_s(owners, self._transfers_s)
        link_s = self._busiest_mover_s(owners, self._links_s)
        if link_s > HIDDEN_SHARE * self._forecast.left_s:
            travel_s += link_s
        return Option(names, cuts, pace_s, travel_s, row[slowest], partitioner.fullness(cuts) > OVERFULL)

    def _busiest_mover_s(self, owners: Array, costs_s: Array) -> float:
        """The most that any worker would spend on the sites that it gives up and takes over."""
        moves_s, count = costs_s * (owners != self._owners), len(self._workers) + 1
        by_worker_s = np.bincount(self._owners, moves_s, count) + np.bincount(owners, moves_s, count)
        return float(by_worker_s[:-1].max())


def lay_out(names: Sequence[str], cuts: Sequence[int]) -> Layout:
    return Layout(tuple(part for part in map(Range, names, cuts, cuts[1:]) if part.start < part.stop))


def _rooms(workers: Sequence[Worker], chain: Chain, sizes: Array) -> Array:
    """The bytes of sites that each node may hold. If the state does not fit, all are overfilled alike."""
    memory, threads = np.array([(worker.memory_bytes, worker.threads) for worker in workers], float).T
    largest = int(chain.bonds.max())
    rooms = STATE_SHARE * np.maximum(memory - threads * workspace_bytes(largest, largest), memory / 4) + 1
    return np.asarray(rooms * max(1.0, 1.1 * sizes.sum() / rooms.sum()) + sizes.max())
