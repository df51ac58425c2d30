"""Chains-on-chains partitioning: cut a chain into ranges for a row of unequal nodes.

To see whether all nodes can be done within some time, let each in turn take as many sites as it can. If they
reach the end of the chain, they can. The least such time is found by bisection (Pınar and Aykanat 2004).
A cut costs both its sides, so it may be better to stop a range short, at a thin bond.

A *position* lies between two sites, from 0 before the first to site_count after the last. *Cuts* are
node_count + 1 positions, with those two at the ends. A node between two equal cuts is not used.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np

from bondchain.mps.tensor import Array

TOLERANCE = 0.005  # Of the bisection. Costs are not known nearly so well.


def range_sums(values: Array, cuts: Sequence[int]) -> Array:
    """For each node, the sum of its sites' values."""
    return np.diff(np.append(0, values.cumsum())[list(cuts)])


class Partitioner:
    def __init__(self, work: Array, cut_costs: Array, sizes: Array, speeds: Array, rooms: Array) -> None:
        """`work` and `sizes` are by site, `cut_costs` by bond, and `speeds` and `rooms` by node.

        A node does `speed` work in unit time, and has `room` for so much size.
        """
        self._sizes, self._speeds, self._rooms = sizes, speeds, rooms
        self._nodes: list[tuple[float, float]] = list(zip(speeds.tolist(), rooms.tolist(), strict=True))
        # All the rest is by position, in plain lists, since the search looks at one element at a time.
        work_before, cut_costs = np.append(0, work.cumsum()), np.pad(cut_costs, 1)
        self._work_before: list[float] = work_before.tolist()
        self._size_before: list[float] = np.append(0, sizes.cumsum()).tolist()
        # With its two cuts, the range from a to b costs at_stop[b] - at_start[a].
        at_stop, at_start = work_before + cut_costs, work_before - cut_costs
        self._at_stop: list[float] = at_stop.tolist()
        self._at_start: list[float] = at_start.tolist()
        # The least at_stop from here on. Unlike at_stop it never falls, so it can be bisected.
        self._least_at_stop: list[float] = np.minimum.accumulate(at_stop[::-1])[::-1].tolist()
        # The position up to here that leaves the least for the next node to do.
        is_best = at_start == np.maximum.accumulate(at_start)
        self._best_cut: list[int] = np.maximum.accumulate(np.arange(len(is_best)) * is_best).tolist()

    def times(self, cuts: Sequence[int]) -> Array:
        """How long each node would take."""
        costs = [self._cost(start, stop) if stop > start else 0 for start, stop in pairwise(cuts)]
        return np.asarray(costs / self._speeds)

    def best(self, enough: float = 0.0) -> list[int]:
        """The cuts whose slowest node is fastest. The rooms must be large enough for the chain.

        If all can be done in time `enough`, that will do, and nodes that are not needed for it stay empty.
        """
        low = max(enough, self._work_before[-1] / self._speeds.sum(), 1e-12)
        if self.can_finish(low):
            return self._greedy_cuts(low)
        assert self.can_finish(np.inf), "the chain does not fit"
        high = low * 1.25
        while not self.can_finish(high):
            low, high = high, high * 2
        while high > low * (1 + TOLERANCE):
            middle = (low * high) ** 0.5
            low, high = (low, middle) if self.can_finish(middle) else (middle, high)
        return self._with_slack_shared(high)

    def nearest(self, limit: float, wanted: Sequence[int]) -> list[int]:
        """Cuts that keep every node within a time limit, and leave the wanted ones only where they must."""
        return self._cuts_within(limit, lambda node, _: wanted[node])

    def can_finish(self, limit: float) -> bool:
        return self._greedy_cuts(limit)[-1] == len(self._sizes)

    def _cost(self, start: int, stop: int) -> float:
        return self._at_stop[stop] - self._at_start[start]

    def _greedy_cuts(self, limit: float) -> list[int]:
        """Each node in turn takes as much as it can do in this time. The last may stop short of the end."""
        cuts = [0]
        for speed, room in self._nodes:
            start = cuts[-1]
            most_at_stop, most_size = self._at_start[start] + limit * speed, self._size_before[start] + room
            stop = bisect_right(self._least_at_stop, most_at_stop, start) - 1
            if self._size_before[stop] <= most_size:
                stop = max(start, self._best_cut[stop])
            else:  # Memory runs out first. Step back from there to a cut that the node can afford.
                stop = bisect_right(self._size_before, most_size, start) - 1
                while stop > start and self._at_stop[stop] > most_at_stop:
                    stop -= 1
            cuts.append(stop)
        return cuts

    def _with_slack_shared(self, limit: float) -> list[int]:
        """The greedy cuts leave all the slack to the last nodes. Share it out, keeping within the limit."""
        work, speeds_so_far = self._work_before, np.cumsum(self._speeds).tolist()

        def fair_start(node: int, stop: int) -> int:
            """Where the node would get its speed's share of the work before `stop`."""
            fair = work[stop] * (1 - self._speeds.item(node) / speeds_so_far[node])
            start = bisect_left(work, fair, 1, stop + 1) if stop else 0
            is_previous_nearer = start > 0 and fair - work[start - 1] < work[start] - fair
            return start - 1 if is_previous_nearer else start

        return self._cuts_within(limit, fair_start)

    def _cuts_within(self, limit: float, wanted_start: Callable[[int, int], int]) -> list[int]:
        """Going backwards, each node starts where it would like to, given its number and where it stops.

        It starts later if that is too much for it, and earlier if the greedy cuts show that the nodes before
        it could not manage the rest. It must be possible to finish within the limit.
        """
        greedy = self._greedy_cuts(limit)
        cuts = greedy.copy()
        for node in range(len(self._nodes) - 1, 0, -1):
            stop, (speed, room) = cuts[node + 1], self._nodes[node]
            earliest = bisect_left(self._size_before, self._size_before[stop] - room)
            latest = min(stop, greedy[node])
            start = max(wanted_start(node, stop), earliest)
            while start < latest and self._cost(start, stop) > limit * speed:
                start += 1
            cuts[node] = min(start, latest)
        # The new cuts may lie on dearer bonds than the greedy ones.
        is_in_time = self.times(cuts).max() <= limit * (1 + TOLERANCE)
        has_room = (range_sums(self._sizes, cuts) / self._rooms).max() <= 1
        return cuts if is_in_time and has_room else greedy
