"""Lanes: walks to the right along the chain, each carrying a few arrays from site to site.

Pauli strings, samples and amplitudes are all read this way. Lanes do not depend on one another, so they run
side by side, and they stay off the serial path of the environments.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from typing import Protocol

import numpy as np
from msgspec import Struct

from bondchain.mps.environment import (
    Environment,
    Half,
    SiteBlocks,
    close_left,
    close_right,
    close_with_each_pauli,
    combined,
    dense_bytes,
    inverse,
    join,
    left_half,
    on_qubit,
    pauli_traces,
    product_cost_s,
    reweighting,
)
from bondchain.mps.gate import matmul
from bondchain.mps.probes import REWEIGHTING
from bondchain.mps.request import PauliString, Table
from bondchain.mps.steps import Cargo
from bondchain.mps.tensor import Array, BlockTensor, sector_slices

LANE_STRANDS = 8  # Enough to hide a step's overhead, and few enough to spread over many cores.
LANE_AMPLITUDES = 256

PAULIS = {"X": np.array([[0, 1], [1, 0]]), "Y": np.array([[0, -1j], [1j, 0]]), "Z": np.diag([1, -1])}
_SAME_PAULIS = {letter: {letter: 1.0} for letter in PAULIS}
ROUNDING = 1e-15  # A smaller term in a turned Pauli matrix would only fill blocks that should be absent.


class Setting(Struct, frozen=True):
    """A site between its environments."""

    index: int
    site: SiteBlocks
    schmidt: Array  # Of its left bond.
    left_half: Half
    right_half: Half
    factor: float  # By which the left environment was rescaled after crossing this site.
    basis: Array | None  # Turns the qubit, as it is stored, into the circuit's. None if the two agree.

    def stored_paulis(self) -> dict[str, dict[str, float]]:
        """Each of the circuit's Pauli matrices as a sum of the stored qubit's. So no block need be turned."""
        if self.basis is None:
            return _SAME_PAULIS
        sums = {}
        for letter, pauli in PAULIS.items():
            (up, raised), (_, down) = matmul(self.basis.conj().T, matmul(pauli, self.basis)).tolist()
            terms = {"X": raised.real, "Y": -raised.imag, "Z": (up.real - down.real) / 2}
            sums[letter] = {stored: weight for stored, weight in terms.items() if abs(weight) > ROUNDING}
        return sums


class Lane(Protocol):
    sites: range

    def cross(self, here: Setting, cargo: Cargo, threads: int) -> Cargo: ...

    def finish(self, cargo: Cargo) -> bytes:
        """What the lane has found, after its last site."""

    def cost_s(self, index: int, tensor: BlockTensor) -> float: ...

    def cargo_bytes(self, bond: int) -> int: ...

    def workspace_bytes(self, index: int, tensor: BlockTensor) -> int: ...


class Strand(Struct, frozen=True):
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

    def probes_at(self, index: int) -> str:
        return self.probe_letters[
            bisect_left(self.probe_sites, index) : bisect_right(self.probe_sites, index)
        ]


def string_strands(strings: Iterable[PauliString]) -> list[tuple[Strand, list[PauliString]]]:
    """Strands for these strings, each with the strings that its probes read.

    "X0 X1", "X0 Z1 X2" and "X0 Z1 Z2 Y3" share one strand, as do "Z0 Z5" and "Z0 Z9".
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


class _Crossing:
    """The strands of one lane at one site, and the products that they share.

    Where several begin, or several end, the site is closed once with each Pauli matrix. So all 15 strings on
    a pair of neighbours cost half as much again as one of them.
    """

    def __init__(self, here: Setting, strands: Sequence[Strand], threads: int) -> None:
        self._here, self._threads, self._paulis = here, threads, here.stored_paulis()
        index, site = here.index, here.site.blocks
        beginning = [strand for strand in strands if strand.first == index]
        first_probes = "".join([strand.probes_at(index) for strand in beginning])
        self._bare_traces = self._traces(here.left_half, first_probes.replace(REWEIGHTING, ""))
        self.norm = self._bare_traces["I"]
        self._openings, self._endings = {}, {}
        if len(strands) < 2:
            return
        if sum(index < strand.last for strand in beginning) > 1:
            self._openings = close_with_each_pauli(close_left, here.left_half, site, threads)
        if sum(strand.first < index == strand.last for strand in strands) > 1:
            self._endings = close_with_each_pauli(close_right, here.right_half, site, threads)

    def cross(self, strand: Strand, arrived: Environment | None) -> tuple[list[float], Environment | None]:
        """The strand's probes here, not yet divided by the norm; and its environment, if it goes on."""
        here, index = self._here, self._here.index
        probes, goes_on = strand.probes_at(index), index < strand.last
        if arrived is None:
            half, traces = here.left_half, self._bare_traces
        elif self._endings and not goes_on:
            half, traces = {}, {each: join(arrived, self._endings[each]) for each in self._stored(probes)}
        else:
            half = left_half(arrived, here.site.blocks, self._threads)
            traces = self._traces(half, probes) if probes else {}
        values = [self._value(probe, traces) for probe in probes]
        return values, self._close(half, strand.letters.get(index), arrived is None) if goes_on else None

    def _value(self, probe: str, traces: dict[str, float]) -> float:
        if probe == REWEIGHTING:
            here = self._here
            return self.norm * reweighting(
                here.left_half, here.right_half, here.schmidt, here.site.left_sizes
            )
        value = 0.0
        for stored, weight in self._paulis[probe].items():
            value += weight * traces[stored]
        return value

    def _close(self, half: Half, letter: str | None, is_opening: bool) -> Environment:
        here, terms = self._here, self._paulis[letter].items() if letter else ()
        if is_opening and self._openings:
            return combined(*((weight * here.factor, self._openings[stored]) for stored, weight in terms))
        if terms:
            half = on_qubit(np.sum([weight * PAULIS[stored] for stored, weight in terms], axis=0), half)
        return combined((here.factor, close_left(half, here.site.blocks, self._threads)))

    def _stored(self, probes: str) -> str:
        """The stored qubit's Pauli matrices that these probes need."""
        if self._here.basis is None:
            return probes
        return "".join({stored for probe in probes for stored in self._paulis[probe]})

    def _traces(self, half: Half, probes: str) -> dict[str, float]:
        return pauli_traces(half, self._here.right_half, self._stored(probes))


class PauliLane:
    """Carries the values found so far, and one environment for each strand that is open."""

    def __init__(self, strands: Sequence[Strand]) -> None:
        self._strands = [(strand.first, strand.last, strand) for strand in strands]
        self._spans = [(first, last) for first, last, _ in self._strands if first < last]
        self.sites = range(min(s.first for s in strands), max(s.last for s in strands) + 1)

    def cross(self, here: Setting, cargo: Cargo, threads: int) -> Cargo:
        index, (found,) = here.index, cargo.arrays or (np.empty(0),)
        present = [strand for first, last, strand in self._strands if first <= index <= last]
        crossing, arrived = _Crossing(here, present, threads), iter(cargo.environments)
        values, leaving = [], []
        for strand in present:
            probed, environment = crossing.cross(strand, None if strand.first == index else next(arrived))
            values += probed
            leaving += [] if environment is None else [environment]
        if values:
            factor = inverse(crossing.norm) or math.nan  # No state, no value: see `found_no_state`.
            found = np.concatenate([found, np.array(values) * factor])
        return Cargo((found,), tuple(leaving))

    def finish(self, cargo: Cargo) -> bytes:
        """The values were found site by site. Give them strand by strand."""
        sites = np.concatenate([strand.probe_sites for _, _, strand in self._strands])
        values = np.empty(len(sites))
        values[np.argsort(sites, kind="stable")] = np.clip(cargo.arrays[0], -1, 1)
        return values.tobytes()

    def values(self, found: bytes) -> list[Array]:
        """For each strand, the values of its probes."""
        stops = accumulate(len(strand.probe_sites) for _, _, strand in self._strands)
        return np.split(np.nan_to_num(np.frombuffer(found)), list(stops)[:-1])

    @staticmethod
    def found_no_state(found: bytes) -> bool:
        return bool(np.isnan(np.frombuffer(found)).any())

    def cost_s(self, index: int, tensor: BlockTensor) -> float:
        products = sum([(first < index <= last) + (first <= index < last) for first, last in self._spans])
        return (products + 0.2) * product_cost_s(tensor.shape[0], tensor)

    def cargo_bytes(self, bond: int) -> int:
        return 16 * bond**2 * len(self._strands)

    def workspace_bytes(self, index: int, tensor: BlockTensor) -> int:
        """A few halves, an environment for each strand that goes on, and those that strands share."""
        leaving = opening = ending = 0
        for first, last in self._spans:
            leaving += first <= index < last
            opening += first == index
            ending += last == index
        on_right = leaving + 2 * bool(leaving) + 8 * (opening > 1)
        left_bond, _, right_bond = tensor.shape
        return 4 * dense_bytes(tensor) + 16 * (right_bond**2 * on_right + left_bond**2 * 8 * (ending > 1))


def deal_strands(strands: Sequence[Strand]) -> list[list[int]]:
    """The positions of the strands that share each lane: a few that begin close together."""
    lanes: list[list[int]] = []
    for at in sorted(range(len(strands)), key=lambda at: strands[at].first):
        hand, first = lanes[-1] if lanes else [], strands[at].first
        # The three strands of a pair share their products, so a lane takes two more rather than part them.
        room = LANE_STRANDS + 2 * (bool(hand) and strands[hand[-1]].first == first)
        if hand and len(hand) < room and first - strands[hand[0]].first < LANE_STRANDS:
            hand.append(at)
        else:
            lanes.append([at])
    return lanes


def _through(vectors: Array, here: Setting, blocks: Half, threads: int) -> Array:
    """Rows of vectors times a site or its right half, as [row, the circuit's qubit, bond].

    With a symmetry each vector lies in one sector, so a block meets only the few rows that live there.
    """
    parts = [vectors[:, part] for part in sector_slices(here.site.left_sizes)]
    rows = [np.flatnonzero(part.any(axis=1)) if len(parts) > 1 else slice(None) for part in parts]
    parts = [part[live] for part, live in zip(parts, rows, strict=True)]
    columns = sector_slices(here.site.right_sizes)
    product = np.zeros((len(vectors), 2, sum(here.site.right_sizes)), complex)
    for (a, qubit, b), block in blocks.items():
        product[rows[a], qubit, columns[b]] += matmul(parts[a], block, threads)
    if here.basis is None:
        return product
    turned = on_qubit(here.basis, {(0, qubit, 0): product[:, qubit] for qubit in (0, 1)})
    return np.stack([turned[0, qubit, 0] for qubit in (0, 1)], axis=1)


class SampleLane:
    """Draws a batch of shots qubit by qubit. Carries the bits so far, and each shot's left vector."""

    def __init__(self, site_count: int, shots: int, seed: int, batch: int) -> None:
        self.sites, self._shots, self._seed, self._batch = range(site_count), shots, seed, batch

    def cross(self, here: Setting, cargo: Cargo, threads: int) -> Cargo:
        drawn, vectors = cargo.arrays or (np.empty(0, np.uint8), np.ones((self._shots, 1), complex))
        branches = _through(vectors, here, here.site.blocks, threads)
        closed = _through(vectors, here, here.right_half, threads)
        weights = np.maximum(np.einsum("ksb,ksb->ks", branches.view(float), closed.view(float)), 0)
        chance = np.random.default_rng([here.index, self._batch, self._seed]).random(self._shots)
        ones = chance * (weights[:, 0] + weights[:, 1]) < weights[:, 1]
        taken = 2 * np.arange(self._shots) + ones
        vectors = branches.reshape(2 * self._shots, -1).take(taken, axis=0)
        _normalise_rows(vectors)
        return Cargo((np.concatenate([drawn, np.packbits(ones)]), vectors))

    def finish(self, cargo: Cargo) -> bytes:
        return cargo.arrays[0].tobytes()

    def samples(self, found: bytes, qubit_count: int) -> list[str]:
        packed = np.frombuffer(found, np.uint8).reshape(len(self.sites), -1)[:qubit_count]
        text = (np.unpackbits(packed, axis=1, count=self._shots).T + ord("0")).tobytes().decode()
        return [text[shot * qubit_count : (shot + 1) * qubit_count] for shot in range(self._shots)]

    def cost_s(self, index: int, tensor: BlockTensor) -> float:
        return 5e-5 + 2.5 * product_cost_s(self._shots, tensor)

    def cargo_bytes(self, bond: int) -> int:
        return 16 * bond * self._shots

    def workspace_bytes(self, index: int, tensor: BlockTensor) -> int:
        """Each shot is carried through both outcomes before one is drawn."""
        return 10 * self.cargo_bytes(max(tensor.shape)) + dense_bytes(tensor)


def sample_lanes(site_count: int, shots: int, seed: int) -> list[SampleLane]:
    """Batches that can follow one another down the chain. Their size depends on nothing but the shots."""
    size = min(max(128, math.ceil(shots / 32)), 4096)
    starts = range(0, shots, size)
    return [SampleLane(site_count, min(size, shots - start), seed, at) for at, start in enumerate(starts)]


class Amplitude(Struct, frozen=True):
    """<bits|psi>. On a long chain the parts underflow to 0, but the logarithm does not."""

    real: float
    imag: float
    log_magnitude: float | None  # Natural logarithm. None if the amplitude is exactly 0.
    phase: float  # Radians.

    def __complex__(self) -> complex:
        return complex(self.real, self.imag)


class AmplitudeLane:
    """Carries, for each bit string, the logarithm of its left vector's length, and its direction.

    Logarithms and angles come from `math`, because NumPy's round differently with AVX-512 than without.
    """

    def __init__(self, site_count: int, strings: Sequence[str]) -> None:
        self.sites, self._strings = range(site_count), strings
        text = "".join(bits.ljust(site_count, "0") for bits in strings)
        self._bits = np.frombuffer(text.encode(), np.uint8).reshape(-1, site_count) - ord("0")

    def cross(self, here: Setting, cargo: Cargo, threads: int) -> Cargo:
        count = len(self._strings)
        logs, vectors = cargo.arrays or (np.zeros(count), np.ones((count, 1), complex))
        branches = _through(vectors, here, here.site.blocks, threads)
        vectors = branches[np.arange(count), self._bits[:, here.index]]
        lengths = _normalise_rows(vectors) * math.sqrt(here.factor)  # The factors make up 1 / <psi|psi>.
        steps = [math.log(length) if length else -math.inf for length in lengths.tolist()]
        return Cargo((logs + np.array(steps), vectors))

    def finish(self, cargo: Cargo) -> bytes:
        phases = [math.atan2(last.imag, last.real) for last in cargo.arrays[1][:, 0].tolist()]
        return np.array([cargo.arrays[0], phases]).tobytes()

    def amplitudes(self, found: bytes) -> dict[str, Amplitude]:
        logs, phases = np.frombuffer(found).reshape(2, -1).tolist()
        return {
            bits: Amplitude(math.exp(log) * math.cos(phase), math.exp(log) * math.sin(phase), log, phase)
            if log > -math.inf
            else Amplitude(0.0, 0.0, None, 0.0)
            for bits, log, phase in zip(self._strings, logs, phases, strict=True)
        }

    def cost_s(self, index: int, tensor: BlockTensor) -> float:
        return 2e-5 + 1.2 * product_cost_s(len(self._strings), tensor)

    def cargo_bytes(self, bond: int) -> int:
        return 16 * bond * len(self._strings)

    def workspace_bytes(self, index: int, tensor: BlockTensor) -> int:
        return 8 * self.cargo_bytes(max(tensor.shape)) + dense_bytes(tensor)


def amplitude_lanes(site_count: int, strings: Sequence[str]) -> list[AmplitudeLane]:
    starts = range(0, len(strings), LANE_AMPLITUDES)
    return [AmplitudeLane(site_count, strings[start : start + LANE_AMPLITUDES]) for start in starts]


def _normalise_rows(vectors: Array) -> Array:
    """Scale each row to length 1 in place, unless it is zero. Returns the old lengths."""
    parts = vectors.view(float)
    lengths = np.sqrt(np.einsum("kb,kb->k", parts, parts))
    parts *= 1 / np.where(lengths > 0, lengths, 1)[:, None]
    return np.asarray(lengths)
