"""Short strings: all that one site, or two neighbours, can tell once both traversals have come there.

Every Pauli string on one qubit follows from that qubit's density matrix, which its two halves give at once.
For a pair, each site is closed with the *parts* |0><0|, |1><1| and |0><1| on its qubit:

    +--[ B ]--   --[ B ]--+
    L  |s><t|     |u><v|  R          The trace of each left part with each right part is an entry of the
    +--[ B*]--   --[ B*]--+          pair's density matrix. The part |1><0| is the adjoint of |0><1|.

So all 15 strings on a pair cost little more than one. The steps only collect these small matrices. They are
turned into Pauli strings once, for the whole chain, where the point is made.

The same steps collect each site's running totals, digest and classical bits, and find the Schmidt values of
its right bond. A local reading finds the same in another way: see local.py.
"""

import math
import struct
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import accumulate, repeat
from operator import attrgetter, mul
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import msgpack

from bondchain.mps.basis import basis_rotations
from bondchain.mps.contraction import EACH_VALUE, FLIPS, Contractions, Operand, turning_weights
from bondchain.mps.cuts import joined_cuts
from bondchain.mps.program import Header
from bondchain.mps.site import RUNNING_TOTALS, Site, stored_arrays
from bondchain.mps.tensor import Array, BlockTensor, Place
from bondchain.mps.wiring import sources_at
from bondchain.readout import environment
from bondchain.readout.memory import is_large
from bondchain.readout.point import probed_bonds
from bondchain.readout.request import PauliString, Quantities, Request
from bondchain.readout.steps import LEFT, RIGHT, OpenPair, PartialResult, Resting, Step, StepDone, Topic

LETTERS = "IXYZ"
SUMMARY_COLUMNS = ("left_bond", *RUNNING_TOTALS)  # What every point knows of each site.
_QUBIT_ROW = np.dtype([("density", complex, (2, 2)), ("axis", float, 3), ("reweighting", float)])
_UNTURNED = turning_weights(np.eye(2))
_running_totals_of = attrgetter(*RUNNING_TOTALS)


class OfSites(NamedTuple):
    """What the steps of a reading have found without walks."""

    summaries: dict[str, Array]  # By the names of SUMMARY_COLUMNS, a number for each site.
    means: Array  # Of all four letters on each qubit that is read, and then of all 16 on each pair.
    probed: Array  # As in `Probes`.
    entropies: list[float]
    spectra: dict[int, list[float]]


def is_short(string: PauliString) -> bool:
    (first_qubit, _), (last_qubit, _) = string[0], string[-1]
    return last_qubit - first_qubit < 2


class ShortStrings:
    """The steps that read them, at any layer. A pair is named by its left qubit, as its bond is."""

    def __init__(self, header: Header, request: Request, quantities: Quantities, takes_digests: bool) -> None:
        strings = set(filter(is_short, quantities.pauli_strings()))
        self._probed_bonds = probed_bonds(quantities, header.held_count) if request.probes else []
        pairs = {string[0][0] for string in strings if len(string) == 2}.union(self._probed_bonds)
        qubits = {string[0][0] for string in strings}.union(pairs, (left + 1 for left in pairs))
        self.pairs = {left: row for row, left in enumerate(sorted(pairs))}
        self.qubits = {qubit: row for row, qubit in enumerate(sorted(qubits))}
        self._pair_rows = self._rows_of(self.pairs)  # Among the qubits.
        self._probed_rows = np.array([self.pairs[bond] for bond in self._probed_bonds], int)
        self.mean_count = 4 * len(qubits) + 16 * len(pairs)

        self._entropy_bonds = range(header.qubit_count - 1 if request.entropies else 0)
        self._spectrum_bonds = set(request.spectra)
        self.schmidt_bonds = self._spectrum_bonds.union(self._entropy_bonds)
        self._has_bases, self._takes_digests = bool(header.final_axes), takes_digests
        self._takes_bits, self._takes_cuts = header.is_dynamic, request.probes
        self._header = header
        # Z on both qubits needs only the diagonal of a pair's density matrix. X and Y flip their qubit.
        pair_letters = {letter for string in strings if len(string) == 2 for _, letter in string}
        self.flips_pairs = self._has_bases or bool(pair_letters - {"Z"} or self._probed_bonds)
        # How many items its partial results have between them.
        of_each_site = header.site_count * (1 + takes_digests + self._takes_bits)
        self.item_count = of_each_site + len(qubits) + len(pairs) + len(self.schmidt_bonds)

    def visits(self, index: int) -> int:
        """A site is read once, and once more if it closes a pair."""
        return 1 + (index - 1 in self.pairs)

    def workspace_bytes(self, step: Step) -> int:
        """Three parts on each side of a site; and the kernel's scratch, or LAPACK's."""
        parts = 6 * step.bond_squares if self.pairs else 0
        return 16 * (parts + (10 if self.schmidt_bonds else 6) * step.widest_bond**2)

    def read(self, sites: Sequence[Resting], threads: int) -> StepDone:
        """Read some consecutive sites. If the last begins a pair, it goes on to the next site."""
        start, stop, work = sites[0].site.index, sites[-1].site.index + 1, Contractions()
        qubits = [resting for resting in sites if resting.site.index in self.qubits]
        is_probed = bool(self._probed_bonds)
        densities = [work.join(*q.halves, diagonal_size=is_probed * len(q.site.schmidt)) for q in qubits]
        images = [_probe_density(work, each) for each in qubits if is_probed]
        pair_joins, left_parts = [], list[int]()
        for resting in qubits:
            site, (left_half, right_half) = resting.site, resting.halves
            if left_parts:
                right_parts = _parts(work, site.tensor, right_half, RIGHT, self.flips_pairs)
                pair_joins.append(_join_parts(work, left_parts, right_parts))
            begins_pair = site.index in self.pairs and site.index + 1 < stop
            left_parts = _parts(work, site.tensor, left_half, LEFT, self.flips_pairs) if begins_pair else []
        results = work.run(threads)

        done = StepDone()
        if self._takes_digests:
            digests = b"".join(site_digest(resting.site) for resting in sites)
            done.found.append(PartialResult(Topic.DIGESTS, start, len(sites), digests))
        done.visits = [1, *map(self.visits, range(start + 1, stop))]  # The first's pair is closed separately.
        if qubits:
            rows = np.zeros(len(qubits), _QUBIT_ROW)
            rows["density"], rows["axis"] = results.numbers[densities], [each.axis for each in qubits]
            if is_probed:
                norms = rows["density"].trace(axis1=1, axis2=2).real.tolist()
                off_diagonal = list(map(_moved_off_diagonal, qubits, map(results.tensor, images), norms))
                rows["reweighting"] = np.maximum(_reweightings(qubits, results.more), off_diagonal)
            done.found.append(PartialResult(Topic.QUBITS, start, len(qubits), rows.tobytes()))
        if pair_joins:
            joined = results.numbers[np.array(pair_joins)]
            done.found.append(PartialResult(Topic.PAIRS, start, len(joined), joined.tobytes()))
        if stop - 1 in self.pairs:
            done.onward.append((stop, OpenPair(sites[-1].site.tensor, sites[-1].halves[LEFT])))
        bonds = (each for each in sites if each.site.index in self.schmidt_bonds)
        done.found += [self._schmidt_values(each, threads) for each in bonds]
        return done

    def close_pair(self, pair: OpenPair, resting: Resting, threads: int) -> StepDone:
        """Finish a pair whose left site was read in another step."""
        work, tensor, half = Contractions(), resting.site.tensor, resting.halves[RIGHT]
        flips = self.flips_pairs and not (is_large(tensor) and _flips_vanish(pair, tensor, half))
        left_parts = _parts(work, pair.tensor, pair.half, LEFT, flips)
        joins = _join_parts(work, left_parts, _parts(work, tensor, half, RIGHT, flips))
        joined = np.zeros((5 if self.flips_pairs else 1, 2, 2), complex)
        joined[: len(joins)] = work.run(threads).numbers[joins]
        found = PartialResult(Topic.PAIRS, resting.site.index - 1, 1, joined.tobytes())
        return StepDone(found=[found], visits=[1])

    def describe(self, sites: Sequence[Site]) -> list[PartialResult]:
        """What takes no look at the tensors of these consecutive sites."""
        start = sites[0].index
        rows = [(len(s.schmidt), *_running_totals_of(s)) for s in sites]
        found = [PartialResult(Topic.SUMMARIES, start, len(sites), np.array(rows, float).tobytes())]
        found += self._cuts_of((site.index, site.cuts) for site in sites)
        if self._takes_bits:
            ones = [bit for site in sites for bit in site.bits]
            found.append(PartialResult(Topic.BITS, start, len(sites), msgpack.encode(ones)))
        return found

    def _cuts_of(self, of_sites: Iterable[tuple[int, bytes]]) -> list[PartialResult]:
        noted = {index: cuts for index, cuts in of_sites if cuts} if self._takes_cuts else {}
        return [PartialResult(Topic.CUTS, min(noted), 0, msgpack.encode(noted))] if noted else []

    def _schmidt_values(self, resting: Resting, threads: int) -> PartialResult:
        """The entropy of the site's right bond, and its Schmidt values if they are wanted."""
        bond, (left, right) = resting.site.index, (crossed.on_right_bond for crossed in resting.crossed)
        assert left and right
        if bond in self._spectrum_bonds:
            values = environment.schmidt_values(left, right)
        else:
            values = environment.values_for_entropy(left, right, threads)
        found = environment.entropy_bits(values), values.tolist() if bond in self._spectrum_bonds else []
        return PartialResult(Topic.SCHMIDT_VALUES, bond, 1, msgpack.encode(found))

    # The rest runs where the point is made. It gets the data of all partial results on a topic, in order.

    def bits(self, found: list[bytes], layer: int) -> str:
        ones = {bit for data in found for bit in msgpack.decode(data)}
        holders, _ = sources_at(layer, self._header.wiring, self._header.earlier_values)
        return "".join("01"[bit in ones] for bit in holders) if self._takes_bits else ""

    def cuts(self, found: list[bytes]) -> bytes:
        """As in `Probes`."""
        noted = dict(item for data in found for item in msgpack.decode(data, type=dict[int, bytes]).items())
        return joined_cuts(noted.get(site, b"") for site in range(1, self._header.site_count) if noted)

    def gather(self, found: Mapping[Topic, list[bytes]]) -> OfSites:
        summaries = np.frombuffer(b"".join(found[Topic.SUMMARIES])).reshape(-1, len(SUMMARY_COLUMNS))
        rows = np.frombuffer(b"".join(found[Topic.QUBITS]), _QUBIT_ROW)
        joins = np.frombuffer(b"".join(found[Topic.PAIRS]), complex)
        pairs = _pair_paulis(joins.reshape(-1, 5 if self.flips_pairs else 1, 2, 2))
        reweightings = rows["reweighting"][self._rows_of(self._probed_bonds) + 1]
        of_bonds = map(msgpack.decode, found[Topic.SCHMIDT_VALUES])
        by_bond = dict(zip(sorted(self.schmidt_bonds), of_bonds, strict=True))
        return OfSites(
            dict(zip(SUMMARY_COLUMNS, summaries.T, strict=True)),
            *self._in_one_row(one_qubit_paulis(rows["density"]), pairs, rows["axis"], reweightings),
            [by_bond[bond][0] for bond in self._entropy_bonds],
            {bond: by_bond[bond][1] for bond in sorted(self._spectrum_bonds)},
        )

    def _in_one_row(self, singles: Array, pairs: Array, axes: Array, moved: Array) -> tuple[Array, Array]:
        """The means and the probes, from Paulis in the stored bases and the weight moved at probed bonds."""
        if self._has_bases:
            lefts = self._pair_rows
            singles, pairs = in_users_bases(singles, axes), in_users_bases(pairs, axes[lefts])
            pairs = in_users_bases(pairs.swapaxes(1, 2), axes[lefts + 1]).swapaxes(1, 2)
        if not self.pairs:
            return normalised(singles).ravel(), np.empty(0)
        singles, pairs = normalised(singles), normalised(pairs.reshape(-1, 16))
        probed = np.column_stack([pairs[self._probed_rows, 1:], moved])
        return np.concatenate([singles.ravel(), pairs.ravel()]), np.nan_to_num(probed).ravel()

    def position_of(self, string: PauliString) -> int:
        """Where a short string's value is among the means."""
        first, letters = string[0][0], [LETTERS.index(letter) for _, letter in string]
        if len(letters) == 1:
            return 4 * self.qubits[first] + letters[0]
        return 4 * len(self.qubits) + 16 * self.pairs[first] + 4 * letters[0] + letters[1]

    def _rows_of(self, qubits: Iterable[int]) -> Array:
        return np.array([self.qubits[qubit] for qubit in qubits], int)


def site_digest(site: Site) -> bytes:
    """A hash of the site's arrays, its history and its truncation error, as docs/formats.md lays down."""
    counts = site.index, site.clock, site.layer, site.history, *site.tensor.shape
    digest = xxhash.xxh3_128(struct.pack("<7Q2d", *counts, site.discarded, site.log_fidelity))
    for array in stored_arrays(site.tensor).values():
        digest.update(np.ascontiguousarray(array).data)
    digest.update(np.ascontiguousarray(site.schmidt, "<f8").data)
    digest.update(struct.pack(f"<{len(site.bits)}I", *site.bits))
    return digest.digest()


def one_qubit_paulis(densities: Array) -> Array:
    """The traces with I, X, Y and Z of density matrices. Only their upper triangles are read."""
    up, down, flip = densities[:, 0, 0].real, densities[:, 1, 1].real, densities[:, 0, 1]
    paulis = np.array([up + down, 2 * flip.real, -2 * flip.imag, up - down]).T
    return np.asarray(paulis + 0.0)  # A change of basis would drop the sign of a zero, so none may have one.


def in_users_bases(paulis: Array, axes: Array) -> Array:
    """From [qubit, stored letter, ...] to [qubit, the user's letter, ...]. BLAS would round as it likes."""
    rotations = basis_rotations(axes).reshape(-1, 4, 4, *[1] * (paulis.ndim - 2))
    turned = np.zeros_like(paulis)
    for stored in range(4):
        turned += rotations[:, :, stored] * paulis[:, None, stored]
    return turned


def _parts(work: Contractions, tensor: BlockTensor, half: BlockTensor, side: int, flips: bool) -> list[int]:
    close = work.close_left if side == LEFT else work.close_right
    diagonal = close(half, tensor, EACH_VALUE)
    return [diagonal, close(half, tensor, FLIPS[side], is_hermitian=False)] if flips else [diagonal]


def _flips_vanish(pair: OpenPair, tensor: BlockTensor, half: BlockTensor) -> bool:
    """Does no block of a part that flips its qubit meet any block from the other side?

    Then the pair's density matrix is diagonal, as where its two qubits carry different charges.
    """
    left_places = pair.tensor.pattern.places, pair.half.pattern.places
    right_places = ([place[::-1] for place in each.pattern.places] for each in (tensor, half))
    left_kept, left_flipped = _blocks_of_parts(*left_places)
    right_kept, right_flipped = _blocks_of_parts(*right_places)
    return left_flipped.isdisjoint(right_kept | right_flipped) and right_flipped.isdisjoint(left_kept)


def _blocks_of_parts(of_site: Iterable[Place], of_half: Iterable[Place]) -> list[set[frozenset[int]]]:
    """The pairs of right sectors that a common left one joins: with equal qubits, and with unequal ones."""
    rows, joined = defaultdict(list), [set[frozenset[int]](), set()]
    for left, qubit, right in of_half:
        rows[left].append((qubit, right))
    for left, qubit, right in of_site:
        for other_qubit, other_right in rows[left]:
            joined[qubit != other_qubit].add(frozenset((right, other_right)))
    return joined


def _join_parts(work: Contractions, left: Sequence[Operand], right: Sequence[Operand]) -> list[int]:
    """Each side has |0><0| and |1><1| in one tensor, and perhaps |0><1| in a second: one join, or five."""
    joins = [work.join(first, second) for first in left for second in right]
    return [*joins, work.join(left[1], right[1], is_adjoint=False)] if len(left) > 1 else joins


def _pair_paulis(joins: Array) -> Array:
    """From the joins of `_join_parts` to [pair, left letter, right letter]."""
    means = np.zeros((len(joins), 4, 4), complex)  # Of the parts 00, 11, 01 and 10, on each of the two.
    means[:, :2, :2] = joins[:, 0]
    if joins.shape[1] > 1:
        means[:, :2, 3], means[:, 2, :2] = joins[:, 1, :, 0], joins[:, 2, 0]
        means[:, 2, 3], means[:, 2, 2] = joins[:, 3, 0, 0], joins[:, 4, 0, 0]
        means[:, :2, 2] = means[:, :2, 3].conj()  # The density matrix is Hermitian, which gives the rest.
        means[:, 3] = means[:, 2, [0, 1, 3, 2]].conj()
    return paulis_of_parts(means)


def paulis_of_parts(means: Array) -> Array:
    """From the means of |0><0|, |1><1|, |0><1| and |1><0| on both qubits of each pair, to I, X, Y and Z."""
    for axis in (1, 2):
        up, down, upper, lower = np.moveaxis(means, axis, 0)
        means = np.stack([up + down, upper + lower, 1j * (lower - upper), up - down], axis=axis)
    return np.asarray(means.real + 0.0)


def normalised(rows: Array) -> Array:
    """Each row divided by its first entry, which is <psi|psi>. NaN where the state has vanished."""
    norms = np.where(rows[:, :1] > environment.LEAST_WEIGHT, rows[:, :1], np.nan)
    return np.asarray(np.minimum(np.maximum(rows / norms, -1.0), 1.0))  # `clip` has three times the overhead.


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


def _probe_density(work: Contractions, resting: Resting) -> int:
    """Apply the density matrix of the site's left bond to a vector of scrambled phases."""
    left, right = resting.halves
    row = BlockTensor.of_matrix(_scrambled_phases(left.shape[0]).conj()[None], left.pattern.left_sizes)
    return work.overlaps(left, work.rows_through(row, right, _UNTURNED))


def _moved_off_diagonal(resting: Resting, probed: BlockTensor, norm: float) -> float:
    """As `_reweightings`, but from the bond's whole density matrix. `probed` is from `_probe_density`.

    Two branches of equal weight may each be a mixture of a bond's states. Losing one then moves no weight
    from one state to another, and may show on no single qubit. The kernel's gates measure in the same way.
    """
    image, factor = probed.dense()[:, 0, 0].copy(), environment.inverse(norm)
    phases = _scrambled_phases(len(image))
    true, stored = (each.view(float).reshape(-1, 2) for each in (image, phases))
    moved = true * factor - stored * resting.site.schmidt[:, None] ** 2
    return math.fsum(np.sqrt(moved[:, 0] ** 2 + moved[:, 1] ** 2).tolist()) / 2


@lru_cache(maxsize=64)
def _scrambled_phases(count: int) -> Array:
    """They grow with the square of the index."""
    turns = accumulate(repeat(0.28 + 0.96j), mul, initial=0.6 + 0.8j)
    return np.fromiter(accumulate(turns, mul, initial=1 + 0j), complex, count)
