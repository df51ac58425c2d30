"""How many bytes of a run's sites each node has room for, and the layout that is even in bytes.

Beside its sites a node holds a checkpoint's copy of them, the readings under way (node/readings.py), the old
values that it retains (node/retained.py), and the workspace of its tasks. A *footprint* is what the first
three take for each byte of the sites.

All that is a model. A run that has run out of memory all the same is *spread*: each of its nodes gets the
same share of its memory filled, whatever that does to the speed. Only if that layout runs out too, and so
do any with members (memory_groups.py), is the run too large for these nodes.
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.memory import LEAST_SITES_PER_GATE, SITES_PER_GATE
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array
from bondchain.protocol.files import size_of
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.outlook import Outlook
from bondchain.protocol.placement.partition import TOLERANCE, Partitioner, range_sums
from bondchain.protocol.placement.speeds import Worker
from bondchain.readout.memory import LARGE_SITE_ENTRIES
from bondchain.readout.request import Request, reading_layers
from bondchain.schemas.shards import Shard
from bondchain.system.memory import RESERVE_BYTES

LEAST_FOOTPRINT = 2.0  # The sites, and a checkpoint's copy of each.
MOST_MEMORY_FACTOR = 3.0  # Of a reading with entropies; any other has 1 less. See `Reading.memory_factor`.
LOCAL_MEMORY_FACTOR = 1.0
PLANNED_SHARE = 0.8  # Of a node's memory. The rest is for retained values, further readings and their walks.
GATES_SHARE = 0.25  # Of a node's memory. No more is set aside for gates, unless one alone needs it.
WALKS_SHARE, SPREAD_WALKS_SHARE = 1 / 16, 1 / 128  # Of a node's memory.
UNEVEN = 1.05  # A spread run's cuts move once a node is this many times as full as it need be.
EVEN_SHORTAGES_FOR_PROOF, RELIEF = 3, 1.15  # After each, the sites of that node count so many times as much,
MOST_RELIEF = 64.0  # up to this in all.


class NodeCounts(NamedTuple):
    """How many nodes, like those of an attempt that has run out, could have done better."""

    least: float = 0  # With fewer, the fullest would be no emptier. Infinite if no number would do.
    most: int = 0  # More than these could not help. 0 if that is not known.


class Shortages:
    """What a spread run's layouts go by. An attempt begins from a checkpoint, whose sites may be far smaller.

    A node may hold more than its sites suggest, as where a reading's results gather, or other programs may
    have some of its memory. So a node that runs out in an even layout is *relieved*: it is given less. That
    overfills the others, so the true sizes come back after a few tries, or once no other program is to
    blame.
    """

    def __init__(self, site_count: int) -> None:
        self._largest_sizes = np.zeros(site_count)
        self._measured_sizes = np.zeros(site_count)  # The same, of the attempts that had loaded all sites.
        self._reliefs = np.ones(site_count)
        self._count = 0  # Of the latest shortages in even layouts,
        self._worker_count, self._is_squeezed = 0, False  # which all had this in common.

    @property
    def sizes(self) -> Array:
        """By site: how many bytes it counts as. All are 0 before the first shortage."""
        return self._largest_sizes * self._reliefs

    def note_sizes(self, sizes: Array, are_measured: bool) -> None:
        """A guess makes the small sites of a file as large as its mean. So a measurement replaces it."""
        if are_measured:
            self._largest_sizes = self._measured_sizes = np.maximum(self._measured_sizes, sizes)
        else:
            self._largest_sizes = np.maximum(self._largest_sizes, sizes)

    def helpful_counts(self, workers: Sequence[Worker]) -> NodeCounts:
        """A site cannot be cut, so at best the fullest node has only the largest."""
        sizes, memories = self._measured_sizes, _memory_bytes(workers)
        if not (workers and sizes.any()):
            return NodeCounts()
        most = _nodes_to_hold(sizes, UNEVEN * sizes.max() * memories.min() / memories.max())
        if len(workers) >= most:
            return NodeCounts(math.inf, most)
        fullest = (range_sums(sizes, even_cuts(workers, sizes)) / memories).max()
        return NodeCounts(min(most, _nodes_to_hold(sizes, (1 - TOLERANCE) * fullest * memories.max())), most)

    def see_even(self, sites: range, worker_count: int, is_squeezed: bool) -> bool:
        """The node of these sites has run out, in a layout that was even. Has relief been tried enough?"""
        if (worker_count, is_squeezed) != (self._worker_count, self._is_squeezed):
            was_relieved = self._reliefs.max() > 1
            self._reliefs[:], self._count = 1.0, 0
            self._worker_count, self._is_squeezed = worker_count, is_squeezed
            if was_relieved:
                return False
        self._count += 1
        self._reliefs[sites] = np.minimum(RELIEF * self._reliefs[sites], MOST_RELIEF)
        if not is_squeezed and self._count % EVEN_SHORTAGES_FOR_PROOF == 0:
            self._reliefs[:] = 1.0
        return self._count >= EVEN_SHORTAGES_FOR_PROOF


class Footprint(Struct, frozen=True):
    of_small_sites: float = LEAST_FOOTPRINT
    kept_of_large_sites: float = 1.0  # By a reading, in sites of double precision. See `Reader.kept_bytes`.
    bra_bytes: int = 0  # In all. They are taken to lie along the chain as those of the sites do.
    walk_bytes: int = 0  # What the largest walk needs on one node. Only a plan knows that.

    def if_read_locally(self) -> "Footprint":
        """Such a reading keeps only the old values of sites that wait for a neighbour."""
        return replace(self, of_small_sites=LEAST_FOOTPRINT + LOCAL_MEMORY_FACTOR, kept_of_large_sites=0.5)

    def mean(self, chain: ChainState) -> float:
        """Over all bytes of the chain.

        A large site has no copy, as its gates wait for a reading (node/readings.py) and for a disk that
        falls behind (node/saving.py). One in single precision may be read in double.
        """
        is_large = 2 * chain.bonds[:-1] * chain.bonds[1:] >= LARGE_SITE_ENTRIES
        # A reading also keeps a half between the two states, whose size is the geometric mean of theirs.
        bra_ratio = self.bra_bytes and self.bra_bytes / max(1.0, float(chain.sizes_bytes.sum()))
        of_bra = bra_ratio + math.sqrt(bra_ratio)
        if not is_large.any():
            return self.of_small_sites + of_bra
        of_large_sites = 1 + self.kept_of_large_sites * np.where(chain.precision_costs < 1, 2, 1)
        by_site = np.where(is_large, of_large_sites, self.of_small_sites)
        return float(np.average(by_site, weights=chain.sizes_bytes)) + of_bra


def footprint_of(program: Program, request: Request, bra_bytes: int = 0) -> Footprint:
    """The sites, and what a reading adds. One that is not the last keeps its copy while small gates go on.

    Making the plan of the reading could take the leader seconds, so this goes by the most that one can add.
    """
    has_series = len(reading_layers(request, program.header)) > 1
    return Footprint(
        of_small_sites=LEAST_FOOTPRINT + MOST_MEMORY_FACTOR - (not request.entropies) + has_series,
        kept_of_large_sites=1.5 + 0.5 * request.entropies if request.shots else 1.0,
        bra_bytes=bra_bytes,
    )


def sizes_in_files(shards: Iterable[Shard], site_count: int) -> Array:
    """By site: the mean of those in its file."""
    sizes = np.zeros(site_count)
    for shard in shards:
        sizes[list(shard.sites)] = size_of(shard.file) / max(1, len(shard.sites))
    return sizes


def with_bra(sizes: Array, bra_sizes: Array | float) -> Array:
    """By site: what a spread run's cuts share out. A bra is held only once, and may be large elsewhere."""
    return np.asarray(sizes + bra_sizes / LEAST_FOOTPRINT)


def most_bytes_per_thread(sizes: Array, layout: Layout, nodes: Sequence[Worker]) -> float:
    """Of any group of the layout, with these of its nodes. `sizes` are by site."""
    before, threads = np.append(0, sizes.cumsum()), Counter[Range]()
    for node in nodes:
        threads[layout.range_of[node.name]] += max(1, node.threads)
    return float(max(((before[own.stop] - before[own.start]) / threads[own] for own in threads), default=0))


def least_bytes(outlook: Outlook, footprint: Footprint) -> float:
    """What all nodes together cannot do without: the sites beside one gate, and beside the last reading."""
    sizes = outlook.sizes_bytes
    in_gates = (sizes.sum(axis=1) + LEAST_SITES_PER_GATE * sizes.max(axis=1)).max()
    in_reading = (1 + footprint.kept_of_large_sites) * sizes[-1].sum() + footprint.walk_bytes
    return float(max(in_gates, in_reading)) + footprint.bra_bytes


def why_too_large(outlook: Outlook, footprint: Footprint, memories_bytes: Sequence[float]) -> str:
    """Empty if the run should fit on nodes with so much memory each.

    It gives no figure for the need, because people are shown a warning again whenever its words change.
    """
    if least_bytes(outlook, footprint) > sum(memories_bytes) - RESERVE_BYTES * len(memories_bytes) > 0:
        what = "the run will not fit in the memory"
    elif (2 + LEAST_SITES_PER_GATE) * outlook.sizes_bytes.max() > max(memories_bytes, default=0) > 0:
        what = "the run's largest gates will not fit in the memory of any one node"
    elif footprint.walk_bytes > max(memories_bytes, default=0) > 0:
        what = "the run's reading will not fit in the memory of any one node"
    else:
        return ""
    return (
        f"if its bonds grow as expected, {what}. Lower the bond cap, raise the cutoff or the threshold, or "
        "give it more memory"
    )


def walks_bytes(workers: Sequence[Worker], is_spread: bool) -> int:
    """What the walks of a reading may carry at once. They may all come to wait on the smallest node."""
    share = SPREAD_WALKS_SHARE if is_spread else WALKS_SHARE
    return int(share * min(worker.memory_bytes for worker in workers))


def widest_bonds(site_count: int, max_bond: int) -> Array:
    """A bond can at most double with each site from the nearer end of the chain."""
    from_left = np.arange(site_count + 1)
    from_nearer_end = np.minimum(from_left, from_left[::-1])
    return np.asarray(np.minimum(2.0 ** np.minimum(from_nearer_end, 30), max_bond))


def most_state_bytes(site_count: int, max_bond: int) -> int:
    """If it is dense."""
    bonds = widest_bonds(site_count, max_bond)
    return int(32 * bonds[:-1] @ bonds[1:])


def abreast_bytes(sizes: Array, threads: Array | int) -> Array:
    """What the gates take that so many threads run at once.

    A site is in one gate at a time, so no more gates are under way than there are pairs of large sites.
    """
    gates_bytes = SITES_PER_GATE * np.cumsum(np.append(0, np.sort(sizes)[::-2]))
    return np.asarray(gates_bytes[np.minimum(threads, len(gates_bytes) - 1)])


def rooms_bytes(workers: Sequence[Worker], sizes: Array, footprint: float) -> Array:
    """By worker: the bytes of sites that it may hold. If the state does not fit, all are overfilled alike.

    Each also gets room for one more site, so that whole sites can always be fitted in.
    """
    memory, threads = np.array([(worker.memory_bytes, worker.threads) for worker in workers], float).T
    # Gates that do not all fit take turns, and their cores help those that run.
    most_for_gates = np.maximum(SITES_PER_GATE * sizes.max(), GATES_SHARE * memory)
    free = memory - RESERVE_BYTES - np.minimum(abreast_bytes(sizes, threads.astype(int)), most_for_gates)
    rooms = PLANNED_SHARE / footprint * np.maximum(free, memory / 4) + 1
    return np.asarray(rooms * max(1.0, 1.1 * sizes.sum() / rooms.sum()) + sizes.max())


def even_cuts(workers: Sequence[Worker], sizes: Array) -> list[int]:
    """The cuts that leave the fullest of these nodes as empty as can be."""
    unlimited = np.full(len(workers), np.inf)
    return Partitioner(sizes, np.zeros(len(sizes) - 1), sizes, _memory_bytes(workers), unlimited).best()


def is_even(layout: Layout, workers: Sequence[Worker], sizes: Array) -> bool:
    """Could the fullest node be little emptier? A worker that the layout leaves out counts as empty."""
    workers = in_order_of(layout, workers)
    if not layout.by_node.keys() <= {worker.name for worker in workers}:
        return False
    cuts = [0, *(each.stop for each in layout.ranges)]
    cuts += cuts[-1:] * (len(workers) - len(layout.ranges))
    present, best = (
        range_sums(sizes, each) / _memory_bytes(workers) for each in (cuts, even_cuts(workers, sizes))
    )
    return bool(present.max() <= UNEVEN * best.max())


def in_order_of(layout: Layout | None, workers: Sequence[Worker]) -> list[Worker]:
    """First those that the layout uses, from left to right, so that few sites have to move."""
    places = {name: place for place, name in enumerate(layout.range_of if layout else ())}
    return sorted(workers, key=lambda worker: (places.get(worker.name, len(places)), worker.place_in_line()))


def _nodes_to_hold(sizes: Array, room_bytes: float) -> int:
    """If each takes sites for as long as it has room, and at least one."""
    before, count, start = np.append(0, sizes.cumsum()).tolist(), 0, 0
    while start < len(sizes):
        count, start = count + 1, max(start + 1, bisect_right(before, before[start] + room_bytes) - 1)
    return count


def _memory_bytes(workers: Sequence[Worker]) -> Array:
    return np.array([max(1, worker.memory_bytes) for worker in workers], float)
