"""Where to cut a chain of few large gates, and how many nodes each range's group should have.

A narrow chain or a hot spot has only a few large gates at a time, and the longest sets the pace of every
layer. Moving the cuts cannot shorten it, but members can (mps/spread_cost.py). So both are chosen together:

    owners alone    |     a     |  b  |  c  |     d     |   e f g h are idle
    groups          |     a     |b e f|c g h|     d     |

For each of many times that a layer might take, the fewest nodes that keep to it are a shortest path along
the chain. The nodes here are all typical. group_options.py gives the places to real ones.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from bondchain.mps.spread_cost import LEAST_GAIN, Load, Nodes, is_too_small, layer_s
from bondchain.mps.tensor import Array
from bondchain.protocol.placement.group_sizes import NODES_PER_SPARE, SPARES_WORTH, grown
from bondchain.schemas.link_speed import LinkSpeed

GROUP_SIZES = np.arange(1, 17)
SEGMENTS_PER_NODE, MOST_SEGMENTS = (
    4,
    12,
)  # Cheap bonds are merged into *segments*. A range has at most so many.
LEAST_SEGMENT_SHARE = 1 / 16  # Of the largest gate's work.
TIMES_TRIED = 64
# The gates of one group get in each other's way. So it counts as this much slower for each further gate.
WIDTH_PRICE = 0.08
NODES_RISK = 0.0025  # The share of a run's time that each node may cost by dying: 100 s in 12 hours.
# A site that a lone owner shares with a group is gathered before its gate, and then read from that one node.
# That takes so many times the crossing that mps/spread_cost.py counts, on top of it.
FURTHER_CROSSINGS = 2


class UpcomingGates(NamedTuple):
    """The gates of the next few layers. The arrays are by bond, but for the sizes of the sites."""

    per_layer: Array
    cost_s: Array  # The core time of one.
    held_bytes: Array
    fills: Array


class GroupPlan(NamedTuple):
    cuts: list[int]  # As in partition.py.
    sizes: list[int]  # By range: its owner and members.
    layer_s: float


class GroupPlanner:
    def __init__(self, gates: UpcomingGates, threads: float, link: LinkSpeed) -> None:
        self._threads, self._link, self.held_bytes = threads, link, gates.held_bytes
        # These arrays are by site, for the bond on its right. That has at most one gate in two layers.
        turns = np.append(np.minimum(1.0, 2 * gates.per_layer), 0)
        self._cost_s = np.append(gates.cost_s, 0) * (turns > 0)
        self._work_s, self._size_bytes = (
            turns * self._cost_s,
            np.append(gates.held_bytes[1:], 0) * (turns > 0),
        )
        self._sites_bytes = turns * self._size_bytes
        self._crossing_bytes = np.pad(
            np.minimum(turns[:-1], turns[1:]) * gates.held_bytes[1:], 1
        )  # By position.
        self._fill = float(np.append(gates.fills, 0)[self._cost_s.argmax()])

    def useful_nodes(self) -> float:
        """How many would be worth having, if the largest gates were spread. 0 if that would not pay."""
        if is_too_small(largest_s := self._cost_s.max(), self._threads):
            return 0.0
        size_bytes = self._size_bytes[self._cost_s.argmax()]
        alone = Load(largest_s, 0 * largest_s, largest_s, size_bytes, size_bytes, size_bytes)
        times_s = layer_s(alone, self._fill, self._nodes(GROUP_SIZES, 1.0))
        best = int((times_s * (1 + 8 * NODES_RISK * GROUP_SIZES)).argmin())
        if LEAST_GAIN * times_s[best] > times_s[0]:
            return 0.0
        return float(GROUP_SIZES[best] * max(1.0, self.gates_abreast))

    def may_gain(self, node_count: int, has_members: bool) -> bool:
        """A quick look. A run does not give up its members at the point where it would take them."""
        if has_members:
            return self.gates_abreast < 2 * node_count and not is_too_small(self._cost_s.max(), self._threads)
        return LEAST_GAIN * self.gates_abreast < node_count and self.useful_nodes() > 0

    @property
    def largest_s(self) -> float:
        return float(self._cost_s.max())

    @property
    def gates_abreast(self) -> float:
        """A layer has the work of so many of its largest gate."""
        return float(self._work_s.sum() / 2 / (self.largest_s + 1e-12))

    def times_s(self, cuts: Sequence[int], sizes: Sequence[int], speeds: Array | float = 1.0) -> Array:
        """By range: the time of a layer. `speeds` are those of the groups' mean nodes."""
        load = self._loads(np.array(cuts), 1)
        load = Load(*(each[:, 0, 0] for each in load))
        times_s = layer_s(load, self._fill, self._nodes(np.array(sizes), speeds))
        return np.asarray(times_s + self._beside_groups_s(load, np.array(sizes)) * (max(sizes) > 1))

    def times_by_size_s(self, cuts: Sequence[int], speeds: Array | float = 1.0) -> Array:
        """By range and by the count of its members. So are the `speeds`."""
        load = Load(*(each[:, 0] for each in self._loads(np.array(cuts), 1)))
        times_s = layer_s(load, self._fill, self._nodes(GROUP_SIZES, speeds))
        return np.asarray(times_s + self._beside_groups_s(load, GROUP_SIZES))

    def gate_times_s(self, plan: GroupPlan) -> Array:
        """By bond: from the time when a gate could begin to its end."""
        widths, largest_s = np.diff(plan.cuts), np.maximum.reduceat(self._cost_s, plan.cuts[:-1])
        for_each_s = self.times_s(plan.cuts, plan.sizes) / (largest_s + 1e-12)
        return np.asarray(np.repeat(for_each_s, widths) * self._cost_s)[:-1]

    def plan(
        self,
        node_count: int,
        room_bytes: float = np.inf,
        lone_speed: float = 1.0,
        lone_count: int = 0,
        has_members: bool = False,
    ) -> GroupPlan | None:
        """None if as many owners alone, or `lone_count`, would do nearly as well, unless it `has_members`.

        An owner must have room for all its sites, which some gates and readings need whole.
        One that has no members to make up for it is taken to have `lone_speed`.
        """
        if not self.may_gain(node_count, has_members):
            return None
        edges = self._edges(node_count, room_bytes)
        sizes = GROUP_SIZES[:node_count]
        # By a range's first segment, its further segments and the size of its group.
        nodes = self._nodes(sizes, np.where(sizes > 1, 1, lone_speed))
        loads = self._loads(edges, MOST_SEGMENTS)
        times_s = layer_s(loads, self._fill, nodes) * np.where(sizes > 1, _width_price(loads), 1)
        range_bytes = _over_ranges(np.add.reduceat(self.held_bytes, edges[:-1]), np.add, MOST_SEGMENTS)
        times_s[range_bytes > room_bytes] = np.inf
        if not np.isfinite(times_s[:, 0, 0]).all():
            return None
        with_groups_s = times_s + self._beside_groups_s(loads, sizes)
        found = _fastest(np.minimum.accumulate(with_groups_s, axis=-1), edges, node_count)
        if not found:
            return None
        usable_count = node_count - node_count // NODES_PER_SPARE
        found = found._replace(sizes=grown(self.times_by_size_s(found.cuts), found.sizes, usable_count))
        if has_members:
            return found
        alone = _fastest(times_s[..., :1], edges, max(node_count, lone_count))
        alone_s = self.times_s(alone.cuts, alone.sizes).max() if alone else 0.0
        return found if LEAST_GAIN * found.layer_s <= alone_s and max(found.sizes) > 1 else None

    def _beside_groups_s(self, load: Load, sizes: Array) -> Array:
        """What a layer costs a lone owner more, if its neighbours are groups."""
        return np.asarray((sizes == 1) * FURTHER_CROSSINGS * load.entering_bytes / self._link.bytes_per_s)

    def _nodes(self, counts: Array, speeds: Array | float) -> Nodes:
        return Nodes(counts, speeds, self._threads, self._link.bytes_per_s, self._link.delay_s)

    def _edges(self, node_count: int, room_bytes: float) -> Array:
        """The positions between segments. A bond with much work is one by itself."""
        of_node_s = self._work_s.sum() / node_count / SEGMENTS_PER_NODE
        weights = self._work_s / max(of_node_s, LEAST_SEGMENT_SHARE * self._work_s.max())
        weights = np.minimum(weights + SEGMENTS_PER_NODE * self.held_bytes / room_bytes, 1)
        is_edge = (
            np.diff(np.floor(np.append(0, weights).cumsum() + 1e-9)) > 0
        )  # By site: one is on its right.
        is_edge[:-1] |= weights[1:] == 1
        is_edge[-2:] = False, True  # The last site runs no gates.
        return np.append(0, 1 + np.flatnonzero(is_edge))

    def _loads(self, edges: Array, most_segments: int) -> Load:
        """By a range's first segment and its further ones. Of two layers, it is the one with more to do."""
        is_odd = np.arange(len(self._cost_s)) % 2

        def largest(values: Array) -> Array:
            return _over_ranges(np.maximum.reduceat(values, edges[:-1]), np.maximum, most_segments)

        def total(values: Array) -> Array:
            halves = (np.add.reduceat(values * each, edges[:-1]) for each in (is_odd, 1 - is_odd))
            return np.asarray(np.maximum(*(_over_ranges(each, np.add, most_segments) for each in halves)))

        at_edges_bytes = self._crossing_bytes[edges]
        at_stops_bytes = sliding_window_view(
            np.pad(at_edges_bytes[1:], (0, most_segments - 1)), most_segments
        )
        parts = (
            np.maximum(total(self._work_s), largest(self._cost_s)),
            total(self._work_s * is_too_small(self._cost_s, self._threads)),
            largest(self._cost_s),
            np.maximum(total(self._sites_bytes), largest(self._size_bytes)),
            largest(self._size_bytes),
            (at_edges_bytes[:-1, None] + at_stops_bytes) / 2,
        )
        return Load(*(each[..., None] for each in parts))


def _width_price(load: Load) -> Array:
    return np.asarray(1 + WIDTH_PRICE * np.maximum(load.sites_bytes / (load.largest_bytes + 1) - 1, 0))


def _over_ranges(by_segment: Array, combine: np.ufunc, most_segments: int) -> Array:
    """By a range's first segment and its further ones."""
    windows = sliding_window_view(np.pad(by_segment, (0, most_segments - 1)), most_segments)
    return np.asarray(combine.accumulate(windows, axis=1))


def _fastest(times_s: Array, edges: Array, node_count: int) -> GroupPlan | None:
    """`times_s` is by first segment, further segments and members, and never rises with those."""
    segment_count, least_s = len(times_s), times_s.min(axis=(1, 2)).max()
    even_width = min(MOST_SEGMENTS, 2 * -(-segment_count // node_count))
    lone_s = times_s[:, :even_width, 0]
    limits_s = np.geomspace(least_s, max(least_s, lone_s[np.isfinite(lone_s)].max()), TIMES_TRIED)
    # By first segment, further segments and limit: the nodes needed. More owners load and read faster.
    sizes = 1.0 + (times_s[..., None] > limits_s).sum(axis=2)
    sizes[sizes > times_s.shape[2]] = np.inf
    counts, widths = np.zeros((segment_count + 1, TIMES_TRIED)), np.zeros((segment_count, TIMES_TRIED), int)
    for first in reversed(range(segment_count)):
        rest = counts[first + 1 : first + 1 + MOST_SEGMENTS]
        tried = rest + sizes[first, : len(rest)] - 1e-4
        widths[first], counts[first] = tried.argmin(axis=0), tried.min(axis=0)

    needed = np.ceil(counts[0])
    lacks_spares = needed > node_count - node_count // NODES_PER_SPARE
    prices = limits_s * (1 + NODES_RISK * needed + SPARES_WORTH * lacks_spares)
    limit = int(np.where(needed <= node_count, prices, np.inf).argmin())
    if needed[limit] > node_count:
        return None
    cuts, chosen, slowest_s, first = [0], [], 0.0, 0
    while first < segment_count:
        width = widths[first, limit]
        chosen.append(int(sizes[first, width, limit]))
        slowest_s = max(slowest_s, times_s[first, width, chosen[-1] - 1])
        first += 1 + width
        cuts.append(int(edges[first]))
    return GroupPlan(cuts, chosen, float(slowest_s))
