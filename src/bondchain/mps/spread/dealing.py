"""Which node gets which part of a gate. No bit depends on this file.

A component that is more than a node's fair share is cut into slices, if that shortens the gate although each
slice repeats the reduction. The costliest then goes first, to the node that lacks the fewest of its bytes,
for as long as that node stays below the *level* to which the gate would fill them all. So neighbouring
components, which read the same blocks, stay together, and the small ones even out the loads.
"""

import heapq
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import accumulate

from msgspec import Struct

from bondchain.mps.spread.bundles import Catalogue
from bondchain.mps.spread.components import FIRST_SHARED, GatePart, GateTry, PairComponent
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.tensor import Place

LUMP_SHARE = 0.003  # Of a gate's cost. Smaller components are dealt together until they have that much.
MOST_SLICES = 8  # With so many, two thirds of what is left of a component is its reduction.
LEAST_GAIN = 1.04  # Of each further slice, whose cores and bytes others could use.
UNHIDDEN_SHARE = 0.5  # Of the time that a slice's blocks and rows take.
HANDLING_S_PER_BYTE = 1e-9  # What a node's cores spend on each byte that it is sent or sends.
LOAD_WEIGHT = 0.3  # What a second of load counts for below the level, beside a second of fetching.
WEIGHING_SHARE = 0.6  # Of a component's work.
WAVES_FROM = 0.05  # Fetching goes in waves if it takes this share of the weighing's time.
WAVE_SHARE, LEAST_WAVE_BYTES = 0.1, 2**19  # The least that a wave fetches, of all and in bytes.
LINK_MARGIN = 1.5  # A busy link reads slower than it is, and neighbours share blocks.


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

    def price_s(self, part: GatePart, blocks: _Blocks, level_s: float) -> float:
        lacking_bytes = self._lacking_bytes(blocks, self._fetched if part.slice_count == 1 else {})
        end_s = self._end_s + _time_s(part, self.hand)
        return max(end_s, level_s) + LOAD_WEIGHT * end_s + self.hand.fetching_s(lacking_bytes)

    def parts_with(self, part: GatePart, blocks: _Blocks) -> list[GatePart]:
        if part.slice_count > 1:
            return [*self.slices, part, *self.rest(part.attempt, {})]
        return [*self.slices, *self.rest(part.attempt, {part: blocks})]

    def add(self, part: GatePart, blocks: _Blocks) -> None:
        self._end_s += _time_s(part, self.hand)
        if part.slice_count > 1:
            self.slices.append(replace(part, node=self.hand.node))
        else:
            self._whole[part] = blocks
            self._fetched |= blocks

    def rest(self, attempt: GateTry, more: dict[GatePart, _Blocks]) -> list[GatePart]:
        """Its whole components as one part, if it has any."""
        whole = self._whole | more
        components = sorted((own for part in whole for own in part.components), key=lambda own: own.number)
        return [GatePart(attempt, components, self.hand.node, waves=self._waves(whole))] if whole else []

    def _waves(self, whole: dict[GatePart, _Blocks]) -> list[list[PairComponent]]:
        """Johnson's rule: first what takes longer to weigh than to fetch, the quickest to fetch ahead.

        A wave ends where its next component would not have come by the time that the node is free.
        """
        hand = self.hand
        weighing_s = {part: WEIGHING_SHARE * _time_s(part, hand) for part in whole}
        alone_s = {part: hand.fetching_s(self._lacking_bytes(blocks, {})) for part, blocks in whole.items()}
        if sum(alone_s.values()) < WAVES_FROM * sum(weighing_s.values()):
            return []
        least_s = max(hand.fetching_s(LEAST_WAVE_BYTES), WAVE_SHARE * sum(alone_s.values()))
        ratios = {part: alone_s[part] / weighing_s[part] for part in whole}
        ranks = {part: (max(LINK_MARGIN, ratios[part]), alone_s[part]) for part in whole}
        waves, fetched = list[list[PairComponent]]([[]]), _Blocks()
        come_s = wave_began_s = free_s = wave_s = 0.0
        for part in sorted(whole, key=ranks.__getitem__):
            fetching_s = hand.fetching_s(self._lacking_bytes(whole[part], fetched))
            if waves[-1] and come_s + fetching_s > max(free_s, wave_began_s + least_s):
                waves, wave_began_s, free_s, wave_s = [*waves, []], come_s, max(free_s, come_s) + wave_s, 0.0
            waves[-1] += part.components
            come_s, wave_s = come_s + fetching_s, wave_s + weighing_s[part]
            fetched |= whole[part]
        return waves[:-1]

    def _lacking_bytes(self, blocks: _Blocks, fetched: _Blocks) -> float:
        lacking = self._lacking
        return sum(share * lacking[key[0]][key[1]] for key, share in blocks.items() if key not in fetched)


def _level_s(firsts: Sequence[GatePart], hands: Sequence[Hand]) -> float:
    """When the gate would be done if its work could be poured over the loads, or when its largest part is."""
    work_s = sum(part.slice_count * _time_s(part, hands[0]) for part in firsts) * hands[0].speed
    ordered = sorted(hands, key=lambda hand: hand.load_s / hand.speed)
    loads, speeds = accumulate(hand.load_s for hand in ordered), accumulate(hand.speed for hand in ordered)
    poured_s = min((work_s + load_s) / speed for load_s, speed in zip(loads, speeds, strict=True))
    return max(poured_s, min(hand.load_s / hand.speed + _time_s(firsts[0], hand) for hand in hands))


def _place(
    firsts: list[GatePart], catalogues: Sequence[Catalogue], hands: Sequence[Hand], fits: Fits | None
) -> list[GatePart] | None:
    workloads, slices = [_Workload(hand, catalogues) for hand in hands], []
    level_s = _level_s(firsts, hands)
    for first in firsts:
        free = list(workloads)
        for index in range(first.slice_count):
            part = replace(first, slice_index=index) if index else first
            blocks = {
                (side, place): len(rows) / pattern.left_sizes[place[0]]
                for side, pattern in enumerate(part.attempt.patterns)
                for place, rows in part.wanted(side).items()
            }
            ranked = sorted(free, key=lambda own: own.price_s(part, blocks, level_s))
            able = (own for own in ranked if not fits or fits(own.parts_with(part, blocks), own.hand))
            if not (chosen := next(able, None)):
                return None
            chosen.add(part, blocks)
            free.remove(chosen)
            slices += chosen.slices[-1:] * (part.slice_count > 1)
    return [*slices, *(part for own in workloads for part in own.rest(firsts[0].attempt, {}))]
