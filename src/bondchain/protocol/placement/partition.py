"""Chains-on-chains partitioning: cut a chain into ranges for a row of unequal nodes.

It finds the least time in which every node can do its range, by bisection over a greedy probe (Pınar
and Aykanat 2004). A cut costs both its sides, so it may be better to stop a range short, at a thin bond.
Cuts are given as node_count + 1 positions from 0 to site_count; a node between equal cuts is not used.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from copy import copy

import numpy as np

from bondchain.mps.site import Array

TOLERANCE = 0.005  # Of the bisection. Costs are not known nearly so well.


class Partitioner:
    def __init__(self, work: Array, cut_costs: Array, sizes: Array, speeds: Array, rooms: Array) -> None:
        """Work and size are given for each site, and the cost of a cut for each gap between sites.

        A node does `speed` work in unit time, and has `room` for sizes.
        """
        self._work = np.concatenate([[0], np.cumsum(work)])
        self._sizes = np.concatenate([[0], np.cumsum(sizes)])
        self._speeds, self._rooms = speeds, rooms
        # The range from a to b costs stop[b] - start[a].
        self._stop, self._start = self._work + np.pad(cut_costs, 1), self._work - np.pad(cut_costs, 1)
        is_best = self._start == np.maximum.accumulate(self._start)
        # Plain lists, as the probe looks at one element at a time.
        self._starts = self._start.tolist()
        self._stops, self._size_list = self._stop.tolist(), self._sizes.tolist()
        self._least_stops = np.minimum.accumulate(self._stop[::-1])[::-1].tolist()
        self._best_cuts: list[int] = np.maximum.accumulate(np.arange(len(is_best)) * is_best).tolist()
        self._nodes = list(zip(speeds.tolist(), rooms.tolist(), strict=True))

    def first(self, count: int) -> "Partitioner":
        """The same chain, for only so many of the nodes."""
        fewer = copy(self)
        fewer._speeds, fewer._rooms, fewer._nodes = (
            self._speeds[:count],
            self._rooms[:count],
            self._nodes[:count],
        )
        return fewer

    def times(self, cuts: Sequence[int]) -> Array:
        """How long each node would take."""
        at = np.array(cuts)
        return np.asarray((self._stop[at[1:]] - self._start[at[:-1]]) * (at[1:] > at[:-1]) / self._speeds)

    def fullness(self, cuts: Sequence[int]) -> float:
        """The largest share of its room that any node would need."""
        return float((np.diff(self._sizes[list(cuts)]) / self._rooms).max())

    def best(self, enough: float = 0.0) -> list[int] | None:
        """The cuts whose slowest node is fastest, or None if there is no room.

        If all can be done in time `enough`, that will do, and nodes that are not needed for it stay empty.
        """
        low = max(enough, self._work[-1] / self._speeds.sum(), 1e-12)
        if cuts := self._probe(low):
            return cuts
        if not self._probe(np.inf):
            return None
        high = low * 1.25
        while not self._probe(high):
            low, high = high, high * 2
        while high > low * (1 + TOLERANCE):
            middle = (low * high) ** 0.5
            low, high = (low, middle) if self._probe(middle) else (middle, high)
        return self._spread(high)

    def _probe(self, limit: float) -> list[int] | None:
        """Each node in turn takes as much as it can."""
        at, cuts = 0, [0]
        for speed, room in self._nodes:
            at = self._furthest(at, limit * speed, room)
            cuts.append(at)
        return cuts if at == len(self._starts) - 1 else None

    def _furthest(self, start: int, budget: float, room: float) -> int:
        stop = bisect_right(self._least_stops, self._starts[start] + budget, start) - 1
        if self._size_list[stop] <= self._size_list[start] + room:
            return max(start, self._best_cuts[stop])
        stop = bisect_right(self._size_list, self._size_list[start] + room, start) - 1
        while stop > start and self._stops[stop] > self._starts[start] + budget:
            stop -= 1
        return stop

    def _spread(self, limit: float) -> list[int] | None:
        """The probe leaves all the slack to the last nodes. Share it out, keeping within the limit."""
        work, totals = self._work.tolist(), np.cumsum(self._speeds).tolist()

        def fair_start(node: int, stop: int) -> int:
            fair = work[stop] * (1 - self._nodes[node][0] / totals[node])
            start = bisect_left(work, fair, 1, stop + 1) if stop else 0
            return start - (start > 0 and fair - work[start - 1] < work[start] - fair)

        return self._within(limit, fair_start)

    def nearest(self, limit: float, wanted: Sequence[int]) -> list[int] | None:
        """Cuts that keep every node within the limit, and leave the wanted ones only where they must."""
        return self._within(limit, lambda node, _: wanted[node])

    def _within(self, limit: float, wanted_start: Callable[[int, int], int]) -> list[int] | None:
        """Going backwards, each node starts where it would like to, given where it stops.

        It starts later if that is too much for it, and earlier if the probe shows that the nodes before it
        could not manage the rest.
        """
        furthest = self._probe(limit)
        if furthest is None:
            return None
        cuts = furthest.copy()
        for node in range(len(self._nodes) - 1, 0, -1):
            stop, (speed, room) = cuts[node + 1], self._nodes[node]
            latest = min(stop, furthest[node])
            start = max(wanted_start(node, stop), bisect_left(self._size_list, self._size_list[stop] - room))
            while start < latest and self._stops[stop] - self._starts[start] > limit * speed:
                start += 1
            cuts[node] = min(start, latest)
        fits = self.times(cuts).max() <= limit * (1 + TOLERANCE) and self.fullness(cuts) <= 1
        return cuts if fits else furthest
