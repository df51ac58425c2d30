"""Which node gets which part of a gate. No bit depends on this file.

A component that is more than a node's fair share is cut into slices, if that shortens the gate (timing.py)
although slices exchange their rows, and each repeats the reduction. The costliest then goes first, to the
node that lacks the fewest of its bytes, for as long as that node stays below the *level* to which the gate
would fill them all. So neighbouring components, which read the same blocks, stay together, and the small ones
even out the loads.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import cache
from itertools import accumulate

from msgspec.structs import replace as changed

from bondchain.mps.spread.bundles import Catalogue
from bondchain.mps.spread.components import (
    FIRST_SHARED,
    GatePart,
    GateTry,
    Merging,
    PairComponent,
)
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.spread.timing import (
    CROWDING,
    Blocks,
    Hand,
    Stint,
    blocks_of,
    deal_s,
    duration_s,
    lacking_bytes,
    stint_of,
)

LUMP_SHARE = 0.003  # Of a gate's cost. Smaller components are dealt together until they have that much.
MOST_SLICES = 8  # With so many, two thirds of what is left of a component is its reduction.
LEAST_GAIN = 1.01  # Of each further slice, whose cores and bytes others could use.
LEAST_OWN_HANDS = 3  # With fewer for each of a group's gates, those would be too uneven.
LAGGING = 1.3  # Slices wait for each other, so a node that takes so many times as long may be left out.
LACKING_SHARE = 0.85  # Of a part's blocks, as a guess before it has a node.
GATE_S_PER_CUT, MOST_CUTS = 2.0, 6  # Placing takes milliseconds. So the longer a gate, the more are tried.
LOAD_WEIGHT, FETCHING_WEIGHT = 0.1, 0.3  # What a second of each counts for, beside one above the level.
WAVES_FROM = 0.05  # Fetching goes in waves if it takes this share of the weighing's time.
WAVE_SHARE, LEAST_WAVE_BYTES = 0.1, 2**19  # The least that a wave fetches, of all and in bytes.
# A node merges in pieces if one component has so much of its work, or has the lesser share and the merge
# takes so much of the fetching's time.
LONE_SHARE, LARGE_SHARE, HIDING_SHARE = 0.85, 0.3, 0.7
LEAST_PIECED_BYTES, LEAST_HIDDEN_S = 2**21, 0.1  # Pieces of many components take 5 ms to order.
LINK_MARGIN = 1.5  # A busy link reads slower than it is, and neighbours share blocks.

Fits = Callable[[Sequence[GatePart], Hand], bool]  # Has the node room for all these parts?
Cut = list[GatePart]  # The slowest first. A first slice stands for all of its component.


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
    if not fits and LEAST_OWN_HANDS <= (count := int(share * len(hands) + 0.75)) < len(hands):
        hands, share = _own_hands(GatePart(attempt, list(components)), catalogues, hands, count), 1.0
    typical = changed(sorted(hands, key=lambda hand: hand.speed)[len(hands) // 2], node="", load_s=0.0)
    counts = _node_counts(sum(part.all_terms for part in whole) * attempt.s_per_term, hands, share)
    cuts = (cut for count in counts for cut in _likely_cuts(whole, catalogues, typical, count))
    deals = list(filter(None, (_place(cut, catalogues, hands, fits) for cut in cuts)))
    if not deals:
        return _place(whole, catalogues, hands, fits)
    deals += [] if fits else filter(None, list(map(_with_kin, deals)))
    if len(deals) == 1:
        return deals[0]
    return min(deals, key=lambda parts: deal_s(parts, catalogues, hands) * _slices_price(parts))


def _slices_price(parts: Sequence[GatePart]) -> float:
    return float(LEAST_GAIN ** sum(part.slice_index > 0 for part in parts))


def _own_hands(
    gate: GatePart, catalogues: Sequence[Catalogue], hands: Sequence[Hand], count: int
) -> list[Hand]:
    """The gates of a large group take different nodes, since each waits for all of its parts."""
    blocks = blocks_of(gate)

    def end_s(hand: Hand) -> float:
        fetching_s = hand.fetching_s(lacking_bytes(blocks, {}, catalogues, hand.node))
        return (hand.load_s + gate.all_terms * gate.attempt.s_per_term / count) / hand.speed + fetching_s

    return sorted(hands, key=end_s)[:count]


def _node_counts(cost_s: float, hands: Sequence[Hand], share: float) -> list[int]:
    """For how many nodes a gate may be cut: its share, or those of them that are neither slow nor busy."""
    count = min(len(hands), max(1, int(share * len(hands) + 0.25)))
    ends_s = sorted((hand.load_s + cost_s / count) / hand.speed for hand in hands)[:count]
    return sorted({count, sum(end_s <= LAGGING * ends_s[0] for end_s in ends_s)}, reverse=True)


def _with_kin(parts: list[GatePart]) -> list[GatePart] | None:
    """Each of the two components of Z2 needs all products of the merge. Their parts can make those once."""
    components = list(dict.fromkeys(own for part in parts for own in part.components))
    if len(components) != 2 or len(parts) < 2 or components[0].places != components[1].places:
        return None
    return [
        replace(part, first_shared=PartAction.MERGE, waves=(), kin=Merging(components, place, len(parts)))
        for place, part in enumerate(parts)
    ]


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
    return stint_of(part, hand, 0.0).alone_s


def _likely_cuts(whole: Cut, catalogues: Sequence[Catalogue], hand: Hand, node_count: int) -> list[Cut]:
    """The best, if all nodes were like this one."""

    @cache
    def stint(part: GatePart) -> Stint:
        """The middle slice reads the most."""
        is_lone = len(part.components) == 1 == part.slice_count and part.all_terms > whole[0].all_terms / 2
        own = replace(part, slice_index=part.slice_count // 2)
        own.first_shared = PartAction.MERGE if is_lone else part.first_shared
        return stint_of(own, hand, LACKING_SHARE * lacking_bytes(blocks_of(own), {}, catalogues, hand.node))

    def cut_s(cut: Cut) -> float:
        nodes = [(0.0, list[Stint]()) for _ in range(node_count)]
        for part in cut:
            nodes.sort(key=lambda node: node[0])
            own = stint(part)
            for index, (load_s, stints) in enumerate(nodes[: part.slice_count]):
                nodes[index] = load_s + own.alone_s, [*stints, own]
        slices_price = LEAST_GAIN ** sum(part.slice_count - 1 for part in cut)
        return float(duration_s(((hand, stints) for _, stints in nodes), node_count) * slices_price)

    if whole[0].all_terms * node_count <= sum(part.all_terms for part in whole):
        return [whole]
    ranked = sorted(
        ((cut_s(cut), cut) for cut in _finer_cuts(whole, stint, node_count)), key=lambda own: own[0]
    )
    return [cut for _, cut in ranked[: min(MOST_CUTS, 1 + int(ranked[0][0] / GATE_S_PER_CUT))]]


def _finer_cuts(cut: Cut, stint: Callable[[GatePart], Stint], node_count: int) -> Iterator[Cut]:
    """The slowest component gets one slice more, again and again. A node with two would hold up both."""

    def price_s(part: GatePart) -> float:
        return stint(part).alone_s + CROWDING * stint(part).crossing_s * part.slice_count / node_count

    for _ in range(node_count + 1):
        yield cut
        slowest, *others = cut
        count, route = slowest.slice_count + 1, slowest.attempt.route
        can_be_sliced = len(slowest.components) == 1 and slowest.components[0].can_be_sliced(route)
        slice_count = count + sum(part.slice_count for part in others if part.slice_count > 1)
        if count > MOST_SLICES or slice_count > node_count or not can_be_sliced:
            return
        finer = min(
            (replace(slowest, slice_count=count, first_shared=own) for own in FIRST_SHARED), key=price_s
        )
        cut = sorted([finer, *others], key=lambda part: -stint(part).alone_s)


class _Workload:
    """What one node has been dealt."""

    def __init__(self, hand: Hand, catalogues: Sequence[Catalogue]) -> None:
        self.hand, self._catalogues = hand, catalogues
        self._end_s = hand.load_s / hand.speed
        self.fetched_s = 0.0
        self.slices: list[GatePart] = []
        self._whole: dict[GatePart, Blocks] = {}
        self._fetched: Blocks = {}  # For its whole components, which share their blocks.

    def price_s(self, part: GatePart, blocks: Blocks, level_s: float) -> float:
        fetching_s = self._fetching_s(part, blocks)
        end_s = self._end_s + _time_s(part, self.hand)
        late_s = max(0.0, end_s + self.fetched_s + fetching_s - level_s)
        return late_s + LOAD_WEIGHT * end_s + FETCHING_WEIGHT * fetching_s

    def _fetching_s(self, part: GatePart, blocks: Blocks) -> float:
        return self.hand.fetching_s(
            self._lacking_bytes(blocks, self._fetched if part.slice_count == 1 else {})
        )

    def parts_with(self, part: GatePart, blocks: Blocks) -> list[GatePart]:
        if part.slice_count > 1:
            return [*self.slices, part, *self.rest(part.attempt, {})]
        return [*self.slices, *self.rest(part.attempt, {part: blocks})]

    def add(self, part: GatePart, blocks: Blocks) -> None:
        self._end_s += _time_s(part, self.hand)
        self.fetched_s += self._fetching_s(part, blocks)
        if part.slice_count > 1:
            self.slices.append(replace(part, node=self.hand.node))
        else:
            self._whole[part] = blocks
            self._fetched |= blocks

    def rest(self, attempt: GateTry, more: dict[GatePart, Blocks]) -> list[GatePart]:
        """Its whole components."""
        if not (whole := self._whole | more):
            return []
        components = sorted((own for part in whole for own in part.components), key=lambda own: own.number)
        part = GatePart(attempt, components, self.hand.node)
        if self._suits_pieces(part, whole):
            return [replace(part, first_shared=PartAction.MERGE)]
        return [replace(part, waves=self._waves(whole))]

    def _suits_pieces(self, part: GatePart, whole: dict[GatePart, Blocks]) -> bool:
        """Pieces hide the fetching only behind the merge. Waves hide it behind others' weighing, if any."""
        hand, largest = self.hand, next(iter(whole))
        if len(largest.components) > 1 or largest.all_terms < LARGE_SHARE * part.all_terms:
            return False
        fetched_bytes = self._lacking_bytes({key: 1.0 for own in whole.values() for key in own}, {})
        fetching_s, merge_s = hand.fetching_s(fetched_bytes), part.cost_s(PartAction.MERGE) / hand.speed
        is_slow = fetching_s > WAVES_FROM * _time_s(part, hand) and fetched_bytes > LEAST_PIECED_BYTES
        is_lone = largest.all_terms > LONE_SHARE * part.all_terms
        return is_slow and (is_lone or merge_s > HIDING_SHARE * fetching_s > LEAST_HIDDEN_S)

    def _waves(self, whole: dict[GatePart, Blocks]) -> list[list[PairComponent]]:
        """Johnson's rule: first what takes longer to weigh than to fetch, the quickest to fetch ahead.

        A wave ends where its next component would not have come by the time that the node is free.
        """
        hand = self.hand
        weighing_s = {part: part.weighing_s / hand.speed for part in whole}
        alone_s = {part: hand.fetching_s(self._lacking_bytes(blocks, {})) for part, blocks in whole.items()}
        if sum(alone_s.values()) <= WAVES_FROM * sum(weighing_s.values()):
            return []
        least_s = max(hand.fetching_s(LEAST_WAVE_BYTES), WAVE_SHARE * sum(alone_s.values()))
        ratios = {part: alone_s[part] / weighing_s[part] for part in whole}
        ranks = {part: (max(LINK_MARGIN, ratios[part]), alone_s[part]) for part in whole}
        waves, fetched = list[list[PairComponent]]([[]]), Blocks()
        come_s = wave_began_s = free_s = wave_s = 0.0
        for part in sorted(whole, key=ranks.__getitem__):
            fetching_s = hand.fetching_s(self._lacking_bytes(whole[part], fetched))
            if waves[-1] and come_s + fetching_s > max(free_s, wave_began_s + least_s):
                waves, wave_began_s, free_s, wave_s = [*waves, []], come_s, max(free_s, come_s) + wave_s, 0.0
            waves[-1] += part.components
            come_s, wave_s = come_s + fetching_s, wave_s + weighing_s[part]
            fetched |= whole[part]
        return waves[:-1]

    def _lacking_bytes(self, blocks: Blocks, fetched: Blocks) -> float:
        return lacking_bytes(blocks, fetched, self._catalogues, self.hand.node)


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
    computed_s = _level_s(firsts, hands)
    for first in firsts:
        free = [own for own in workloads if not (own.slices and first.slice_count > 1)]
        for index in range(first.slice_count):
            part = replace(first, slice_index=index) if index else first
            blocks = blocks_of(part)
            level_s = computed_s + max(own.fetched_s for own in workloads)  # Nodes fetch side by side.
            ranked = sorted(free, key=lambda own: own.price_s(part, blocks, level_s))
            able = (own for own in ranked if not fits or fits(own.parts_with(part, blocks), own.hand))
            if not (chosen := next(able, None)):
                return None
            chosen.add(part, blocks)
            free.remove(chosen)
            slices += chosen.slices[-1:] * (part.slice_count > 1)
    rest = (part for own in workloads for part in own.rest(firsts[0].attempt, {}))
    return [*slices, *rest]
