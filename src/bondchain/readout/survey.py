"""The local reading: all that is read from one site, or from two neighbours, once both sweeps have settled
there.

Every Pauli string on one qubit follows from that qubit's density matrix, which its two halves give at once.
For a pair, each site is closed with the *parts* |0><0|, |1><1| and |0><1| on its qubit:

    +--[ B ]--   --[ B ]--+
    L  |s><t|     |u><v|  R          The trace of each left part with each right part is an entry of the
    +--[ B*]--   --[ B*]--+          pair's density matrix. The part |1><0| is the adjoint of |0><1|.

So all 15 strings on a pair cost little more than one. The steps only collect these small matrices. They are
turned into Pauli strings once, for the whole chain, where the point is made.
"""

import struct
from collections.abc import Collection, Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import msgpack

from bondchain.mps.basis import basis_rotations
from bondchain.mps.site import RUNNING_TOTALS, Array, Site, stored_arrays
from bondchain.readout import environment
from bondchain.readout.environment import (
    EACH_VALUE,
    IDENTITY,
    LEAST_WEIGHT,
    LOWER_ENTRY,
    UPPER_ENTRY,
    UPPER_TRIANGLE,
    Contractions,
    Operand,
)
from bondchain.readout.request import PauliString
from bondchain.readout.steps import LEFT, RIGHT, OpenPair, Outcome, PartialResult, Resting, Step, Topic

LETTERS = "IXYZ"
# What every point needs to know of each site.
SUMMARY_COLUMNS = ("left_bond", "least_schmidt", *RUNNING_TOTALS)

_running_totals_of = attrgetter(*RUNNING_TOTALS)


def is_local(string: PauliString) -> bool:
    return string[-1][0] - string[0][0] < 2


def site_digest(site: Site) -> bytes:
    """A hash of the site's arrays, its history and its truncation error, as docs/formats.md lays down."""
    counts = site.index, site.clock, site.layer, site.history, *site.tensor.shape
    digest = xxhash.xxh3_128(struct.pack("<7Q2d", *counts, site.discarded, site.log_fidelity))
    for array in stored_arrays(site.tensor).values():
        digest.update(np.ascontiguousarray(array).data)
    digest.update(np.ascontiguousarray(site.schmidt, "<f8").data)
    return digest.digest()


def one_qubit_paulis(densities: Array) -> Array:
    """The traces with I, X, Y and Z of density matrices, of which only the upper triangles are given."""
    up, down, flip = densities[:, 0, 0].real, densities[:, 1, 1].real, densities[:, 0, 1]
    paulis = np.stack([up + down, 2 * flip.real, -2 * flip.imag, up - down], axis=1)
    return np.asarray(paulis + 0.0)  # Turning a basis would drop the sign of a zero, so none may have one.


def in_users_bases(paulis: Array, axes: Array) -> Array:
    """From [qubit, stored letter, ...] to [qubit, the user's letter, ...]. BLAS would round as it likes."""
    rotations = basis_rotations(axes).reshape(-1, 4, 4, *[1] * (paulis.ndim - 2))
    turned = np.zeros_like(paulis)
    for stored in range(4):
        turned += rotations[:, :, stored] * paulis[:, None, stored]
    return turned


def _pair_paulis(joins: Array) -> Array:
    """From the joins of `_join_parts` to [pair, left letter, right letter]."""
    means = np.zeros((len(joins), 4, 4), complex)  # Of the parts 00, 11, 01 and 10, on each of the two.
    means[:, :2, :2] = joins[:, 0]
    if joins.shape[1] > 1:
        means[:, :2, 3], means[:, 2, :2] = joins[:, 1, :, 0], joins[:, 2, 0]
        means[:, 2, 3], means[:, 2, 2] = joins[:, 3, 0, 0], joins[:, 4, 0, 0]
        means[:, :2, 2] = means[:, :2, 3].conj()
        means[:, 3] = means[:, 2, [0, 1, 3, 2]].conj()
    for axis in (1, 2):
        up, down, upper, lower = np.moveaxis(means, axis, 0)
        means = np.stack([up + down, upper + lower, 1j * (lower - upper), up - down], axis=axis)
    return np.asarray(means.real + 0.0)


def _join_parts(work: Contractions, left: Sequence[Operand], right: Sequence[Operand]) -> list[int]:
    """Each side has |0><0| and |1><1| in one tensor, and perhaps |0><1| in a second."""
    joins = [work.join(first, second) for first in left for second in right]
    return [*joins, work.join(left[1], right[1], is_adjoint=False)] if len(left) > 1 else joins


def _normalised(paulis: Array) -> Array:
    """Each row divided by its first entry, which is <psi|psi>. NaN where the state has vanished."""
    rows = paulis.reshape(len(paulis), -1) if len(paulis) else np.empty((0, 1))
    return np.clip(rows / np.where(rows[:, :1] > LEAST_WEIGHT, rows[:, :1], np.nan), -1, 1)


class LocalMeans(NamedTuple):
    means: Array  # Flat. See LocalReader.position_of.
    probed: Array  # See Probes in probes.py.


class LocalReader:
    """The steps of the local reading, at any layer."""

    def __init__(
        self,
        strings: Collection[PauliString],
        probed_bonds: Sequence[int],
        cut_bonds: Collection[int],
        spectrum_bonds: Collection[int],
        has_bases: bool,
        takes_digests: bool,
    ) -> None:
        """A pair is named by its left qubit, as its bond is."""
        pairs = {string[0][0] for string in strings if len(string) == 2}.union(probed_bonds)
        qubits = {string[0][0] for string in strings}.union(pairs, (left + 1 for left in pairs))
        self.pairs = {left: row for row, left in enumerate(sorted(pairs))}
        self.qubits = {qubit: row for row, qubit in enumerate(sorted(qubits))}
        self._probed_bonds, self._cut_bonds, self._spectrum_bonds = probed_bonds, cut_bonds, spectrum_bonds
        self._has_bases, self._takes_digests = has_bases, takes_digests
        flips = {len(string) for string in strings if any(letter != "Z" for _, letter in string)}
        self._flips_qubits = has_bases or 1 in flips
        self._flips_pairs = has_bases or 2 in flips or bool(probed_bonds)

    def item_count(self, site_count: int) -> int:
        """In all of its partial results together."""
        of_each_site = site_count * (1 + self._takes_digests)
        return of_each_site + len(self.qubits) + len(self.pairs) + len(self._cut_bonds)

    def visits(self, index: int) -> int:
        return 1 + (index - 1 in self.pairs)

    def workspace_bytes(self, step: Step) -> int:
        """Three parts on each side of a site; and the kernel's scratch, or LAPACK's."""
        parts = 6 * step.bond_squares if self.pairs else 0
        return 16 * (parts + (10 if self._cut_bonds else 6) * step.widest_bond**2)

    def read(self, sites: Sequence[Resting], threads: int) -> Outcome:
        start, work = sites[0].site.index, Contractions()
        read = [resting for resting in sites if resting.site.index in self.qubits]
        wanted, by_state = UPPER_TRIANGLE if self._flips_qubits else IDENTITY, bool(self._probed_bonds)
        densities = [
            work.join_halves(*each.halves, wanted, by_state * len(each.site.schmidt)) for each in read
        ]
        pair_joins, opened = [], list[int]()
        for resting in read:
            if opened:
                pair_joins.append(_join_parts(work, opened, self._parts(work, resting, RIGHT)))
            opened = self._parts(work, resting, LEFT) if resting.site.index in self.pairs else []
        results = work.run(threads)

        outcome = Outcome(partial_results=self._describe([resting.site for resting in sites]))
        outcome.visits = [1, *map(self.visits, range(start + 1, start + len(sites)))]
        if read:
            rows = np.zeros((len(read), 12))
            rows[:, :8] = results.numbers[densities].view(float).reshape(-1, 8)
            rows[:, 8:11] = [resting.axis for resting in read]
            rows[:, 11] = _reweightings(read, results.more) if by_state else 0
            outcome.partial_results.append(PartialResult(Topic.QUBITS, start, len(read), rows.tobytes()))
        if pair_joins:
            joined = results.numbers[np.array(pair_joins)]
            outcome.partial_results.append(PartialResult(Topic.PAIRS, start, len(joined), joined.tobytes()))
        if opened:
            outcome.moving_pieces.append((start + len(sites), OpenPair(tuple(map(results.tensor, opened)))))
        outcome.partial_results += [
            self._cut(resting) for resting in sites if resting.site.index in self._cut_bonds
        ]
        return outcome

    def close_pair(self, pair: OpenPair, resting: Resting, threads: int) -> Outcome:
        """A pair whose left site was read in another step."""
        work = Contractions()
        joins = _join_parts(work, pair.parts, self._parts(work, resting, RIGHT))
        joined = work.run(threads).numbers[joins]
        return Outcome([], [PartialResult(Topic.PAIRS, resting.site.index - 1, 1, joined.tobytes())], [1])

    def _parts(self, work: Contractions, resting: Resting, side: int) -> list[int]:
        half = resting.halves[side]
        work.is_single = environment.is_single(half)
        close, flip = (work.close_left, UPPER_ENTRY) if side == LEFT else (work.close_right, LOWER_ENTRY)
        operators = (EACH_VALUE, flip) if self._flips_pairs else (EACH_VALUE,)
        return [close(half, resting.site.tensor, operator) for operator in operators]

    def _describe(self, sites: Sequence[Site]) -> list[PartialResult]:
        is_probed, start = bool(self._probed_bonds), sites[0].index
        rows = [(len(s.schmidt), s.schmidt.min() if is_probed else 0, *_running_totals_of(s)) for s in sites]
        partial_results = [PartialResult(Topic.SUMMARIES, start, len(sites), np.array(rows, float).tobytes())]
        if self._takes_digests:
            partial_results.append(
                PartialResult(Topic.DIGESTS, start, len(sites), b"".join(map(site_digest, sites)))
            )
        return partial_results

    def _cut(self, resting: Resting) -> PartialResult:
        """The entropy of the site's right bond, and its Schmidt values if they are wanted."""
        bond, (left, right) = resting.site.index, (crossed.on_right_bond for crossed in resting.crossed)
        assert left and right
        values = environment.schmidt_values(left, right)
        found = environment.entropy_bits(values), values.tolist() if bond in self._spectrum_bonds else []
        return PartialResult(Topic.CUT, bond, 1, msgpack.encode(found))

    @property
    def mean_count(self) -> int:
        return 4 * len(self.qubits) + 16 * len(self.pairs)

    def position_of(self, string: PauliString) -> int:
        """Of a local string's mean. All four letters of each qubit come first, then the 16 of each pair."""
        first, letters = string[0][0], [LETTERS.index(letter) for _, letter in string]
        if len(letters) == 1:
            return 4 * self.qubits[first] + letters[0]
        return 4 * len(self.qubits) + 16 * self.pairs[first] + 4 * letters[0] + letters[1]

    def means(self, of_qubits: bytes, of_pairs: bytes) -> LocalMeans:
        """From all partial results on these two topics, in order."""
        rows = np.frombuffer(of_qubits).reshape(-1, 12)
        singles = one_qubit_paulis(rows[:, :8].copy().view(complex).reshape(-1, 2, 2))
        pairs = _pair_paulis(
            np.frombuffer(of_pairs, complex).reshape(-1, 5 if self._flips_pairs else 1, 2, 2)
        )
        if self._has_bases:
            axes, lefts = rows[:, 8:11], self._rows_of(self.pairs)
            singles, pairs = in_users_bases(singles, axes), in_users_bases(pairs, axes[lefts])
            pairs = in_users_bases(pairs.swapaxes(1, 2), axes[lefts + 1]).swapaxes(1, 2)
        singles, pairs = _normalised(singles), _normalised(pairs)
        probed_pairs = pairs[[self.pairs[bond] for bond in self._probed_bonds], 1:]
        probed = np.column_stack([probed_pairs, rows[self._rows_of(self._probed_bonds) + 1, 11]])
        return LocalMeans(np.concatenate([singles.ravel(), pairs.ravel()]), np.nan_to_num(probed).ravel())

    def _rows_of(self, qubits: Iterable[int]) -> Array:
        return np.array([self.qubits[qubit] for qubit in qubits], int)


def _reweightings(sites: Sequence[Resting], weights: Array) -> Array:
    """For each site, the share of the weight that truncations elsewhere have moved within its left bond.

    The Schmidt values give the weights of its states as of the bond's last gate. `weights` are the true ones.
    """
    schmidts = [resting.site.schmidt for resting in sites]
    bonds = np.array([len(schmidt) for schmidt in schmidts])
    starts = bonds.cumsum() - bonds
    factors = np.array([environment.inverse(norm) for norm in np.add.reduceat(weights, starts).tolist()])
    moved = abs(weights * factors.repeat(bonds) - np.concatenate(schmidts) ** 2)
    return np.asarray(np.add.reduceat(moved, starts) / 2)
