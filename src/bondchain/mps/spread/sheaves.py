"""At the owner: which part finds which of a large component's vectors, and when. No bit depends on this file.

A part that is weighed need not wait for the choice. It is allotted *early* sheaves, of heavy states that are
likely to be kept (kernel/sheaves.c). And each of a component's slices can find any of its vectors. So they
take one sheaf at a time, the last ones narrower, and a slice on a slow machine gets few or none.
"""

from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise

import numpy as np

from bondchain.mps.spread.components import GatePart, PairComponent
from bondchain.mps.spread.header import STRIP_COLUMNS, Sheaf
from bondchain.mps.spread.orders import Allotment, PartAction, PartName, SheafOrder, Tally
from bondchain.mps.tensor import Array

CLEAR_GAP = 2.0**-19  # Twice the CLUSTER of kernel/eigen/vectors.c, since weights are its values rounded.
EARLY_SHARE = 0.9  # Of the states that a component is likely to keep.
EARLY_WEIGHT = 0.5  # Of the lightest that the bond had. A state that weighs less is not found early.
LEAST_EARLY_SHARE = 0.05  # Of its part's cost. Smaller components are quicker found side by side.
LEAST_REST = 0.5  # Of a round's states. Fewer that are left over join it.
BUSY_SHARE = 0.05  # Of a sliced component's cost. A smaller part on a slice's node runs beside its sheaves.
# Each sheaf reads all reflectors, so narrower ones cost more. Its strips should go evenly to the threads.
LEAST_WIDTH, WIDTH_PER_THREAD = 256, 2 * STRIP_COLUMNS


def settled_count(weights: Array, most: int) -> int:
    """The most vectors, up to so many, that are the same however many more are kept."""
    ends = np.arange(STRIP_COLUMNS, min(most + 1, len(weights)), STRIP_COLUMNS)
    is_clear = (weights[ends] > 0) & (weights[ends] < (1 - CLEAR_GAP) * weights[ends - 1])
    return int(ends[is_clear].max(initial=0))


def early_count(component: PairComponent, weights: Array, lightest: float) -> int:
    heavy_count = int(np.count_nonzero(weights >= EARLY_WEIGHT * lightest))
    return settled_count(weights, min(heavy_count, int(EARLY_SHARE * component.likely_kept)))


def early_sheaves(
    part: GatePart, weights: Mapping[PairComponent, Array], lightest: float, spare_bytes: int
) -> Iterator[SheafOrder]:
    """For a part that is no slice: one for each of its large components, within the memory of its order."""
    for own in sorted(_large_components(part), key=lambda own: -own.all_terms):
        vector_bytes = own.columns * part.attempt.entry_bytes
        most = min(early_count(own, weights[own], lightest), spare_bytes // vector_bytes)
        if count := settled_count(weights[own], most):
            spare_bytes -= count * vector_bytes
            yield _order(0, part, part.components.index(own), Sheaf(0, count))


def early_cost_s(part: GatePart, threads: int) -> float:
    """Of the vectors that it is likely to find early, if it has the time."""
    if part.slice_count > 1 and not _can_even_out(part, threads):
        return 0.0
    terms = sum(own.terms[PartAction.FIND] for own in _large_components(part))
    return EARLY_SHARE * part.attempt.s_per_term * terms / part.slice_count


def _large_components(part: GatePart) -> list[PairComponent]:
    least_terms, route = LEAST_EARLY_SHARE * part.all_terms, part.attempt.route
    return [own for own in part.components if own.all_terms >= least_terms and own.can_be_sliced(route)]


def _least_width(threads: int) -> int:
    return max(LEAST_WIDTH, WIDTH_PER_THREAD * threads)


def _can_even_out(part: GatePart, threads: int) -> bool:
    """Whether slices get several sheaves each. With one each, early ones would only unbalance them."""
    return part.components[0].likely_kept >= 2 * part.slice_count * _least_width(threads)


def _order(number: int, part: GatePart, index: int, sheaf: Sheaf) -> SheafOrder:
    own = part.components[index]
    s_per_term = part.attempt.s_per_term * sheaf.width / own.likely_kept
    costs_s = (s_per_term * own.terms[action] for action in (PartAction.FIND, PartAction.WRITE))
    return SheafOrder(number, index, sheaf, *costs_s)


class SharedSheaves:
    """The sheaves of one component that is cut into slices."""

    def __init__(self, slices: dict[PartName, GatePart], threads: int) -> None:
        self._slices, self._part = slices, next(iter(slices.values()))
        self._least_width, self._has_early = _least_width(threads), _can_even_out(self._part, threads)
        self._free = deque[PartName]()
        self._given: dict[PartName, list[SheafOrder]] = {name: [] for name in slices}
        self._order_count = 0
        self._early = deque[Sheaf]()
        self._late: deque[Sheaf] | None = None  # From the choice on.
        self._first_weighed: GatePart | None = None
        self._is_closed = False
        self._kept = 0

    def see_weighed(self, name: PartName, weights: Array, lightest: float) -> None:
        if not self._first_weighed:
            self._first_weighed = self._slices[name]
            self._early += self._cut_early(weights, early_count(self._part.components[0], weights, lightest))
        self.see_free(name)

    def see_free(self, name: PartName) -> None:
        self._free.append(name)

    def choose(self, kept: int, tally: Tally) -> tuple[tuple[int, ...], int]:
        """Gives the slices that are to check the sheaves, and the count of those."""
        assert self._first_weighed is not None
        self._kept = kept
        early = [own.sheaf for name in self._slices for own in self.written_by(name)]
        self._late = deque(self._cut_late(max((own.stop for own in early), default=0), kept))
        checkers = (
            range(len(self._slices)) if tally == Tally.LOST_WEIGHTS else [self._first_weighed.slice_index]
        )
        return tuple(checkers) if kept else (), len(early) + len(self._late)

    def allot(self, busy: Iterable[GatePart]) -> list[Allotment]:
        """A sheaf for each slice that is free. With the last, all are told that no more will come.

        `busy` are the other parts that have work to do, which only their own nodes can. That goes first.
        """
        waiting, new = self._early if self._late is None else self._late, {}
        least_terms = BUSY_SHARE * self._part.all_terms
        busy_nodes = {part.node for part in busy if part.all_terms >= least_terms}
        free = [name for name in self._free if self._slices[name].node not in busy_nodes]
        for name in free[: len(waiting)]:
            self._free.remove(name)
            new[name] = (_order(self._order_count, self._part, 0, waiting.popleft()),)
            self._given[name] += new[name]
            self._order_count += 1
        if self._late is None or self._late or self._is_closed:
            return [Allotment(name, self._slices[name].node, own) for name, own in new.items()]
        self._is_closed = True
        return [
            Allotment(name, part.node, new.get(name, ()), len(self._given[name]))
            for name, part in self._slices.items()
        ]

    def written_by(self, name: PartName) -> list[SheafOrder]:
        return [own for own in self._given[name] if own.sheaf.stop <= self._kept]

    def _cut_early(self, weights: Array, count: int) -> Iterator[Sheaf]:
        width, start = self._least_width, 0
        while (
            self._has_early
            and (stop := settled_count(weights, min(count, start + width))) > start + width // 2
        ):
            yield Sheaf(start, stop)
            start = stop

    def _cut_late(self, start: int, stop: int) -> list[Sheaf]:
        """Each round has a sheaf for each slice. The light states are the costliest, and so go first."""
        count, edges = len(self._slices), [start]
        while (
            stop - (edge := edges[-1] + max(count * self._least_width, edges[-1] - start))
            >= (edge - edges[-1]) * LEAST_REST
        ):
            edges.append(edge)
        rounds = reversed(list(pairwise([*edges, stop])))
        return [own for ends in rounds for index in range(count) if (own := Sheaf(*ends, index, count)).width]
