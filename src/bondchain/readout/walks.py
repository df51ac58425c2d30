"""Walks: they go to the right along the chain, each carrying a few arrays from site to site.

Pauli strings that span more than two sites, samples and amplitudes are all read this way. Walks do not depend
on one another, so they run side by side, and they stay off the serial path of the environments.
"""

import math
from abc import abstractmethod
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import accumulate, pairwise, starmap
from typing import TYPE_CHECKING, Protocol

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.basis import USERS_AXIS, Axis, basis_matrices, basis_rotations
from bondchain.mps.program import Header
from bondchain.mps.tensor import Array, BlockTensor, Pattern
from bondchain.readout.environment import (
    IDENTITY,
    LEAST_WEIGHT,
    UPPER_TRIANGLE,
    Contractions,
    Environment,
    Operand,
    is_single,
    product_cost_s,
    turning_weights,
    weights_of,
)
from bondchain.readout.request import PauliString, Request, Table
from bondchain.readout.steps import LEFT, RIGHT, Resting, Step, WalkState
from bondchain.readout.survey import LETTERS, in_users_bases, one_qubit_paulis

if TYPE_CHECKING:
    from bondchain.readout.point import Point

OPEN_STRINGS_PER_WALK = 8  # Enough to hide a step's overhead, and few enough to spread over many cores.
AMPLITUDES_PER_WALK = 256
MOST_SAMPLE_WALKS = 32  # Until each has 4,096 shots. Larger batches make quicker products.
LEAST_SORTED_BOND = 256  # On a narrower bond, sorting vectors by sector costs more than it saves.
ROUNDING = 1e-15  # A smaller term in a turned Pauli matrix would only fill blocks that should be absent.


class Walk(Protocol):
    sites: range

    def cross(self, sites: Sequence[Resting], walk_state: WalkState, threads: int) -> WalkState: ...

    def finish(self, walk_state: WalkState) -> bytes:
        """What the walk has found, after its last site."""

    def cost_s(self, tensor: BlockTensor) -> float:
        """A model of the time that it takes over one such site."""

    def state_bytes(self, bond: int) -> int: ...

    def workspace_bytes(self, step: Step) -> int: ...


class OpenString(Struct, frozen=True, eq=False):
    """One left environment with Pauli letters inside, which serves every string that begins with them.

    A *closing letter* ends a string: it is one more letter, on a site that the open string reaches, and costs
    no product.
    """

    # By site, ascending. None of them is on or beyond the last closing letter's site.
    letters: dict[int, str]
    closing_sites: Sequence[int]  # Ascending.
    closing_letters: str

    @property
    def first(self) -> int:
        return next(iter(self.letters), self.closing_sites[0])

    @property
    def last(self) -> int:
        return self.closing_sites[-1]

    @property
    def widest_gap(self) -> int:
        """The greatest distance from one letter to the next in any of its strings."""
        return max((right - left for left, right in pairwise([*self.letters, self.last])), default=0)

    def closings_in(self, sites: range) -> slice:
        return slice(
            bisect_left(self.closing_sites, sites.start), bisect_left(self.closing_sites, sites.stop)
        )


def open_strings_for(strings: Iterable[PauliString]) -> list[tuple[OpenString, list[PauliString]]]:
    """Open strings for these strings, each with the strings that its closing letters read.

    "X0 Z1 X2" and "X0 Z1 Z2 Y3" share one open string, as do "Z0 Z5" and "Z0 Z9".
    """
    groups: list[list[PauliString]] = []
    for string in sorted(strings, key=lambda string: (string[0], string[:-1], string[-1]), reverse=True):
        leader, shared = groups[-1][0] if groups else (), len(string) - 1
        if (
            leader[:shared] == string[:shared]
            and len(leader) > shared
            and leader[shared][0] >= string[-1][0]
            and leader[0][0] == string[0][0]
        ):
            groups[-1].append(string)
        else:
            groups.append([string])
    open_strings = []
    for group in groups:
        letters = dict(group[0][:-1])
        group.sort(key=lambda string: string[-1])
        sites, closings = zip(*(string[-1] for string in group), strict=True)
        open_strings.append((OpenString(letters, sites, "".join(closings)), group))
    return open_strings


def open_strings_for_table(table: Table) -> list[OpenString]:
    """The rows of the upper triangle; then, if the two letters differ, the columns of the lower."""
    qubits = np.array(table.qubits).data  # Slices of a memoryview share their memory.
    return [
        OpenString({qubits[row]: first}, qubits[row + 1 :], second * (len(qubits) - row - 1))
        for first, second in dict.fromkeys([tuple(table.paulis), tuple(table.paulis[::-1])])
        for row in range(len(qubits) - 1)
    ]


def fill_table(table: Table, values: Sequence[Array]) -> Array:
    """From the values of `open_strings_for_table`. The diagonal is the real part of <P_i Q_i>: 1 or 0."""
    size = len(table.qubits)
    filled = np.eye(size) * (table.paulis[0] == table.paulis[1])
    for row in range(size - 1):
        filled[row, row + 1 :] = values[row]
        filled[row + 1 :, row] = values[row - (size - 1)]
    return filled


@lru_cache(maxsize=1024)
def _stored_pauli(letter: str, axis: Axis) -> bytes:
    """The user's Pauli matrix as an operator on a qubit that is stored in this basis."""
    terms = basis_rotations(np.array([axis]))[0, LETTERS.index(letter), 1:].tolist()
    x, y, z = (term if abs(term) > ROUNDING else 0.0 for term in terms)
    return weights_of([[z, complex(x, -y)], [complex(x, y), -z]])


class PauliWalk:
    """Carries, for each open string, the values that it has found, and its environment while it is open."""

    def __init__(self, open_strings: Sequence[OpenString]) -> None:
        self.open_strings = open_strings
        self.sites = range(min(s.first for s in open_strings), max(s.last for s in open_strings) + 1)

    def cross(self, sites: Sequence[Resting], walk_state: WalkState, threads: int) -> WalkState:
        found = list(walk_state.arrays or [np.empty(0)] * len(self.open_strings))
        environments = list(walk_state.environments or [None] * len(self.open_strings))
        start, stop = sites[0].site.index, sites[-1].site.index + 1
        norms = self._norms(sites, threads)
        for at, open_string in enumerate(self.open_strings):
            # Each open string has a call of its own, so that the halves of only one are in memory.
            if covered := range(max(start, open_string.first), min(stop, open_string.last + 1)):
                own = sites[covered.start - start : covered.stop - start]
                values, environments[at] = _follow(open_string, environments[at], own, threads)
                probed = np.array(open_string.closing_sites[open_string.closings_in(covered)], int) - start
                found[at] = np.concatenate([found[at], values / norms[probed]])
        return replace(walk_state, arrays=tuple(found), environments=tuple(environments))

    def _norms(self, sites: Sequence[Resting], threads: int) -> Array:
        """<psi|psi> at each site that has a closing letter. It is NaN where the state has vanished."""
        covered, work = range(sites[0].site.index, sites[-1].site.index + 1), Contractions()
        probed = sorted(
            {at for each in self.open_strings for at in each.closing_sites[each.closings_in(covered)]}
        )
        for index in probed:
            work.join_halves(*sites[index - covered.start].halves, IDENTITY)
        norms = np.zeros(len(sites))
        norms[np.array(probed, int) - covered.start] = one_qubit_paulis(work.run(threads).numbers)[:, 0]
        return np.where(norms > LEAST_WEIGHT, norms, math.nan)

    def finish(self, walk_state: WalkState) -> bytes:
        return bytes(np.clip(np.concatenate(walk_state.arrays), -1, 1))

    def cost_s(self, tensor: BlockTensor) -> float:
        return 2 * len(self.open_strings) * product_cost_s(tensor.shape[0], tensor)

    def state_bytes(self, bond: int) -> int:
        return 16 * bond**2 * len(self.open_strings)

    def workspace_bytes(self, step: Step) -> int:
        """One open string's half and environment at each site, the kernel's scratch, and what goes on."""
        return 16 * (3 * step.bond_squares + 6 * step.widest_bond**2) + self.state_bytes(step.widest_bond)


def _follow(
    open_string: OpenString, arrived: Environment | None, sites: Sequence[Resting], threads: int
) -> tuple[Array, Environment | None]:
    """The open string's closing letters on these sites, not yet divided by the norm; and its environment, if
    it goes on.
    """
    closings = open_string.closings_in(range(sites[0].site.index, sites[-1].site.index + 1))
    closing_sites, letters = open_string.closing_sites[closings], open_string.closing_letters[closings]
    is_turned = any(resting.axis != USERS_AXIS for resting in sites)
    wanted = UPPER_TRIANGLE if is_turned or letters.strip("Z") else IDENTITY
    work, probed, last, joins = Contractions(), set(closing_sites), open_string.last, {}
    carried: Operand | None = arrived
    for resting in sites:
        index, tensor, (bare_half, right_half) = resting.site.index, resting.site.tensor, resting.halves
        work.is_single = is_single(bare_half)
        half = bare_half if carried is None else work.left_half(carried, tensor)
        if index in probed:
            joins[index] = work.join_halves(half, right_half, wanted)
        if index < last:
            letter = open_string.letters.get(index)
            operator = _stored_pauli(letter, resting.axis) if letter else IDENTITY
            carried = work.close_left(half, tensor, operator, resting.crossed[LEFT].factor)

    results, start = work.run(threads), sites[0].site.index
    paulis = one_qubit_paulis(results.numbers[[joins[index] for index in closing_sites]])
    if is_turned and letters:
        paulis = in_users_bases(paulis, np.array([sites[index - start].axis for index in closing_sites]))
    values = paulis[np.arange(len(letters)), np.array([LETTERS.index(each) for each in letters], int)]
    return values, results.tensor(-1) if sites[-1].site.index < last else None


def pauli_walks(open_strings: Iterable[OpenString]) -> list[PauliWalk]:
    """A few open strings that begin close together share each walk."""
    groups: list[list[OpenString]] = []
    for open_string in sorted(open_strings, key=lambda open_string: open_string.first):
        group = groups[-1] if groups else []
        if (
            0 < len(group) < OPEN_STRINGS_PER_WALK
            and open_string.first - group[0].first < OPEN_STRINGS_PER_WALK
        ):
            group.append(open_string)
        else:
            groups.append([open_string])
    return [PauliWalk(group) for group in groups]


def _is_worth_sorting(sizes: tuple[int, ...]) -> bool:
    return len(sizes) > 1 and sum(sizes) >= LEAST_SORTED_BOND


def _in_blocks(vectors: Array, sizes: tuple[int, ...]) -> tuple[BlockTensor, Array]:
    """Row vectors as a tensor with these sectors, and the place of each vector among its rows.

    With a symmetry each vector lies in one sector. Sorted by that, few of them meet each block of a site.
    """
    shape = len(vectors), 2, sum(sizes)
    if not _is_worth_sorting(sizes):
        unsorted = BlockTensor(shape, _unsorted_table(len(vectors), sizes), vectors.ravel())
        return unsorted, np.arange(len(vectors))
    lives_in = np.logical_or.reduceat(vectors != 0, list(accumulate(sizes[:-1], initial=0)), axis=1)
    homes = lives_in.argmax(axis=1)
    order = np.argsort(homes, kind="stable")
    _, firsts, counts = np.unique(homes[order], return_index=True, return_counts=True)
    has_block = np.logical_or.reduceat(lives_in[order], firsts, axis=0)
    has_block[0, 0] |= not has_block.any()
    places = tuple((group, 0, sector) for group, sector in np.argwhere(has_block).tolist())
    data = vectors[order][has_block.repeat(counts, axis=0).repeat(sizes, axis=1)]
    return BlockTensor(shape, Pattern(tuple(counts.tolist()), sizes, places).table(), data), order.argsort()


@lru_cache(maxsize=256)
def _unsorted_table(rows: int, sizes: tuple[int, ...]) -> bytes:
    return Pattern((rows,), sizes, tuple((0, 0, sector) for sector in range(len(sizes)))).table()


@lru_cache(maxsize=1024)
def _to_users_basis(axis: Axis) -> bytes:
    return turning_weights(basis_matrices(np.array([axis]))[0])


def _taken(branches: BlockTensor, places: Array, bits: Array | int) -> Array:
    """Of each vector's two branches, the one in which the qubit has its bit."""
    return np.asarray(branches.data.reshape(-1, branches.shape[2]).take(2 * places + bits, axis=0))


class VectorWalk(Walk):
    """Carries so many row vectors along the whole chain, and writes what it finds into the point."""

    def __init__(self, header: Header, count: int) -> None:
        self.sites, self._qubit_count, self._count = range(header.site_count), header.qubit_count, count

    @abstractmethod
    def record(self, found: bytes, point: "Point") -> None: ...

    def cost_s(self, tensor: BlockTensor) -> float:
        return 5e-5 + 2.5 * product_cost_s(self._count, tensor)

    def state_bytes(self, bond: int) -> int:
        return 16 * bond * self._count

    def workspace_bytes(self, step: Step) -> int:
        """Each vector is carried through both values of the qubit before one is chosen."""
        return 10 * self.state_bytes(step.widest_bond + len(step.sites) // 4) + 64 * step.widest_bond**2


class SampleWalk(VectorWalk):
    """Draws a batch of shots qubit by qubit. Carries the bits so far, and each shot's left vector."""

    def __init__(self, header: Header, shots: int, seed: int, batch: int) -> None:
        super().__init__(header, shots)
        self._seed, self._batch = seed, batch

    def cross(self, sites: Sequence[Resting], walk_state: WalkState, threads: int) -> WalkState:
        drawn, vectors = walk_state.arrays or (np.empty(0, np.uint8), np.ones((self._count, 1), complex))
        stream = np.random.PCG64([self._batch, self._seed]).advance(sites[0].site.index * self._count)
        chances = np.random.Generator(stream).random((len(sites), self._count))
        bits = np.empty(chances.shape, bool)
        # The vectors are sorted for one site at a time. Over all other sites the kernel carries them itself.
        sectors = [resting.site.tensor.pattern.left_sizes for resting in sites]
        alone = [at for at, sizes in enumerate(sectors) if _is_worth_sorting(sizes)]
        for own in starmap(slice, pairwise(sorted({0, len(sites), *alone, *(at + 1 for at in alone)}))):
            vectors, bits[own] = self._draw(vectors, sites[own], chances[own], threads)
        return replace(walk_state, arrays=(np.append(drawn, np.packbits(bits, axis=1)), vectors))

    def _draw(
        self, vectors: Array, sites: Sequence[Resting], chances: Array, threads: int
    ) -> tuple[Array, Array]:
        """The vectors after these sites, and the bits drawn at each, by one call of the kernel."""
        rows, places = _in_blocks(vectors, sites[0].site.tensor.pattern.left_sizes)
        work, sorted_chances = Contractions(), np.empty_like(chances)
        sorted_chances[:, places] = chances
        carried: Operand = rows
        for resting, own in zip(sites, sorted_chances, strict=True):
            basis = _to_users_basis(resting.axis)
            carried = last = work.draw(carried, resting.site.tensor, resting.halves[RIGHT], basis, own)
        results = work.run(threads)
        return _taken(results.tensor(last), places, 0), results.more.reshape(chances.shape)[:, places]

    def finish(self, walk_state: WalkState) -> bytes:
        return walk_state.arrays[0].tobytes()

    def record(self, found: bytes, point: "Point") -> None:
        width = self._qubit_count
        packed = np.frombuffer(found, np.uint8).reshape(len(self.sites), -1)[:width]
        text = (np.unpackbits(packed, axis=1, count=self._count).T + ord("0")).tobytes().decode()
        point.samples.extend(text[start : start + width] for start in range(0, len(text), width))


class Amplitude(Struct, frozen=True):
    """<bits|psi>. On a long chain the parts underflow to 0, but the logarithm does not."""

    real: float
    imag: float
    log_magnitude: float | None  # Natural logarithm. None if the amplitude is exactly 0.
    phase: float  # Radians.

    def __complex__(self) -> complex:
        return complex(self.real, self.imag)


_ZERO_AMPLITUDE = Amplitude(0.0, 0.0, None, 0.0)


class AmplitudeWalk(VectorWalk):
    """Carries, for each bit string, the logarithm of its left vector's length, and its direction.

    Logarithms and angles come from `math`, because NumPy's round differently with AVX-512 than without.
    """

    def __init__(self, header: Header, strings: Sequence[str]) -> None:
        super().__init__(header, len(strings))
        self._strings, site_count = strings, header.site_count
        text = "".join(bits.ljust(site_count, "0") for bits in strings)
        self._bits = np.frombuffer(text.encode(), np.uint8).reshape(-1, site_count) - ord("0")

    def cross(self, sites: Sequence[Resting], walk_state: WalkState, threads: int) -> WalkState:
        logs, vectors = walk_state.arrays or (np.zeros(self._count), np.ones((self._count, 1), complex))
        for resting in sites:
            site, work = resting.site.tensor, Contractions()
            rows, places = _in_blocks(vectors, site.pattern.left_sizes)
            branches = work.rows_through(rows, site, _to_users_basis(resting.axis))
            vectors = _taken(work.run(threads).tensor(branches), places, self._bits[:, resting.site.index])
            # The factors make up 1 / <psi|psi>.
            lengths = _normalise_rows(vectors) * math.sqrt(resting.crossed[LEFT].factor)
            logs = logs + np.array([math.log(length) if length else -math.inf for length in lengths.tolist()])
        return replace(walk_state, arrays=(logs, vectors))

    def finish(self, walk_state: WalkState) -> bytes:
        phases = [math.atan2(last.imag, last.real) for last in walk_state.arrays[1][:, 0].tolist()]
        return np.array([walk_state.arrays[0], phases]).tobytes()

    def record(self, found: bytes, point: "Point") -> None:
        logs, phases = np.frombuffer(found).reshape(2, -1).tolist()
        for bits, log, phase in zip(self._strings, logs, phases, strict=True):
            parts = math.exp(log) * math.cos(phase), math.exp(log) * math.sin(phase)
            point.amplitudes[bits] = Amplitude(*parts, log, phase) if log > -math.inf else _ZERO_AMPLITUDE


def vector_walks(request: Request, header: Header) -> list[VectorWalk]:
    """Batches that can follow one another down the chain. Their sizes depend on the request alone."""
    walks, strings = list[VectorWalk](), list(dict.fromkeys(request.amplitudes))
    for start in range(0, len(strings), AMPLITUDES_PER_WALK):
        walks.append(AmplitudeWalk(header, strings[start : start + AMPLITUDES_PER_WALK]))
    size = min(max(128, math.ceil(request.shots / MOST_SAMPLE_WALKS)), 4096)
    for batch, start in enumerate(range(0, request.shots, size)):
        walks.append(SampleWalk(header, min(size, request.shots - start), request.seed or 0, batch))
    return walks


def _normalise_rows(vectors: Array) -> Array:
    """Scale each row to length 1 in place, unless it is zero. Returns the old lengths."""
    parts = vectors.view(float)
    lengths = np.sqrt(np.einsum("kb,kb->k", parts, parts))
    parts *= 1 / np.where(lengths > 0, lengths, 1)[:, None]
    return np.asarray(lengths)
