"""Walks: readings that go to the right along the chain, carrying a few arrays from site to site.

Samples, amplitudes and long Pauli strings (pauli_strings.py) are all read this way. A walk only says how to
cross some sites. It need not know where they are, nor how many come at a time, but its bits must not depend
on that. Walks do not depend on one another, so they run side by side.
"""

import math
from abc import abstractmethod
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, pairwise, starmap
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from bondchain.mps.basis import Axis, basis_matrices
from bondchain.mps.contraction import Contractions, Operand, turning_weights
from bondchain.mps.program import Header, Program
from bondchain.mps.tensor import Array, BlockTensor, Pattern
from bondchain.readout.environment import product_cost_s
from bondchain.readout.point import Amplitude, Point
from bondchain.readout.request import Request
from bondchain.readout.steps import LEFT, RIGHT, Extent, Resting, Step, WalkState
from bondchain.system.claims import claim, spend

AMPLITUDES_PER_WALK = 256
MOST_SAMPLE_WALKS = 32  # Large batches make quick products. There are more only if each has 4,096 shots.
LEAST_SORTED_BOND = 256  # On a narrower bond, sorting vectors by sector costs more than it saves.
_ZERO_AMPLITUDE = Amplitude(0.0, 0.0, None, 0.0)


class Walk(Protocol):
    sites: range

    def cross(self, sites: Sequence[Resting], state: WalkState, threads: int) -> WalkState:
        """The state after these consecutive sites. It must change nothing, as a step may be tried again."""

    def finish(self, state: WalkState) -> bytes:
        """What the walk has found, after its last site. This goes to the node that makes the point."""

    def cost_s(self, tensor: BlockTensor) -> float:
        """A model of the time that it takes over one such site."""

    def state_bytes(self, widest: Extent) -> int:
        """The size of what it carries over such sites."""

    def workspace_bytes(self, step: Step) -> int:
        """The most memory that the step needs, if its sites are dense."""


class VectorWalk(Walk):
    """A walk along the whole chain that writes its own values into the point.

    Its models of time and memory are for carrying `count` row vectors. Override them to carry more.
    """

    def __init__(self, header: Header, count: int) -> None:
        self.sites, self._qubit_count, self._count = range(header.site_count), header.qubit_count, count

    @abstractmethod
    def record(self, found: bytes, point: Point) -> None:
        """Add what `finish` returned to a list or a dictionary of the point that is being made."""

    def cost_s(self, tensor: BlockTensor) -> float:
        return 5e-5 + 2.5 * product_cost_s(self._count, tensor)

    def state_bytes(self, widest: Extent) -> int:
        return 16 * widest.bond * self._count

    def workspace_bytes(self, step: Step) -> int:
        """Each vector is carried through both values of the qubit before one is chosen."""
        return 160 * self._count * (step.widest_bond + len(step.sites) // 4) + 64 * step.widest_bond**2


def vector_walks(request: Request, program: Program) -> list[VectorWalk]:
    """The walks for a request, in batches that can follow one another down the chain."""
    walks, strings = list[VectorWalk](), list(dict.fromkeys(request.amplitudes))
    for start in range(0, len(strings), AMPLITUDES_PER_WALK):
        walks.append(AmplitudeWalk(program.header, strings[start : start + AMPLITUDES_PER_WALK]))
    size = min(max(128, math.ceil(request.shots / MOST_SAMPLE_WALKS)), 4096)
    for batch, start in enumerate(range(0, request.shots, size), request.trajectory):
        walks.append(
            SampleWalk(program, range(request.shots)[start : start + size], request.seed or 0, batch)
        )
    return walks


class AmplitudeWalk(VectorWalk):
    """Carries, for each bit string, the logarithm of its left vector's length, and its direction.

    Logarithms and angles come from `math`, because NumPy's round differently with AVX-512 than without.
    """

    def __init__(self, header: Header, strings: Sequence[str]) -> None:
        super().__init__(header, len(strings))
        self._strings, text = strings, "".join(bits.ljust(header.site_count, "0") for bits in strings)
        self._bits = np.frombuffer(text.encode(), np.uint8).reshape(-1, header.site_count) - ord("0")

    def cross(self, sites: Sequence[Resting], state: WalkState, threads: int) -> WalkState:
        logs, vectors = state.arrays or (np.zeros(self._count), np.ones((self._count, 1), complex))
        for resting in sites:
            site, work = resting.site.tensor, Contractions()
            rows, places = _in_blocks(vectors, site.pattern.left_sizes)
            branches = work.rows_through(rows, site, _to_users_basis(resting.axis))
            vectors = _taken(work.run(threads).tensor(branches), places, self._bits[:, resting.site.index])
            # The factors by which the traversal rescaled its environment multiply up to 1 / <psi|psi>.
            lengths = _normalise_rows(vectors) * math.sqrt(resting.crossed[LEFT].factor)
            logs = logs + np.array([math.log(length) if length else -math.inf for length in lengths.tolist()])
        return replace(state, arrays=(logs, vectors))

    def finish(self, state: WalkState) -> bytes:
        logs, vectors = state.arrays
        return np.array([logs, [math.atan2(z.imag, z.real) for z in vectors[:, 0].tolist()]]).tobytes()

    def record(self, found: bytes, point: Point) -> None:
        logs, phases = np.frombuffer(found).reshape(2, -1).tolist()
        for bits, log, phase in zip(self._strings, logs, phases, strict=True):
            parts = math.exp(log) * math.cos(phase), math.exp(log) * math.sin(phase)
            point.amplitudes[bits] = Amplitude(*parts, log, phase) if log > -math.inf else _ZERO_AMPLITUDE


class SampleWalk(VectorWalk):
    """Draws a batch of shots qubit by qubit. Carries the bits so far, and each shot's left vector."""

    def __init__(self, program: Program, shots: range, seed: int, batch: int) -> None:
        """Of a dynamic program, `shots` are places among those that share its trajectory."""
        super().__init__(program.header, len(shots))
        self._program, self._shots, self._seed, self._batch = program, shots, seed, batch

    def _chances(self, sites: range) -> Array:
        """[site, shot]"""
        if (program := self._program).is_dynamic:
            shots = program.trajectory.shots[self._shots.start : self._shots.stop]
            return program.trajectory.sampling_chances(shots, program.depth, sites)
        # A batch has one stream of random numbers, in which each site has its own place.
        stream = np.random.PCG64([self._batch, self._seed]).advance(sites.start * self._count)
        return np.random.Generator(stream).random((len(sites), self._count))

    def cross(self, sites: Sequence[Resting], state: WalkState, threads: int) -> WalkState:
        drawn, vectors = state.arrays or (np.empty(0, np.uint8), np.ones((self._count, 1), complex))
        chances = self._chances(range(sites[0].site.index, sites[-1].site.index + 1))
        bits = np.empty(chances.shape, bool)
        # A site for which the vectors are sorted needs a call of the kernel to itself. The others share one.
        sectors = [resting.site.tensor.pattern.left_sizes for resting in sites]
        alone = [at for at, sizes in enumerate(sectors) if _is_worth_sorting(sizes)]
        edges = sorted({0, len(sites), *alone, *(at + 1 for at in alone)})
        for call in starmap(slice, pairwise(edges)):
            vectors, bits[call] = _draw(vectors, sites[call], chances[call], threads)
        return replace(state, arrays=(np.append(drawn, np.packbits(bits, axis=1)), vectors))

    def finish(self, state: WalkState) -> bytes:
        return state.arrays[0].tobytes()

    def record(self, found: bytes, point: Point) -> None:
        width = min(self._qubit_count, len(self.sites))
        packed = np.frombuffer(found, np.uint8).reshape(len(self.sites), -1)[:width]
        text = (np.unpackbits(packed, axis=1, count=self._count).T + ord("0")).tobytes().decode()
        point.samples.extend(text[start : start + width] for start in range(0, len(text), width))


def _draw(vectors: Array, sites: Sequence[Resting], chances: Array, threads: int) -> tuple[Array, Array]:
    """The vectors after these sites, and the bits drawn at each, by one call of the kernel."""
    rows, places = _in_blocks(vectors, sites[0].site.tensor.pattern.left_sizes)
    work, sorted_chances = Contractions(), np.empty_like(chances)
    sorted_chances[:, places] = chances
    carried: Operand = rows
    for resting, own in zip(sites, sorted_chances, strict=True):
        basis = _to_users_basis(resting.axis)
        half = resting.crossed[RIGHT].half
        assert half
        carried = last = work.draw(carried, resting.site.tensor, half, basis, own)
    results = work.run(threads)
    return _taken(results.tensor(last), places, 0), results.more.reshape(chances.shape)[:, places]


def _is_worth_sorting(sizes: tuple[int, ...]) -> bool:
    return len(sizes) > 1 and sum(sizes) >= LEAST_SORTED_BOND


def _in_blocks(vectors: Array, sizes: tuple[int, ...]) -> tuple[BlockTensor, Array]:
    """Row vectors as a tensor with these sectors, and the place of each vector among its rows.

    With a symmetry each vector lies in one sector. Sorted by that, few of them meet each block of a site.
    """
    if not _is_worth_sorting(sizes):
        return BlockTensor.of_matrix(vectors, sizes), np.arange(len(vectors))
    claim(vectors.nbytes * 5 // 4)  # A sorted copy, masks, and the blocks.
    lies_in = np.logical_or.reduceat(vectors != 0, list(accumulate(sizes[:-1], initial=0)), axis=1)
    first_sectors = lies_in.argmax(axis=1)
    order = np.argsort(first_sectors, kind="stable")
    _, group_starts, group_sizes = np.unique(first_sectors[order], return_index=True, return_counts=True)
    has_block = np.logical_or.reduceat(lies_in[order], group_starts, axis=0)  # [group, sector]
    has_block[0, 0] |= not has_block.any()  # Even a tensor of zeros needs one block.
    places = tuple((group, 0, sector) for group, sector in np.argwhere(has_block).tolist())
    table = Pattern(tuple(group_sizes.tolist()), sizes, places).table()
    data = vectors[order][has_block.repeat(group_sizes, axis=0).repeat(sizes, axis=1)]
    spend(data.nbytes)
    return BlockTensor((len(vectors), 2, sum(sizes)), table, data), order.argsort()


@lru_cache(maxsize=1024)
def _to_users_basis(axis: Axis) -> bytes:
    return turning_weights(basis_matrices(np.array([axis]))[0])


def _taken(branches: BlockTensor, places: Array, bits: Array | int) -> Array:
    """Of each vector's two branches, the one in which the qubit has its bit."""
    claim(branches.nbytes // 2)
    spend(branches.nbytes // 2)
    return np.asarray(branches.data.reshape(-1, branches.shape[2]).take(2 * places + bits, axis=0))


def _normalise_rows(vectors: Array) -> Array:
    """Scale each row to length 1 in place, unless it is zero. Returns the old lengths."""
    parts = vectors.view(float)
    lengths = np.sqrt(np.einsum("kb,kb->k", parts, parts))
    parts *= 1 / np.where(lengths > 0, lengths, 1)[:, None]
    return np.asarray(lengths)
