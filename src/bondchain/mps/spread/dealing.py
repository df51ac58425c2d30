"""Which node gets which part of a gate. No bit depends on this file.

A component that is more than a node's fair share is cut into slices, if that shortens the gate although each
slice repeats the reduction. The costliest piece then goes first, to the node that would be done with it soonest.
Half of the time to fetch what a node lacks counts, as the rest passes while it computes.
"""

import heapq
from collections.abc import Callable, Sequence
from dataclasses import replace

from msgspec import Struct

from bondchain.mps.spread.bundles import Catalogue
from bondchain.mps.spread.components import FIRST_SHARED, GatePart, GateTry, PairComponent
from bondchain.mps.spread.orders import Action
from bondchain.mps.tensor import Place

MOST_SLICES = 8  # With so many, two thirds of what is left of a component is its reduction.
LEAST_GAIN = 1.04  # Of each further slice, whose cores and bytes others could use.
UNHIDDEN_SHARE = 0.5  # Of the time that fetching takes.
HANDLING_S_PER_BYTE = 1e-9  # What a node's cores spend on each byte that it is sent or sends.


class Hand(Struct, frozen=True):
    """A node of the group, as its owner knows it."""

    node: str
    speed: float  # The cost (mps/cost.py) that all its cores together work off in a second.
    threads: int
    load_s: float  # The cost of what it has been dealt, and has yet to do.
    room_bytes: float
    link_bytes_per_s: float

    def fetching_s(self, size_bytes: float) -> float:
        return size_bytes * (1 / self.link_bytes_per_s + HANDLING_S_PER_BYTE / self.threads)


Fits = Callable[[Sequence[GatePart], Hand], bool]  # Has the node room for all these parts?


def deal_parts(
    attempt: GateTry,
    components: Sequence[PairComponent],
    catalogues: Sequence[Catalogue],
    hands: Sequence[Hand],
    share: float,
    fits: Fits | None,
) -> list[GatePart] | None:
    """Each slice is a part, and so are all other components of one node. Memory counts if `fits` is given."""
    whole = [GatePart(attempt, [own]) for own in components]
    typical = sorted(hands, key=lambda hand: hand.speed)[len(hands) // 2]
    sliced = _cut_into_slices(whole, typical, min(len(hands), max(1, int(share * len(hands) + 0.25))))
    return _place(sliced, catalogues, hands, fits) or _place(whole, catalogues, hands, fits)


def _time_s(part: GatePart, hand: Hand) -> float:
    """With the rows that it exchanges, but not the blocks that it fetches."""
    exchanged = (part.shared_bytes(Action.MERGE) + part.shared_bytes(Action.SQUARE)) * (
        1 - 1 / part.slice_count
    )
    return (part.weighing_s + part.writing_s) / hand.speed + hand.fetching_s(exchanged)


def _cut_into_slices(whole: list[GatePart], hand: Hand, node_count: int) -> list[GatePart]:
    """The first slice of a component stands for all. The slowest is cut further and further, and the best is kept."""

    def time_s(part: GatePart) -> float:
        (own,), left = part.components, part.attempt.patterns[0]
        rows, columns = own.rows / (part.slice_count if part.first_shared == Action.MERGE else 1), own.columns
        middle = sum(left.right_sizes[sector] for sector in {place[2] for place in own.places[0]})
        read_bytes = (
            min(middle, own.merge_terms / own.rows / columns) * (rows + columns) * part.attempt.entry_bytes
        )
        return _time_s(part, hand) + UNHIDDEN_SHARE * hand.fetching_s(read_bytes)

    def duration_s() -> float:
        loads = [0.0] * node_count
        for part in sorted(times, key=lambda part: -times[part]):
            for load_s in [heapq.heappop(loads) for _ in range(part.slice_count)]:
                heapq.heappush(loads, load_s + times[part])
        return max(loads)

    times = {part: time_s(part) for part in whole}
    best, best_s = whole, duration_s()
    for _ in range(2 * node_count):
        slowest = max(times, key=times.__getitem__)
        count = slowest.slice_count + 1
        if count > min(MOST_SLICES, node_count) or not slowest.components[0].can_be_sliced(
            slowest.attempt.route
        ):
            break
        finer = min(
            (replace(slowest, slice_count=count, first_shared=own) for own in FIRST_SHARED), key=time_s
        )
        del times[slowest]
        times[finer], best_s = time_s(finer), best_s / LEAST_GAIN
        if (found_s := duration_s()) < best_s:
            best, best_s = list(times), found_s
    return best


class _Workload:
    """What one node has been dealt."""

    def __init__(self, hand: Hand, catalogues: Sequence[Catalogue]) -> None:
        self.hand, self._catalogues = hand, catalogues
        self._end_s = hand.load_s / hand.speed
        self._fetched: set[tuple[int, Place]] = set()  # For its whole components, which share their blocks.
        self.slices: list[GatePart] = []
        self.rest: list[GatePart] = []  # One part, or none.

    def end_with_s(self, part: GatePart, blocks: dict[tuple[int, Place], float]) -> float:
        """`blocks` has the share that the part reads of each."""
        lacking_bytes = sum(
            share * size_bytes
            for (side, place), share in blocks.items()
            if part.slice_count > 1 or (side, place) not in self._fetched
            for holder, size_bytes in self._catalogues[side].bytes_by_holder[place].items()
            if holder != self.hand.node
        )
        return self._end_s + _time_s(part, self.hand) + UNHIDDEN_SHARE * self.hand.fetching_s(lacking_bytes)

    def with_part(self, part: GatePart) -> tuple[list[GatePart], list[GatePart]]:
        if part.slice_count > 1:
            return [*self.slices, part], self.rest
        components = [*part.components, *(own for earlier in self.rest for own in earlier.components)]
        return self.slices, [replace(part, components=sorted(components, key=lambda own: own.number))]

    def add(self, part: GatePart, blocks: dict[tuple[int, Place], float]) -> None:
        self._end_s = self.end_with_s(part, blocks)
        self.slices, self.rest = self.with_part(replace(part, node=self.hand.node))
        self._fetched.update(blocks if part.slice_count == 1 else ())


def _place(
    firsts: list[GatePart], catalogues: Sequence[Catalogue], hands: Sequence[Hand], fits: Fits | None
) -> list[GatePart] | None:
    workloads, slices = [_Workload(hand, catalogues) for hand in hands], []
    for first in sorted(firsts, key=lambda part: -part.weighing_s - part.writing_s):
        free = list(workloads)
        for index in range(first.slice_count):
            part = replace(first, slice_index=index)
            blocks = {
                (side, place): len(rows) / part.attempt.patterns[side].left_sizes[place[0]]
                for side in (0, 1)
                for place, rows in part.wanted(side).items()
            }
            ranked = sorted(free, key=lambda own: own.end_with_s(part, blocks))
            able = (own for own in ranked if not fits or fits(sum(own.with_part(part), []), own.hand))
            if not (chosen := next(able, None)):
                return None
            chosen.add(part, blocks)
            free.remove(chosen)
            slices += chosen.slices[-1:] * (part.slice_count > 1)
    return [*slices, *(part for own in workloads for part in own.rest)]
