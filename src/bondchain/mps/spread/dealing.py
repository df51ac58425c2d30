"""Which node gets which part of a gate. No bit depends on this file.

A component that is more than a node's fair share is cut into slices, if that shortens the gate although each
slice repeats the reduction. The costliest then goes first, to the node that would be done with it soonest.
Half of the time to fetch what a node lacks counts, as the rest passes while it computes.
"""

import heapq
from collections.abc import Callable, Sequence
from dataclasses import replace

from msgspec import Struct

from bondchain.mps.spread.bundles import Catalogue
from bondchain.mps.spread.components import FIRST_SHARED, GatePart, GateTry, PairComponent
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.tensor import Place

LUMP_SHARE = 0.003  # Of a gate's cost. Smaller components are dealt together until they have that much.
MOST_SLICES = 8  # With so many, two thirds of what is left of a component is its reduction.
LEAST_GAIN = 1.04  # Of each further slice, whose cores and bytes others could use.
UNHIDDEN_SHARE = 0.5  # Of the time that fetching takes.
HANDLING_S_PER_BYTE = 1e-9  # What a node's cores spend on each byte that it is sent or sends.
# Fetching that takes this share of a part's time goes in waves, of this share of the bytes and this size.
WAVES_FROM, WAVE_SHARE, LEAST_WAVE_BYTES = 0.05, 0.15, 2**19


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
_Blocks = dict[tuple[int, Place], float]  # Of the left or the right old site, with the share that is read.


def deal_parts(
    attempt: GateTry,
    components: Sequence[PairComponent],
    catalogues: Sequence[Catalogue],
    hands: Sequence[Hand],
    share: float,
    fits: Fits | None,
) -> list[GatePart] | None:
    """Each slice is a part, and so are all other components of one node. Memory counts if `fits` is given."""
    whole = sorted(_lumped(attempt, components), key=lambda part: -part.all_terms)
    typical = sorted(hands, key=lambda hand: hand.speed)[len(hands) // 2]
    sliced = _cut_into_slices(whole, typical, min(len(hands), max(1, int(share * len(hands) + 0.25))))
    return _place(sliced, catalogues, hands, fits) or _place(whole, catalogues, hands, fits)


def _lumped(attempt: GateTry, components: Sequence[PairComponent]) -> list[GatePart]:
    """Most components are tiny, and would take longer to deal than to compute. Neighbours share blocks."""
    least_terms, parts, lump = LUMP_SHARE * sum(own.all_terms for own in components), [], []
    lump_terms = 0.0
    for own in components:
        if own.all_terms >= least_terms:
            parts.append(GatePart(attempt, [own]))
            continue
        lump.append(own)
        if (lump_terms := lump_terms + own.all_terms) >= least_terms:
            parts.append(GatePart(attempt, lump))
            lump, lump_terms = [], 0.0
    return parts + [GatePart(attempt, lump)] * bool(lump)


def _time_s(part: GatePart, hand: Hand) -> float:
    """With the rows that it exchanges, but not the blocks that it fetches."""
    if part.slice_count == 1:
        return part.all_terms * part.attempt.s_per_term / hand.speed
    shared_bytes = part.shared_bytes(PartAction.MERGE) + part.shared_bytes(PartAction.SQUARE)
    exchanging_s = UNHIDDEN_SHARE * hand.fetching_s(shared_bytes * (1 - 1 / part.slice_count))
    return (part.weighing_s + part.writing_s) / hand.speed + exchanging_s


def _cut_into_slices(whole: list[GatePart], hand: Hand, node_count: int) -> list[GatePart]:
    """Cut the slowest component further and further, and keep the best. A first slice stands for all."""

    def time_s(part: GatePart) -> float:
        own = part.components[0]
        rows = own.rows / (part.slice_count if part.first_shared == PartAction.MERGE else 1)
        read_count = own.merge_terms / (own.rows * own.columns) * (rows + own.columns)
        return _time_s(part, hand) + UNHIDDEN_SHARE * hand.fetching_s(read_count * part.attempt.entry_bytes)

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
        count, route = slowest.slice_count + 1, slowest.attempt.route
        can_be_sliced = len(slowest.components) == 1 and slowest.components[0].can_be_sliced(route)
        if count > min(MOST_SLICES, node_count) or not can_be_sliced:
            break
        finer = min(
            (replace(slowest, slice_count=count, first_shared=own) for own in FIRST_SHARED), key=time_s
        )
        del times[slowest]
        times[finer], best_s = time_s(finer), best_s / LEAST_GAIN
        if (found_s := duration_s()) < best_s:
            best, best_s = sorted(times, key=lambda part: -times[part]), found_s
    return best


class _Workload:
    """What one node has been dealt."""

    def __init__(self, hand: Hand, catalogues: Sequence[Catalogue]) -> None:
        self.hand, self._lacking = hand, [own.bytes_lacking_at(hand.node) for own in catalogues]
        self._end_s = hand.load_s / hand.speed
        self.slices: list[GatePart] = []
        self._whole: dict[GatePart, _Blocks] = {}
        self._fetched: _Blocks = {}  # For its whole components, which share their blocks.

    def end_with_s(self, part: GatePart, blocks: _Blocks) -> float:
        lacking_bytes = self._lacking_bytes(blocks, self._fetched if part.slice_count == 1 else {})
        return self._end_s + _time_s(part, self.hand) + UNHIDDEN_SHARE * self.hand.fetching_s(lacking_bytes)

    def parts_with(self, part: GatePart, blocks: _Blocks) -> list[GatePart]:
        if part.slice_count > 1:
            return [*self.slices, part, *self.rest(part.attempt, {})]
        return [*self.slices, *self.rest(part.attempt, {part: blocks})]

    def add(self, part: GatePart, blocks: _Blocks) -> None:
        self._end_s = self.end_with_s(part, blocks)
        if part.slice_count > 1:
            self.slices.append(replace(part, node=self.hand.node))
        else:
            self._whole[part] = blocks
            self._fetched |= blocks

    def rest(self, attempt: GateTry, more: dict[GatePart, _Blocks]) -> list[GatePart]:
        """Its whole components as one part, if it has any."""
        whole = self._whole | more
        components = sorted((own for part in whole for own in part.components), key=lambda own: own.number)
        return [GatePart(attempt, components, self.hand.node, waves=self._waves(attempt, whole))] * bool(
            whole
        )

    def _waves(self, attempt: GateTry, whole: dict[GatePart, _Blocks]) -> list[list[PairComponent]]:
        """What needs the fewest bytes for its work goes first."""
        total_bytes = self._lacking_bytes({key: 1 for blocks in whole.values() for key in blocks}, {})
        computing_s = attempt.s_per_term * sum(own.all_terms for own in whole) / self.hand.speed
        if total_bytes < 2 * LEAST_WAVE_BYTES or self.hand.fetching_s(total_bytes) < WAVES_FROM * computing_s:
            return []
        waves, wave_bytes, fetched = list[list[PairComponent]]([[]]), 0.0, _Blocks()
        for own in sorted(whole, key=lambda own: self._lacking_bytes(whole[own], {}) / own.all_terms):
            lacking_bytes = self._lacking_bytes(whole[own], fetched)
            ends_local_wave = waves[-1] and not wave_bytes and lacking_bytes
            if ends_local_wave or wave_bytes > max(LEAST_WAVE_BYTES, WAVE_SHARE * total_bytes):
                waves, wave_bytes = [*waves, []], 0.0
            waves[-1] += own.components
            wave_bytes += lacking_bytes
            fetched |= whole[own]
        return waves[:-1]

    def _lacking_bytes(self, blocks: _Blocks, fetched: _Blocks) -> float:
        lacking = self._lacking
        return sum(share * lacking[key[0]][key[1]] for key, share in blocks.items() if key not in fetched)


def _place(
    firsts: list[GatePart], catalogues: Sequence[Catalogue], hands: Sequence[Hand], fits: Fits | None
) -> list[GatePart] | None:
    workloads, slices = [_Workload(hand, catalogues) for hand in hands], []
    for first in firsts:
        free = list(workloads)
        for index in range(first.slice_count):
            part = replace(first, slice_index=index) if index else first
            blocks = {
                (side, place): len(rows) / pattern.left_sizes[place[0]]
                for side, pattern in enumerate(part.attempt.patterns)
                for place, rows in part.wanted(side).items()
            }
            ranked = sorted(free, key=lambda own: own.end_with_s(part, blocks))
            able = (own for own in ranked if not fits or fits(own.parts_with(part, blocks), own.hand))
            if not (chosen := next(able, None)):
                return None
            chosen.add(part, blocks)
            free.remove(chosen)
            slices += chosen.slices[-1:] * (part.slice_count > 1)
    return [*slices, *(part for own in workloads for part in own.rest(firsts[0].attempt, {}))]
