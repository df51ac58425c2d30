"""The layouts with members that the balancer may choose from. groups.py finds their cuts and sizes.

A range goes to the owner that has most of its sites. Members stay with their owners, but a few may change
places, so that fast nodes make up for slow ones. One that moves must finish its old group's gate beside its
new group's, and finds none of its blocks at hand.
"""

import heapq
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice, pairwise
from statistics import median

import numpy as np
from msgspec.structs import replace

from bondchain.mps.tensor import Array
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.crossing import is_far_worse
from bondchain.protocol.placement.group_sizes import NODES_PER_SPARE, evened, refilled, shrunk
from bondchain.protocol.placement.groups import GROUP_SIZES, GroupPlan, GroupPlanner
from bondchain.protocol.placement.options import NOISE, OVERFULL, LayoutOption
from bondchain.protocol.placement.partition import Partitioner, range_sums
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.link_speed import LinkSpeed

LEAST_SIZE_SHARE = 0.5  # Of a typical node's threads and memory. A smaller one would hold up its group.
LAGGING = 0.85  # Of the typical speed. A slower node gives its place to a spare.
DOUBT = 1.08  # Other cuts and sizes often seem so much better only because the model is rough.


def fit_for_groups(workers: Sequence[Worker], link: LinkSpeed) -> list[Worker]:
    """`link` is a typical one. A guest is sent no header, so a layout with members has no guest at all."""
    steady = (each for each in workers if not (each.is_guest or each.is_aside))
    own = [each for each in steady if not is_far_worse(each.link or link, link)]
    if not own:
        return []
    threads, memory_bytes = median(each.threads for each in own), median(each.memory_bytes for each in own)
    return [
        each
        for each in own
        if each.threads >= LEAST_SIZE_SHARE * threads and each.memory_bytes >= LEAST_SIZE_SHARE * memory_bytes
    ]


def inner_cuts(sizes_bytes: Array, start: int, stop: int, group_size: int) -> tuple[int, ...]:
    """They share out the bytes of a range. Any nodes without a share are the last."""
    if group_size == 1:
        return ()
    own_bytes, ones = sizes_bytes[start:stop], np.ones(group_size)
    cuts = Partitioner(own_bytes, np.zeros(stop - start - 1), own_bytes, ones, np.inf * ones).best()
    inner = sorted(set(cuts[1:-1]) - {0})
    return tuple(start + each for each in inner) + (stop,) * (group_size - 1 - len(inner))


class GroupOptions:
    """As `LayoutOptions`. The pace is that of one layer."""

    def __init__(
        self,
        planner: GroupPlanner,
        plan: GroupPlan,
        speeds: dict[str, float],
        sizes_bytes: Array,
        room_bytes: float,
        link: LinkSpeed,
        now: Layout | None,
    ) -> None:
        """`speeds` has each node that may be used, where 1 is typical. The layout `now` may name others."""
        self._planner, self._speeds, self._link = planner, speeds, link
        self._sizes_bytes, self._room_bytes = sizes_bytes, room_bytes
        self._now = now = now or Layout((Range("", 0, len(sizes_bytes)),))
        self._places = np.repeat(np.arange(len(now.ranges)), np.diff(_cuts_of(now)))  # By site.
        self.present = self._option(now)

        fresh = map(self._option, self._dealt(plan.cuts, plan.sizes))
        self._all = [replace(each, pace_s=each.pace_s * (DOUBT if now.members else 1)) for each in fresh]
        if now.members and len(now.ranges) <= len(speeds) and not self.present.is_short_of_memory:
            self._all[:0] = self._with_present_cuts()
        least_s = min(each.pace_s for each in self._all)
        self.best = next(each for each in self._all if each.pace_s <= (1 + NOISE / 2) * least_s)

    def all(self) -> list[LayoutOption]:
        return self._all

    def refilled(self) -> Layout | None:
        """The present layout, with idle nodes in its slowest groups. Nobody else moves.

        Owners deal by speed, so even a node that lags is a help. But the slowest are the spares.
        """
        now, speeds = self._now, self._speeds
        idle = [name for name in speeds if name not in now.range_of]
        sizes, times_s = (
            [len(each.group) for each in now.ranges],
            self._planner.times_by_size_s(_cuts_of(now)),
        )
        larger = refilled(times_s, sizes, len(idle), len(speeds) // NODES_PER_SPARE)
        if larger == sizes:
            return None
        fastest, ranges = iter(sorted(idle, key=lambda name: -speeds[name])), []
        for own, size in zip(now.ranges, larger, strict=True):
            if joining := tuple(islice(fastest, size - len(own.group))):
                inner_cuts = self._inner_cuts(own.start, own.stop, size)
                own = replace(own, members=own.members + joining, inner_cuts=inner_cuts)
            ranges.append(own)
        return replace(now, ranges=tuple(ranges))

    def _with_present_cuts(self) -> Iterator[LayoutOption]:
        """With the present sizes, as far as the nodes go. Then with as many nodes, shared out better."""
        cuts, groups = _cuts_of(self._now), [each.group for each in self._now.ranges]
        # By range and size: the mean speed, if typical nodes joined the group or left it.
        excess = np.array([sum(self._speeds.get(name, 1.0) - 1 for name in group) for group in groups])
        speeds = np.maximum(1 + excess[:, None] / GROUP_SIZES, min(self._speeds.values()))
        times_s = self._planner.times_by_size_s(cuts, speeds)
        sizes = shrunk(times_s, list(map(len, groups)), len(self._speeds))
        yield from map(self._option, self._dealt(cuts, sizes))
        if (better := evened(times_s, sizes)) != sizes:
            yield from map(self._option, self._dealt(cuts, better))

    def _dealt(self, cuts: list[int], sizes: list[int]) -> Iterator[Layout]:
        """The fastest free node goes to the slowest group with a place for it. Then the same, with swaps."""
        speeds, times_s = self._speeds, self._planner.times_s(cuts, sizes).tolist()
        groups, free = self._kept_groups(cuts, sizes)

        def urgency(place: int) -> tuple[float, int]:
            """It is as if the places that are still open went to the slowest nodes."""
            lacking = sizes[place] - len(groups[place])
            speed = sum(map(speeds.__getitem__, groups[place])) + lacking * speeds[free[-1]]
            return -times_s[place] * sizes[place] / speed, place

        open_places = [urgency(place) for place, size in enumerate(sizes) if len(groups[place]) < size]
        heapq.heapify(open_places)
        for name in free:
            if open_places:
                groups[place := heapq.heappop(open_places)[1]].append(name)
                if len(groups[place]) < sizes[place]:
                    heapq.heappush(open_places, urgency(place))
        yield self._layout(cuts, groups)
        if self._swap_members(groups, np.multiply(times_s, sizes)):
            yield self._layout(cuts, groups)

    def _swap_members(self, groups: list[list[str]], work_s: Array) -> bool:
        """The slowest group swaps its slowest member for another group's, for as long as that gains."""
        seats = [(place, at) for place, group in enumerate(groups) for at in range(1, len(group))]
        places = np.array([place for place, _ in seats], int)
        speeds = np.array([self._speeds[groups[place][at]] for place, at in seats])
        totals = np.array([sum(map(self._speeds.__getitem__, group)) for group in groups])
        has_swapped = False
        while len(own := np.flatnonzero(places == (slowest := int((work_s / totals).argmax())))):
            gains = np.maximum(speeds - speeds[first := own[speeds[own].argmin()]], 0) * (places != slowest)
            after_s = np.maximum(
                work_s[slowest] / (totals[slowest] + gains), work_s[places] / (totals[places] - gains)
            )
            if after_s[second := after_s.argmin()] >= (1 - NOISE) * work_s[slowest] / totals[slowest]:
                break
            (_, at), (other, others_at), has_swapped = seats[first], seats[second], True
            groups[slowest][at], groups[other][others_at] = groups[other][others_at], groups[slowest][at]
            totals[[slowest, other]] += gains[second], -gains[second]
            speeds[[first, second]] = speeds[[second, first]]
        return has_swapped

    def _layout(self, cuts: list[int], groups: list[list[str]]) -> Layout:
        ranges = (
            Range(node, start, stop, tuple(members), self._inner_cuts(start, stop, 1 + len(members)))
            for (start, stop), (node, *members) in zip(pairwise(cuts), groups, strict=True)
        )
        return Layout(
            tuple(ranges), (0,) * (len(groups) - 1)
        )  # A swing would bring two large gates together.

    def _inner_cuts(self, start: int, stop: int, size: int) -> tuple[int, ...]:
        return inner_cuts(self._planner.held_bytes, start, stop, size)

    def _kept_groups(self, cuts: list[int], sizes: list[int]) -> tuple[list[list[str]], list[str]]:
        """By range, the nodes that it takes over from the group with most of its bytes. And all others."""
        by_speed, least_speed = (
            sorted(self._speeds, key=lambda name: -self._speeds[name]),
            LAGGING * median(self._speeds.values()),
        )
        needed = sum(sizes)
        free = dict.fromkeys(
            by_speed[:needed] + [name for name in by_speed[needed:] if self._speeds[name] >= least_speed]
        )
        pairs = zip(np.repeat(range(len(sizes)), np.diff(cuts)).tolist(), self._places.tolist(), strict=True)
        overlaps = Counter[tuple[int, int]]()
        for pair, size_bytes in zip(pairs, self._sizes_bytes.tolist(), strict=True):
            overlaps[pair] += size_bytes
        groups: list[list[str]] = [[] for _ in sizes]
        for (place, old_place), _ in overlaps.most_common():
            left = [name for name in self._now.ranges[old_place].group if name in free]
            for name in left[: sizes[place] - len(groups[place])]:
                groups[place].append(name)
                del free[name]
        return groups, list(free)

    def _option(self, layout: Layout) -> LayoutOption:
        cuts, groups = _cuts_of(layout), [each.group for each in layout.ranges]
        sizes = np.array(list(map(len, groups)))
        speeds = np.array([sum(self._speeds.get(name, 1.0) for name in group) for group in groups]) / sizes
        times_s = self._planner.times_s(cuts, sizes.tolist(), speeds)

        # A site that goes to another group crosses the links of all its nodes, and those of the old one.
        now, places = self._now, np.repeat(np.arange(len(groups)), np.diff(cuts))
        old_places = {name: at for at, each in enumerate(now.ranges) for name in each.group}
        came_from = np.array([old_places.get(group[0], -1) for group in groups])
        moved_bytes = self._sizes_bytes * (came_from[places] != self._places)
        old_sizes = [len(each.group) for each in now.ranges]
        most_bytes = max(
            (range_sums(moved_bytes, cuts) / sizes).max(),
            (range_sums(moved_bytes, _cuts_of(now)) / old_sizes).max(),
        )
        # Any move upsets a layer's fetches, and the more so the more nodes find none of their blocks at hand.
        strangers = sum(
            old_places.get(name) != old for old, own in zip(came_from, groups, strict=True) for name in own
        )
        upset_bytes = self._sizes_bytes.max() * (1 + strangers / sizes.sum()) * bool(now.members)
        return LayoutOption(
            layout=layout,
            cuts=cuts,
            pace_s=float(times_s.max()),
            rest_s=0.0,
            travel_s=(most_bytes + upset_bytes) / self._link.bytes_per_s,
            waits_for_links=False,
            slowest=layout.ranges[int(times_s.argmax())].node,
            is_short_of_memory=range_sums(self._sizes_bytes, cuts).max() > OVERFULL * self._room_bytes,
        )


def _cuts_of(layout: Layout) -> list[int]:
    return [0, *(each.stop for each in layout.ranges)]
