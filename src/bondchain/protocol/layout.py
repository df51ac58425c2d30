"""A layout: the chain cut into contiguous ranges, one for each node."""

from bisect import bisect_right
from functools import cached_property

from msgspec import Struct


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
        """The node that owns this site, and so runs the gates on its right bond."""
        return self.ranges[bisect_right(self._stops, site)].node

    def swayed(self, position: int, layer: int, sway: int) -> int:
        """Where the range at this position starts in a layer, if cuts zigzag over so many sites."""
        if not 0 < position < len(self.ranges):
            return self.ranges[-1].stop if position else 0
        left, right = self.ranges[position - 1 : position + 1]
        sway = min(sway, 1 << min(left.stop - left.start, right.stop - right.start).bit_length() - 1)
        if sway < 2:
            return right.start
        return right.start + abs((layer + right.start) % (2 * sway) - sway) - sway // 2

    def runner(self, bond: int, layer: int, sway: int) -> str:
        position = bisect_right(self._stops, bond)
        position -= bond < self.swayed(position, layer, sway)
        position += bond >= self.swayed(position + 1, layer, sway)
        return self.ranges[position].node

    def bonds_by_phase(self, node: str, sway: int) -> list[range]:
        position = next((k for k, part in enumerate(self.ranges) if part.node == node), None)
        if position is None:
            return [range(0)]
        return [
            range(self.swayed(position, layer, sway), self.swayed(position + 1, layer, sway))
            for layer in range(2 * sway)
        ]
