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
from bondchain.mps.spread.components import (
    FIRST_SHARED,
    PIECE_COUNT,
    GatePart,
    GateTry,
    Merging,
    PairComponent,
)
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.tensor import Place

LUMP_SHARE = 0.003  # Of a gate's cost. Smaller components are dealt together until they have that much.
MOST_SLICES = 8  # With so many, two thirds of what is left of a component is its reduction.
LEAST_GAIN = 1.04  # Of each further slice, whose cores and bytes others could use.
LAGGING = (
    1.3  # Slices wait for each other, so a node that takes so many times as long may be better left out.
)
UNHIDDEN_SHARE = 0.5  # Of the time that a slice's blocks and rows take.
HANDLING_S_PER_BYTE = 1e-9  # What a node's cores spend on each byte that it is sent or sends.
LOAD_WEIGHT, FETCHING_WEIGHT = 0.1, 0.3  # What a second of each counts for, beside one above the level.
WEIGHING_SHARE = 0.6  # Of a component's work.
WAVES_FROM = 0.05  # Fetching goes in waves if it takes this share of the weighing's time.
WAVE_SHARE, LEAST_WAVE_BYTES = 0.1, 2**19  # The least that a wave fetches, of all and in bytes.
LONE_SHARE = 0.85  # A component with so much of a node's work is merged in pieces, as its blocks come.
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
    counts = _node_counts(sum(part.all_terms for part in whole) * attempt.s_per_term, hands, share)
    deals = [_place(_cut_into_slices(whole, typical, count), catalogues, hands, fits) for count in counts]
    if not (best := min(filter(None, deals), key=lambda deal: deal[0], default=None)):
        best = _place(whole, catalogues, hands, fits)
    return best and (best[1] if fits else _with_kin(best[1], typical))


def _node_counts(cost_s: float, hands: Sequence[Hand], share: float) -> list[int]:
    """For how many nodes a gate may be cut: its share, or those of them that are neither slow nor busy."""
    count = min(len(hands), max(1, int(share * len(hands) + 0.25)))
    ends_s = sorted((hand.load_s + cost_s / count) / hand.speed for hand in hands)[:count]
    return sorted({count, sum(end_s <= LAGGING * ends_s[0] for end_s in ends_s)}, reverse=True)


def _with_kin(parts: list[GatePart], hand: Hand) -> list[GatePart]:
    """Each of the two components of Z2 needs all products of the merge. Their parts can make those once."""
    components = list(dict.fromkeys(own for part in parts for own in part.components))
    if len(components) != 2 or len(parts) < 2 or components[0].places != components[1].places:
        return parts
    if any(part.slice_count > 1 and part.first_shared != PartAction.MERGE for part in parts):
        return parts
    together = [
        replace(part, first_shared=PartAction.MERGE, waves=(), kin=Merging(components, place, len(parts)))
        for place, part in enumerate(parts)
    ]
    return min(parts, together, key=lambda some: max(_time_s(part, hand) for part in some))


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
    if part.merging.part_count == 1:
        return part.all_terms * part.attempt.s_per_term / hand.speed
    taken_bytes = part.shared_bytes(PartAction.MERGE) * (1 - 1 / part.merging.part_count)
    taken_bytes += part.shared_bytes(PartAction.SQUARE) * (1 - 1 / part.slice_count)
    exchanging_s = UNHIDDEN_SHARE * hand.fetching_s(taken_bytes)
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
        self.fetched_s = 0.0
        self.slices: list[GatePart] = []
        self._whole: dict[GatePart, _Blocks] = {}
        self._fetched: _Blocks = {}  # For its whole components, which share their blocks.

    @property
    def done_s(self) -> float:
        return self._end_s + UNHIDDEN_SHARE * self.fetched_s if self.slices or self._whole else 0.0

    def price_s(self, part: GatePart, blocks: _Blocks, level_s: float) -> float:
        fetching_s = self._fetching_s(part, blocks)
        end_s = self._end_s + _time_s(part, self.hand)
        late_s = max(0.0, end_s + self.fetched_s + fetching_s - level_s)
        return late_s + LOAD_WEIGHT * end_s + FETCHING_WEIGHT * fetching_s

    def _fetching_s(self, part: GatePart, blocks: _Blocks) -> float:
        return self.hand.fetching_s(
            self._lacking_bytes(blocks, self._fetched if part.slice_count == 1 else {})
        )

    def parts_with(self, part: GatePart, blocks: _Blocks) -> list[GatePart]:
        if part.slice_count > 1:
            return [*self.slices, part, *self.rest(part.attempt, {})]
        return [*self.slices, *self.rest(part.attempt, {part: blocks})]

    def add(self, part: GatePart, blocks: _Blocks) -> None:
        self._end_s += _time_s(part, self.hand)
        self.fetched_s += self._fetching_s(part, blocks)
        if part.slice_count > 1:
            self.slices.append(replace(part, node=self.hand.node))
        else:
            self._whole[part] = blocks
            self._fetched |= blocks

    def rest(self, attempt: GateTry, more: dict[GatePart, _Blocks]) -> list[GatePart]:
        """Its whole components. One that is nearly all its work has no others to hide its fetching behind."""
        whole, hand, parts = self._whole | more, self.hand, []
        for part, blocks in list(whole.items())[:1]:
            lacking_bytes = self._lacking_bytes({key: own for key, own in blocks.items() if key[0] == 0}, {})
            is_slow = hand.fetching_s(lacking_bytes) > WAVES_FROM * _time_s(part, hand)
            is_lone = len(part.components) == 1 and part.all_terms > LONE_SHARE * sum(
                own.all_terms for own in whole
            )
            if is_lone and is_slow and lacking_bytes > PIECE_COUNT * LEAST_WAVE_BYTES:
                parts.append(replace(part, node=hand.node, first_shared=PartAction.MERGE))
                del whole[part]
        components = sorted((own for part in whole for own in part.components), key=lambda own: own.number)
        return parts + [GatePart(attempt, components, hand.node, waves=self._waves(whole))] * bool(whole)

    def _waves(self, whole: dict[GatePart, _Blocks]) -> list[list[PairComponent]]:
        """Johnson's rule: first what takes longer to weigh than to fetch, the quickest to fetch ahead.

        A wave ends where its next component would not have come by the time that the node is free.
        """
        hand = self.hand
        weighing_s = {part: WEIGHING_SHARE * _time_s(part, hand) for part in whole}
        alone_s = {part: hand.fetching_s(self._lacking_bytes(blocks, {})) for part, blocks in whole.items()}
        if sum(alone_s.values()) <= WAVES_FROM * sum(weighing_s.values()):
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
) -> tuple[float, list[GatePart]] | None:
    """Gives about when the gate would end, and its parts."""
    workloads, slices = [_Workload(hand, catalogues) for hand in hands], []
    computed_s = _level_s(firsts, hands)
    for first in firsts:
        free = list(workloads)
        for index in range(first.slice_count):
            part = replace(first, slice_index=index) if index else first
            blocks = {
                (side, place): len(rows) / pattern.left_sizes[place[0]]
                for side, pattern in enumerate(part.attempt.patterns)
                for place, rows in part.wanted(side).items()
            }
            level_s = computed_s + max(own.fetched_s for own in workloads)  # Nodes fetch side by side.
            ranked = sorted(free, key=lambda own: own.price_s(part, blocks, level_s))
            able = (own for own in ranked if not fits or fits(own.parts_with(part, blocks), own.hand))
            if not (chosen := next(able, None)):
                return None
            chosen.add(part, blocks)
            free.remove(chosen)
            slices += chosen.slices[-1:] * (part.slice_count > 1)
    rest = (part for own in workloads for part in own.rest(firsts[0].attempt, {}))
    return max(own.done_s for own in workloads), [*slices, *rest]
