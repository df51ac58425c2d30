"""How long the parts of a gate would take on some nodes. Dealing goes by this, and no bit does.

    a slice's link    | right blocks | left blocks, merged rows | Gram rows |              | vectors |
    its cores                        |= merge =|= merge =|  |== square ==|  |== weigh ==|= find =|= write =|

A node's link and its cores each do one thing at a time, and all parts are weighed before any is written. But
those that wait for the choice find most of their vectors meanwhile.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

from msgspec import Struct

from bondchain.mps.spread.bundles import Catalogue
from bondchain.mps.spread.components import PIECE_COUNT, GatePart
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.spread.sheaves import early_cost_s
from bondchain.mps.tensor import Place

HANDLING_S_PER_BYTE = 1e-9  # What a node's cores spend on each byte that it is sent or sends.
FIRST_PIECE_SHARE = 0.5  # Of the time that a part's blocks take, a merge in pieces cannot use so much.
CROWDING = 0.2  # Holders' links are busy too. That adds this share of the time that the mean link carries.

Blocks = dict[tuple[int, Place], float]  # Of the left or the right old site, with the share that is read.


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


class Stint(NamedTuple):
    """The time that a part, or one wave of it, takes on its node."""

    crossing_s: float  # Of all that must come before it is weighed.
    weighing_s: float
    tail_s: float  # What is left of the weighing once all that has come.
    writing_s: float
    early_s: float  # So much of the writing can be done before the choice.

    @property
    def alone_s(self) -> float:
        return self.crossing_s + self.tail_s + self.writing_s


def blocks_of(part: GatePart) -> Blocks:
    return {
        (side, place): len(rows) / pattern.left_sizes[place[0]]
        for side, pattern in enumerate(part.attempt.patterns)
        for place, rows in part.wanted(side).items()
    }


def lacking_bytes(blocks: Blocks, fetched: Blocks, catalogues: Sequence[Catalogue], node: str) -> float:
    lacking = [own.bytes_lacking_at(node) for own in catalogues]
    return sum(share * lacking[key[0]][key[1]] for key, share in blocks.items() if key not in fetched)


def stint_of(part: GatePart, hand: Hand, fetched_bytes: float) -> Stint:
    def in_pieces(first_s: float, second_s: float) -> float:
        return max(first_s, second_s) + min(first_s, second_s) / PIECE_COUNT

    merge_s, square_s, weigh_s, find_s, write_s = (part.cost_s(own) / hand.speed for own in _COMPUTED)
    merged_s, squared_s, vectors_s = (hand.fetching_s(part.taken_bytes(own)) for own in _EXCHANGED)
    blocks_s = hand.fetching_s(fetched_bytes)
    ready_s = blocks_s + merge_s
    if part.first_shared == PartAction.MERGE:
        begun_s = FIRST_PIECE_SHARE * blocks_s
        ready_s = max(blocks_s + merged_s + merge_s / PIECE_COUNT, begun_s + in_pieces(merge_s, merged_s))
    weighed_s, crossing_s = (
        ready_s + in_pieces(square_s, squared_s) + weigh_s,
        blocks_s + merged_s + squared_s,
    )
    writing_s = find_s + max(write_s, vectors_s)
    early_s = early_cost_s(part, hand.threads) / hand.speed
    return Stint(crossing_s, merge_s + square_s + weigh_s, weighed_s - crossing_s, writing_s, early_s)


def duration_s(stints_by_hand: Iterable[tuple[Hand, Sequence[Stint]]], node_count: int) -> float:
    """A node takes its stints in Johnson's order: first those that keep its cores busier than its link."""
    weighed_s = late_s = unhindered_s = crossing_s = 0.0
    for hand, stints in stints_by_hand:
        link_s, cores_s = 0.0, hand.load_s / hand.speed * bool(stints)
        for own in sorted(stints, key=_johnsons_rank):
            link_s += own.crossing_s
            cores_s = max(cores_s + own.weighing_s, link_s + own.tail_s)
        writing_s = sum(own.writing_s for own in stints)
        weighed_s, unhindered_s = max(weighed_s, cores_s), max(unhindered_s, cores_s + writing_s)
        late_s = max(late_s, writing_s - sum(own.early_s for own in stints))
        crossing_s += link_s
    return max(weighed_s + late_s, unhindered_s) + CROWDING * crossing_s / node_count


def deal_s(parts: Sequence[GatePart], catalogues: Sequence[Catalogue], hands: Sequence[Hand]) -> float:
    by_node, stints = {hand.node: hand for hand in hands}, defaultdict[str, list[Stint]](list)
    for part in parts:
        fetched, early = Blocks(), {own for wave in part.waves for own in wave}
        for wave in *part.waves, [own for own in part.components if own not in early]:
            blocks = blocks_of(some := replace(part, components=wave) if early else part)
            fetched_bytes = lacking_bytes(blocks, fetched, catalogues, part.node)
            stints[part.node].append(stint_of(some, by_node[part.node], fetched_bytes))
            fetched |= blocks
    return duration_s(((by_node[node], own) for node, own in stints.items()), len(hands))


def _johnsons_rank(stint: Stint) -> tuple[bool, float]:
    return (False, stint.crossing_s) if stint.crossing_s < stint.weighing_s else (True, -stint.tail_s)


_EXCHANGED = PartAction.MERGE, PartAction.SQUARE, PartAction.FIND
_COMPUTED = PartAction.MERGE, PartAction.SQUARE, PartAction.WEIGH, PartAction.FIND, PartAction.WRITE
