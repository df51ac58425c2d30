"""Walks: readings that go along the chain, carrying a few arrays from site to site.

All that spans more than two sites is read this way. This module also has amplitudes. A walk only says how to
cross some sites. It need not know where they are, nor how many come at a time, but its bits must not depend
on that. Walks do not depend on one another, so they run side by side.
"""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, chain

import numpy as np
from msgspec.structs import replace

from bondchain.mps.basis import Axis, basis_matrices
from bondchain.mps.contraction import Contractions, turning_weights
from bondchain.mps.program import Header
from bondchain.mps.tensor import Array, BlockTensor, Pattern
from bondchain.readout.environment import product_cost_s
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.readout.steps import LEFT, Extent, Resting, Step, WalkState
from bondchain.readout.tiers import Tier, amplitude_of, in_tiers, log_of
from bondchain.system.claims import claim, spend

AMPLITUDES_PER_WALK = 256
MOST_UNJOINED_BLOCKS, JOINED_ROWS = 2**16, 32  # See `_group_starts`.
LEAST_SORTED_BOND = 256  # On a narrower bond, sorting vectors by sector costs more than it saves.


class Walk(ABC):
    sites: range  # In the order of crossing, which may be from right to left.
    reads_halves = False  # It has a `needs_halves`.
    needs_bra = False  # Its steps come with the bra's sites.

    def needs_halves(self, index: int) -> bool:
        """Does it read both halves of this site? A large site may have to make them again: see memory.py."""
        return False

    def is_ready(self, resting: Resting) -> bool:
        """Has this settled site all that other walks are to leave there for this one?"""
        return True

    @abstractmethod
    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        """The state after the step's sites. It must change nothing, as a step may be tried again."""

    @abstractmethod
    def finish(self, state: WalkState) -> bytes:
        """What the walk has found, after its last site. This goes to the node that makes the point."""

    @abstractmethod
    def cost_s(self, tensor: BlockTensor) -> float:
        """A model of the time that it takes over one such site."""

    @abstractmethod
    def state_bytes(self, widest: Extent) -> int:
        """The size of what it carries over such sites."""

    @abstractmethod
    def workspace_bytes(self, step: Step) -> int:
        """The most memory that the step needs, if its sites are dense."""


class RecordingWalk(Walk):
    """A walk that writes its own values into the point."""

    @abstractmethod
    def record(self, found: bytes, point: Point) -> None:
        """Add what `finish` returned to a list or a dictionary of the point that is being made."""


class VectorWalk(RecordingWalk):
    """A walk that carries up to `count` row vectors along the whole chain."""

    def __init__(self, header: Header, count: int) -> None:
        self.sites, self._qubit_count, self._count = range(header.site_count), header.qubit_count, count

    def cost_s(self, tensor: BlockTensor) -> float:
        return 5e-5 + 2.5 * product_cost_s(self._count, tensor)

    def state_bytes(self, widest: Extent) -> int:
        return 16 * widest.bond * self._count

    def workspace_bytes(self, step: Step) -> int:
        """Each vector is carried through both values of the qubit before one is chosen."""
        return 160 * self._count * (step.widest_bond + len(step.sites) // 4) + 64 * step.widest_bond**2


def amplitude_walks(request: Request, header: Header) -> list["AmplitudeWalk"]:
    """In batches that can follow one another down the chain."""
    strings = list(dict.fromkeys(request.amplitudes))
    starts = range(0, len(strings), AMPLITUDES_PER_WALK)
    return [AmplitudeWalk(header, strings[start : start + AMPLITUDES_PER_WALK]) for start in starts]


class AmplitudeWalk(VectorWalk):
    """Carries the logarithm of 1 / |psi| so far, and the bit strings' left vectors, in tiers."""

    def __init__(self, header: Header, strings: Sequence[str]) -> None:
        super().__init__(header, len(strings))
        self._strings, text = strings, "".join(bits.ljust(header.site_count, "0") for bits in strings)
        self._bits = np.frombuffer(text.encode(), np.uint8).reshape(-1, header.site_count) - ord("0")

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        at_first = np.zeros(1), np.ones((self._count, 1), complex), np.zeros(self._count, np.int64)
        log_scale, *carried = state.arrays or at_first
        tiers: Sequence[Tier] = list(map(Tier, carried[::2], carried[1::2]))
        for resting in step.sites:
            tiers = in_tiers([Tier(self._beyond(rows, resting, threads), powers) for rows, powers in tiers])
            # The factors by which the traversal rescaled its environment multiply up to 1 / <psi|psi>.
            log_scale = log_scale + log_of(resting.crossed[LEFT].factor) / 2
        return replace(state, arrays=(log_scale, *chain.from_iterable(tiers)))

    def _beyond(self, vectors: Array, resting: Resting, threads: int) -> Array:
        site, work = resting.site.tensor, Contractions()
        rows, places = in_blocks(vectors, site.pattern.left_sizes)
        branches = work.rows_through(rows, site, to_users_basis(resting.axis))
        return taken(work.run(threads).tensor(branches), places, self._bits[:, resting.site.index])

    def finish(self, state: WalkState) -> bytes:
        log_scale, *carried = state.arrays
        return np.concatenate([log_scale, *map(np.ravel, carried)]).tobytes()

    def record(self, found: bytes, point: Point) -> None:
        numbers = np.frombuffer(found, complex)
        by_string = numbers[1:].reshape(-1, 2, self._count).transpose(2, 0, 1).tolist()
        for bits, tiers in zip(self._strings, by_string, strict=True):
            terms = [(value, exponent.real) for value, exponent in tiers]
            point.amplitudes[bits] = amplitude_of(terms, numbers[0].real.item())


def is_worth_sorting(sizes: tuple[int, ...]) -> bool:
    return len(sizes) > 1 and sum(sizes) >= LEAST_SORTED_BOND


def _group_starts(sorted_sectors: Array, sector_count: int) -> Array:
    """A product has a block for each group and each sector. If those are too many, tiny groups are joined."""
    _, starts, counts = np.unique(sorted_sectors, return_index=True, return_counts=True)
    if len(starts) * sector_count <= MOST_UNJOINED_BLOCKS:
        return starts
    is_first_of_stretch = np.diff(starts // JOINED_ROWS, prepend=-1) > 0
    return np.asarray(starts[is_first_of_stretch | (counts >= JOINED_ROWS)])


def in_blocks(vectors: Array, sizes: tuple[int, ...]) -> tuple[BlockTensor, Array]:
    """Row vectors as a tensor with these sectors, and the place of each vector among its rows.

    With a symmetry each vector lies in one sector. Sorted by that, few of them meet each block of a site.
    """
    if not is_worth_sorting(sizes):
        return BlockTensor.of_matrix(vectors, sizes), np.arange(len(vectors))
    claim(vectors.nbytes * 5 // 4)  # A sorted copy, masks, and the blocks.
    lies_in = np.logical_or.reduceat(vectors != 0, list(accumulate(sizes[:-1], initial=0)), axis=1)
    first_sectors = lies_in.argmax(axis=1)
    order = np.argsort(first_sectors, kind="stable")
    group_starts = _group_starts(first_sectors[order], len(sizes))
    group_sizes = np.diff(group_starts, append=len(vectors))
    has_block = np.logical_or.reduceat(lies_in[order], group_starts, axis=0)  # [group, sector]
    has_block[0, 0] |= not has_block.any()  # Even a tensor of zeros needs one block.
    places = tuple((group, 0, sector) for group, sector in np.argwhere(has_block).tolist())
    table = Pattern(tuple(group_sizes.tolist()), sizes, places).table()
    data = vectors[order][has_block.repeat(group_sizes, axis=0).repeat(sizes, axis=1)]
    spend(data.nbytes)
    return BlockTensor((len(vectors), 2, sum(sizes)), table, data), order.argsort()


@lru_cache(maxsize=1024)
def to_users_basis(axis: Axis) -> bytes:
    return turning_weights(basis_matrices(np.array([axis]))[0])


def taken(branches: BlockTensor, places: Array, bits: Array | int) -> Array:
    """Of each vector's two branches, the one in which the qubit has its bit."""
    claim(branches.nbytes // 2)
    spend(branches.nbytes // 2)
    return np.asarray(branches.data.reshape(-1, branches.shape[2]).take(2 * places + bits, axis=0))


def normalise_rows(vectors: Array) -> Array:
    """Scale each row to length 1 in place, unless it is zero. Returns the old lengths."""
    parts = vectors.view(float)
    lengths = np.sqrt(np.einsum("kb,kb->k", parts, parts))
    parts *= 1 / np.where(lengths > 0, lengths, 1)[:, None]
    return np.asarray(lengths)
