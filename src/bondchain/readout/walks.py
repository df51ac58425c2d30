"""Lanes: walks to the right along the chain, each carrying a few arrays from site to site.

Pauli strings that span more than two sites, samples and amplitudes are all read this way. Lanes do not depend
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

from bondchain.mps.basis import USERS_AXIS, Axis, frame_matrices, frame_rotations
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
from bondchain.readout.steps import LEFT, RIGHT, Cargo, Resting, Step
from bondchain.readout.survey import LETTERS, in_users_frames, one_qubit_paulis

if TYPE_CHECKING:
    from bondchain.readout.point import Point

LANE_STRANDS = 8  # Enough to hide a step's overhead, and few enough to spread over many cores.
LANE_AMPLITUDES = 256
MOST_SAMPLE_LANES = 32  # Until each has 4,096 shots. Larger batches make quicker products.
LEAST_SORTED_BOND = 256  # On a narrower bond, sorting vectors by sector costs more than it saves.
ROUNDING = 1e-15  # A smaller term in a turned Pauli matrix would only fill blocks that should be absent.


class Lane(Protocol):
    sites: range

    def cross(self, sites: Sequence[Resting], cargo: Cargo, threads: int) -> Cargo: ...

    def finish(self, cargo: Cargo) -> bytes:
        """What the lane has found, after its last site."""

    def cost_s(self, tensor: BlockTensor) -> float:
        """A model of the time that it takes over one such site."""

    def cargo_bytes(self, bond: int) -> int: ...

    def workspace_bytes(self, step: Step) -> int: ...


class Strand(Struct, frozen=True, eq=False):
    """One left environment with Pauli letters inside, which serves every string that begins with them.

    A *probe* ends a string: it is one more letter, on a site that the strand reaches, and costs no product.
    """

    letters: dict[int, str]  # By site, ascending. None of them is on or beyond the last probe's site.
    probe_sites: Sequence[int]  # Ascending.
    probe_letters: str

    @property
    def first(self) -> int:
        return next(iter(self.letters), self.probe_sites[0])

    @property
    def last(self) -> int:
        return self.probe_sites[-1]

    @property
    def widest_gap(self) -> int:
        """The greatest distance from one letter to the next in any of its strings."""
        return max((right - left for left, right in pairwise([*self.letters, self.last])), default=0)

    def probes_in(self, sites: range) -> slice:
        return slice(bisect_left(self.probe_sites, sites.start), bisect_left(self.probe_sites, sites.stop))


def string_strands(strings: Iterable[PauliString]) -> list[tuple[Strand, list[PauliString]]]:
    """Strands for these strings, each with the strings that its probes read.

    "X0 Z1 X2" and "X0 Z1 Z2 Y3" share one strand, as do "Z0 Z5" and "Z0 Z9".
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
    strands = []
    for group in groups:
        letters = dict(group[0][:-1])
        group.sort(key=lambda string: string[-1])
        sites, probes = zip(*(string[-1] for string in group), strict=True)
        strands.append((Strand(letters, sites, "".join(probes)), group))
    return strands


def table_strands(table: Table) -> list[Strand]:
    """The rows of the upper triangle; then, if the two letters differ, the columns of the lower."""
    qubits = np.array(table.qubits).data  # Slices of a memoryview share their memory.
    return [
        Strand({qubits[row]: first}, qubits[row + 1 :], second * (len(qubits) - row - 1))
        for first, second in dict.fromkeys([tuple(table.paulis), tuple(table.paulis[::-1])])
        for row in range(len(qubits) - 1)
    ]


def fill_table(table: Table, values: Sequence[Array]) -> Array:
    """From the values of `table_strands`. The diagonal is the real part of <P_i Q_i>: 1 or 0."""
    size = len(table.qubits)
    filled = np.eye(size) * (table.paulis[0] == table.paulis[1])
    for row in range(size - 1):
        filled[row, row + 1 :] = values[row]
        filled[row + 1 :, row] = values[row - (size - 1)]
    return filled


@lru_cache(maxsize=1024)
def _stored_pauli(letter: str, axis: Axis) -> bytes:
    """The user's Pauli matrix as an operator on a qubit that is stored in this frame."""
    terms = frame_rotations(np.array([axis]))[0, LETTERS.index(letter), 1:].tolist()
    x, y, z = (term if abs(term) > ROUNDING else 0.0 for term in terms)
    return weights_of([[z, complex(x, -y)], [complex(x, y), -z]])


class PauliLane:
    """Carries, for each strand, the values that it has found, and its environment while it is open."""

    def __init__(self, strands: Sequence[Strand]) -> None:
        self.strands = strands
        self.sites = range(min(s.first for s in strands), max(s.last for s in strands) + 1)

    def cross(self, sites: Sequence[Resting], cargo: Cargo, threads: int) -> Cargo:
        found = list(cargo.arrays or [np.empty(0)] * len(self.strands))
        environments = list(cargo.environments or [None] * len(self.strands))
        start, stop = sites[0].site.index, sites[-1].site.index + 1
        norms = self._norms(sites, threads)
        for at, strand in enumerate(self.strands):
            # Each strand has a call of its own, so that the halves of only one are in memory.
            if covered := range(max(start, strand.first), min(stop, strand.last + 1)):
                own = sites[covered.start - start : covered.stop - start]
                values, environments[at] = _follow(strand, environments[at], own, threads)
                probed = np.array(strand.probe_sites[strand.probes_in(covered)], int) - start
                found[at] = np.concatenate([found[at], values / norms[probed]])
        return replace(cargo, arrays=tuple(found), environments=tuple(environments))

    def _norms(self, sites: Sequence[Resting], threads: int) -> Array:
        """<psi|psi> at each site that has a probe. It is NaN where the state has vanished."""
        covered, work = range(sites[0].site.index, sites[-1].site.index + 1), Contractions()
        probed = sorted({at for each in self.strands for at in each.probe_sites[each.probes_in(covered)]})
        for index in probed:
            work.join_halves(*sites[index - covered.start].halves, IDENTITY)
        norms = np.zeros(len(sites))
        norms[np.array(probed, int) - covered.start] = one_qubit_paulis(work.run(threads).numbers)[:, 0]
        return np.where(norms > LEAST_WEIGHT, norms, math.nan)

    def finish(self, cargo: Cargo) -> bytes:
        return bytes(np.clip(np.concatenate(cargo.arrays), -1, 1))

    def cost_s(self, tensor: BlockTensor) -> float:
        return 2 * len(self.strands) * product_cost_s(tensor.shape[0], tensor)

    def cargo_bytes(self, bond: int) -> int:
        return 16 * bond**2 * len(self.strands)

    def workspace_bytes(self, step: Step) -> int:
        """One strand's half and environment at each site, the kernel's scratch, and what goes on."""
        return 16 * (3 * step.bond_squares + 6 * step.widest_bond**2) + self.cargo_bytes(step.widest_bond)


def _follow(
    strand: Strand, arrived: Environment | None, sites: Sequence[Resting], threads: int
) -> tuple[Array, Environment | None]:
    """The strand's probes on these sites, not yet divided by the norm; and its environment, if it goes on."""
    probes = strand.probes_in(range(sites[0].site.index, sites[-1].site.index + 1))
    probe_sites, letters = strand.probe_sites[probes], strand.probe_letters[probes]
    is_turned = any(resting.axis != USERS_AXIS for resting in sites)
    wanted = UPPER_TRIANGLE if is_turned or letters.strip("Z") else IDENTITY
    work, probed, last, joins = Contractions(), set(probe_sites), strand.last, {}
    carried: Operand | None = arrived
    for resting in sites:
        index, tensor, (bare_half, right_half) = resting.site.index, resting.site.tensor, resting.halves
        work.is_single = is_single(bare_half)
        half = bare_half if carried is None else work.left_half(carried, tensor)
        if index in probed:
            joins[index] = work.join_halves(half, right_half, wanted)
        if index < last:
            letter = strand.letters.get(index)
            operator = _stored_pauli(letter, resting.axis) if letter else IDENTITY
            carried = work.close_left(half, tensor, operator, resting.crossed[LEFT].factor)

    results, start = work.run(threads), sites[0].site.index
    paulis = one_qubit_paulis(results.numbers[[joins[index] for index in probe_sites]])
    if is_turned and letters:
        paulis = in_users_frames(paulis, np.array([sites[index - start].axis for index in probe_sites]))
    values = paulis[np.arange(len(letters)), np.array([LETTERS.index(each) for each in letters], int)]
    return values, results.tensor(-1) if sites[-1].site.index < last else None


def pauli_lanes(strands: Iterable[Strand]) -> list[PauliLane]:
    """A few strands that begin close together share each lane."""
    groups: list[list[Strand]] = []
    for strand in sorted(strands, key=lambda strand: strand.first):
        group = groups[-1] if groups else []
        if 0 < len(group) < LANE_STRANDS and strand.first - group[0].first < LANE_STRANDS:
            group.append(strand)
        else:
            groups.append([strand])
    return [PauliLane(group) for group in groups]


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
def _to_users_frame(axis: Axis) -> bytes:
    return turning_weights(frame_matrices(np.array([axis]))[0])


def _taken(branches: BlockTensor, places: Array, bits: Array | int) -> Array:
    """Of each vector's two branches, the one in which the qubit has its bit."""
    return np.asarray(branches.data.reshape(-1, branches.shape[2]).take(2 * places + bits, axis=0))


class VectorLane(Lane):
    """Carries so many row vectors along the whole chain, and writes what it finds into the point."""

    def __init__(self, header: Header, count: int) -> None:
        self.sites, self._qubit_count, self._count = range(header.site_count), header.qubit_count, count

    @abstractmethod
    def record(self, found: bytes, point: "Point") -> None: ...

    def cost_s(self, tensor: BlockTensor) -> float:
        return 5e-5 + 2.5 * product_cost_s(self._count, tensor)

    def cargo_bytes(self, bond: int) -> int:
        return 16 * bond * self._count

    def workspace_bytes(self, step: Step) -> int:
        """Each vector is carried through both values of the qubit before one is chosen."""
        return 10 * self.cargo_bytes(step.widest_bond + len(step.sites) // 4) + 64 * step.widest_bond**2


class SampleLane(VectorLane):
    """Draws a batch of shots qubit by qubit. Carries the bits so far, and each shot's left vector."""

    def __init__(self, header: Header, shots: int, seed: int, batch: int) -> None:
        super().__init__(header, shots)
        self._seed, self._batch = seed, batch

    def cross(self, sites: Sequence[Resting], cargo: Cargo, threads: int) -> Cargo:
        drawn, vectors = cargo.arrays or (np.empty(0, np.uint8), np.ones((self._count, 1), complex))
        stream = np.random.PCG64([self._batch, self._seed]).advance(sites[0].site.index * self._count)
        chances = np.random.Generator(stream).random((len(sites), self._count))
        bits = np.empty(chances.shape, bool)
        # The vectors are sorted for one site at a time. Over all other sites the kernel carries them itself.
        sectors = [resting.site.tensor.pattern.left_sizes for resting in sites]
        alone = [at for at, sizes in enumerate(sectors) if _is_worth_sorting(sizes)]
        for own in starmap(slice, pairwise(sorted({0, len(sites), *alone, *(at + 1 for at in alone)}))):
            vectors, bits[own] = self._draw(vectors, sites[own], chances[own], threads)
        return replace(cargo, arrays=(np.append(drawn, np.packbits(bits, axis=1)), vectors))

    def _draw(
        self, vectors: Array, sites: Sequence[Resting], chances: Array, threads: int
    ) -> tuple[Array, Array]:
        """The vectors after these sites, and the bits drawn at each, by one call of the kernel."""
        rows, places = _in_blocks(vectors, sites[0].site.tensor.pattern.left_sizes)
        work, sorted_chances = Contractions(), np.empty_like(chances)
        sorted_chances[:, places] = chances
        carried: Operand = rows
        for resting, own in zip(sites, sorted_chances, strict=True):
            frame = _to_users_frame(resting.axis)
            carried = last = work.draw(carried, resting.site.tensor, resting.halves[RIGHT], frame, own)
        results = work.run(threads)
        return _taken(results.tensor(last), places, 0), results.more.reshape(chances.shape)[:, places]

    def finish(self, cargo: Cargo) -> bytes:
        return cargo.arrays[0].tobytes()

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


class AmplitudeLane(VectorLane):
    """Carries, for each bit string, the logarithm of its left vector's length, and its direction.

    Logarithms and angles come from `math`, because NumPy's round differently with AVX-512 than without.
    """

    def __init__(self, header: Header, strings: Sequence[str]) -> None:
        super().__init__(header, len(strings))
        self._strings, site_count = strings, header.site_count
        text = "".join(bits.ljust(site_count, "0") for bits in strings)
        self._bits = np.frombuffer(text.encode(), np.uint8).reshape(-1, site_count) - ord("0")

    def cross(self, sites: Sequence[Resting], cargo: Cargo, threads: int) -> Cargo:
        logs, vectors = cargo.arrays or (np.zeros(self._count), np.ones((self._count, 1), complex))
        for resting in sites:
            site, work = resting.site.tensor, Contractions()
            rows, places = _in_blocks(vectors, site.pattern.left_sizes)
            branches = work.rows_through(rows, site, _to_users_frame(resting.axis))
            vectors = _taken(work.run(threads).tensor(branches), places, self._bits[:, resting.site.index])
            # The factors make up 1 / <psi|psi>.
            lengths = _normalise_rows(vectors) * math.sqrt(resting.crossed[LEFT].factor)
            logs = logs + np.array([math.log(length) if length else -math.inf for length in lengths.tolist()])
        return replace(cargo, arrays=(logs, vectors))

    def finish(self, cargo: Cargo) -> bytes:
        phases = [math.atan2(last.imag, last.real) for last in cargo.arrays[1][:, 0].tolist()]
        return np.array([cargo.arrays[0], phases]).tobytes()

    def record(self, found: bytes, point: "Point") -> None:
        logs, phases = np.frombuffer(found).reshape(2, -1).tolist()
        for bits, log, phase in zip(self._strings, logs, phases, strict=True):
            parts = math.exp(log) * math.cos(phase), math.exp(log) * math.sin(phase)
            point.amplitudes[bits] = Amplitude(*parts, log, phase) if log > -math.inf else _ZERO_AMPLITUDE


def vector_lanes(request: Request, header: Header) -> list[VectorLane]:
    """Batches that can follow one another down the chain. Their sizes depend on the request alone."""
    lanes, strings = list[VectorLane](), list(dict.fromkeys(request.amplitudes))
    for start in range(0, len(strings), LANE_AMPLITUDES):
        lanes.append(AmplitudeLane(header, strings[start : start + LANE_AMPLITUDES]))
    size = min(max(128, math.ceil(request.shots / MOST_SAMPLE_LANES)), 4096)
    for batch, start in enumerate(range(0, request.shots, size)):
        lanes.append(SampleLane(header, min(size, request.shots - start), request.seed or 0, batch))
    return lanes


def _normalise_rows(vectors: Array) -> Array:
    """Scale each row to length 1 in place, unless it is zero. Returns the old lengths."""
    parts = vectors.view(float)
    lengths = np.sqrt(np.einsum("kb,kb->k", parts, parts))
    parts *= 1 / np.where(lengths > 0, lengths, 1)[:, None]
    return np.asarray(lengths)
