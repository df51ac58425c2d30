"""A layout: the chain cut into contiguous ranges, one for each node; and which node runs each gate.

A node runs the gates on the right bonds of its sites, except that neighbours *take turns* at the bond on a
cut, two layers each. If one node ran all those gates, a site would cross the cut and come back between each
two of them. With turns, the two crossings are made by different sites, and so overlap:

    layer    s14   s15  |  s16   s17
      0             [A--|--A]            s16 has come to A, and goes back.
      1       [A----A]  |   [B----B]     Then s15 goes to B,
      2             [B--|--B]            and comes back.
      3       [A----A]  |   [B----B]     Then s16 goes to A.

As many bytes cross, but a chain of gates waits for one crossing in two layers, and not for two.
"""

from bisect import bisect_right
from functools import cached_property
from itertools import pairwise

from msgspec import Struct

# A narrower range is likely to be a hot spot, where half of a bond's gates would upset the balance.
LEAST_SITES_FOR_TURNS = 8


def turn_at(layer: int) -> int:
    """0 if the gate on a cut is the left node's in this layer, and 1 if it is the right node's."""
    return layer // 2 % 2


class Range(Struct, frozen=True):
    node: str
    start: int
    stop: int


class Layout(Struct, frozen=True, dict=True):
    ranges: tuple[Range, ...]

    def __post_init__(self) -> None:
        """Promise 4 holds by construction: a layout that skips or doubles a site cannot exist."""
        stops = [0, *(part.stop for part in self.ranges)]
        if any(not stop == part.start < part.stop for stop, part in zip(stops, self.ranges, strict=False)):
            raise ValueError(f"the ranges do not tile the chain: {self.ranges}")
        if len(self.by_node) != len(self.ranges):
            raise ValueError(f"a node has two ranges: {self.ranges}")

    @cached_property
    def by_node(self) -> dict[str, range]:
        return {part.node: range(part.start, part.stop) for part in self.ranges}

    @cached_property
    def _stops(self) -> list[int]:
        return [part.stop for part in self.ranges]

    def owner(self, site: int) -> str:
        """The node that owns this site, and reads it."""
        return self.ranges[bisect_right(self._stops, site)].node

    def runner(self, bond: int, turn: int) -> str:
        """The node that runs the gates on this bond in one turn."""
        return self.ranges[bisect_right(self._stops_by_turn[turn], bond)].node

    def bonds_by_turn(self, node: str) -> tuple[range, range]:
        """The bonds whose gates this node runs in each of the two turns."""
        if not (own := self.by_node.get(node)):
            return range(0), range(0)
        position, stops = bisect_right(self._stops, own.start), self._stops_by_turn[1]
        return own, range(stops[position - 1] if position else 0, stops[position])

    @cached_property
    def _stops_by_turn(self) -> tuple[list[int], list[int]]:
        is_wide = [part.stop - part.start >= LEAST_SITES_FOR_TURNS for part in self.ranges]
        takes_turns = [left and right for left, right in pairwise([*is_wide, False])]
        return self._stops, [stop - lends for stop, lends in zip(self._stops, takes_turns, strict=True)]
