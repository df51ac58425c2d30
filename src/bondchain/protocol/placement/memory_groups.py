"""Groups for the sake of memory, where a run's largest gates fit a node only in parts.

The parts of a gate are its components (mps/spread/), and each takes about its share of the memory. A dense
gate has one component, whose slices each need nearly as much as the whole gate. So members help only where
the sites are made of blocks.

A spread run (memory.py) whose large gate was refused tries a few layouts with members before those without.
Their nodes too have even shares of the bytes. The widest groups come first, as fewest gates then need room at
once. But an owner holds some of its range's sites whole, which limits the width.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from bondchain.mps.memory import SITES_PER_GATE, WIDEST_UNPLANNED
from bondchain.mps.tensor import Array
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.group_options import inner_cuts
from bondchain.protocol.placement.groups import GROUP_SIZES
from bondchain.protocol.placement.memory import GATES_SHARE, PLANNED_SHARE
from bondchain.protocol.placement.partition import Partitioner, range_sums
from bondchain.protocol.placement.speeds import Worker, room_for_state_bytes
from bondchain.system.memory import RESERVE_BYTES

MOST_FILL = 0.75  # A fuller site counts as dense. One with two blocks of four has 0.5.
LARGEST_GROUP = int(GROUP_SIZES[-1])
# On each number of nodes, so many attempts with members must get no further. They alternate two layouts.
TRIES, LAYOUTS_TRIED = 3, 2


def least_part_share(chain: ChainState) -> float:
    """Of the largest gate's memory, one node needs about so much at least. 1 if members would not help."""
    largest = int(chain.sizes_bytes.argmax())
    fill = float(np.broadcast_to(chain.fills, len(chain.layers))[largest])
    return fill if fill <= MOST_FILL and chain.bonds.max() > WIDEST_UNPLANNED else 1.0


def needed_nodes(chain: ChainState, layout: Layout, node_bytes: int) -> frozenset[str]:
    """Those that a run keeps when others come: the groups whose owners have no room for a whole gate."""
    if not layout.members or (part_share := least_part_share(chain)) == 1:
        return frozenset()
    needed, sizes = set[str](), chain.sizes_bytes
    for own in layout.ranges:
        held = sizes[own.start : own.stop]
        whole_bytes = chain.footprint * held.sum() + SITES_PER_GATE * held.max()
        if own.members and (count := whole_bytes / max(1, PLANNED_SHARE * node_bytes - RESERVE_BYTES)) > 1:
            needed.update(own.group[: max(math.ceil(count), _group_size(part_share))])
    return frozenset(needed)


class GroupTrials:
    """Which layouts with members a spread run has yet to try."""

    def __init__(self) -> None:
        self.part_share = 1.0  # As `least_part_share`, once a gate that has parts has mattered.
        self._whole_shares = np.ones(1)  # By site: 1 if its owner must hold it whole, and else 0.
        self._node_count, self._tried_count = 0, 0
        self._failed_layer = -1  # The furthest that the slowest site has got in any of them.

    @property
    def useful_nodes(self) -> int:
        """With more, the largest component of a gate would take as much as before."""
        return _group_size(self.part_share) if self.part_share < 1 else 0

    def see_large_gate(self, chain: ChainState, node_bytes: int) -> None:
        """The run has run out of memory in a gate, or while it had members."""
        if SITES_PER_GATE * chain.sizes_bytes.max() > GATES_SHARE * (node_bytes - RESERVE_BYTES):
            self.part_share = min(self.part_share, least_part_share(chain))
            is_small = np.maximum(chain.bonds[:-1], chain.bonds[1:]) <= WIDEST_UNPLANNED
            self._whole_shares = np.where(is_small | (not chain.reads_locally), 1.0, 0.0)

    def see_tried(self, node_count: int, layer: int) -> None:
        """The layout that `next_layout` gave for so many nodes has run out at this layer."""
        is_repeat = node_count == self._node_count and layer <= self._failed_layer
        self._tried_count = 1 + self._tried_count * is_repeat
        self._node_count, self._failed_layer = node_count, max(layer, self._failed_layer)

    def next_layout(self, workers: Sequence[Worker], sizes: Array) -> Layout | None:
        """None if all have been tried on so many nodes, or if members would not help."""
        tried_count = self._tried_count * (len(workers) == self._node_count)
        if self.part_share == 1 or len(workers) < 2 or tried_count >= TRIES:
            return None
        layouts = list(_even_groups(workers, sizes))
        room_bytes = min(room_for_state_bytes([each]) for each in workers)
        whole_sizes = sizes * self._whole_shares
        able = [
            each
            for each in layouts
            if range_sums(whole_sizes, [0, *(own.stop for own in each.ranges)]).max() <= room_bytes
        ]
        chosen = able[:LAYOUTS_TRIED] or layouts[-LAYOUTS_TRIED:][::-1]
        return chosen[tried_count % len(chosen)]


def _group_size(part_share: float) -> int:
    return min(LARGEST_GROUP, math.ceil(2 / part_share))


def _even_groups(workers: Sequence[Worker], sizes: Array) -> Iterator[Layout]:
    """With as few ranges as can be, and then with twice as many, down to groups of two or three."""
    count = math.ceil(len(workers) / LARGEST_GROUP)
    while 2 * count <= len(workers):
        ends = [len(workers) * place // count for place in range(count + 1)]
        groups = [workers[start:stop] for start, stop in pairwise(ends)]
        memories = np.array([sum(max(1, each.memory_bytes) for each in group) for group in groups], float)
        cuts = Partitioner(sizes, np.zeros(len(sizes) - 1), sizes, memories, np.inf * memories).best()
        ranges = tuple(
            Range(
                owner.name,
                start,
                stop,
                tuple(each.name for each in members),
                inner_cuts(sizes, start, stop, 1 + len(members)),
            )
            for (owner, *members), (start, stop) in zip(groups, pairwise(cuts), strict=True)
            if start < stop
        )
        yield Layout(ranges, (0,) * (len(ranges) - 1))
        count *= 2
