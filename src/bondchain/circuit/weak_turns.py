"""How weak a circuit's gates are. A weak gate can make a pair of qubits that every rung of a climb drops.

A gate on one qubit is as weak as its angle from the nearest Pauli, and one on two qubits as its angle from
the nearest product of two gates. results/climb_estimates.py counts those that a cut can hide. Those
that one qubit gets again and again may add up in full, as in a slow resonance, so they are counted apart.
So is the weak part of a stronger gate, such as a faint hopping beside an interaction.
But the first gates of a *ramp* count as its strongest, since those build on what they have made.
results/weighted_sums.py counts only those on two qubits, once the others have been fused into them.
"""

from collections.abc import Callable
from functools import reduce
from typing import Any, NamedTuple

import numpy as np

from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import TURN_OCTAVES
from bondchain.mps.tensor import Array

MATRICES_AT_ONCE = 2**14  # More would only take memory.
QUBIT_ROWS = 2048  # On a longer chain qubits share a row, which errs on the safe side.
PAIR_ROWS = 16381  # Pairs share a row only if the qubits times their furthest distance are more.
FIRST_GATES = 24  # A ramp has at most so many gates on a qubit in its weakest octave: those of one step.
FIRST_QUBITS = 3  # And in disorder, at most so many qubits have a field in the weakest.
DISORDER_OCTAVES = 3  # Its strongest fields are at most so far below the strongest coupling.
WEAK_PART = 1 / 8  # Of a gate's angle. A larger part is as weak as the gate itself.
_PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])


def turns_by_octave(operations: Operations, options: CompileOptions) -> Array | float:
    """As [kind, qubit, k]: the sums of the gates' angles from 2⁻ᵏ up to twice that. Less is rounding.

    The kinds are gates on one qubit, and gates on two. The parts of a circuit can be added up.
    """
    if not options.notes_turns:
        return 0.0
    kinds = (1, _from_pauli), (2, _from_product)
    return np.array([_GateTurns.of(operations, *kind).by_qubit() for kind in kinds])


def turns_for_header(unfused: Array | float, fused: Operations, options: CompileOptions) -> dict[str, Any]:
    """Strong gates that nearly cancel are weak once they are fused."""
    found: dict[str, Array] = {}
    if options.notes_turns or options.notes_pair_turns:
        of_pairs = _GateTurns.of(fused, 2, _from_product)
        rows = min(fused.rows[:, :2].max(initial=0) + 1, QUBIT_ROWS)
        found["pair_turns"] = np.trim_zeros(of_pairs.by_qubit(rows).max(axis=0), "b")
        if options.notes_turns:
            parts = (
                _GateTurns.of(fused, 2, _of_lesser_part).without_ramps().far_below(of_pairs).by_qubit(rows)
            )
            now = [
                each.without_ramps().by_qubit(rows)
                for each in (_GateTurns.of(fused, 1, _from_pauli), of_pairs)
            ]
            before = _as_they_count(unfused) if isinstance(unfused, np.ndarray) else now
            found["turns"] = np.maximum(*((one + two / 2).sum(axis=0) for one, two in (before, now)))
            by_qubit = np.vstack([np.add(*before), np.add(*now) + parts])
            found["repeated_turns"] = by_qubit.max(axis=0)
    return {name: tuple(float(f"{each:.2g}") for each in own) for name, own in found.items()}


def _as_they_count(unfused: Array) -> list[Array]:
    """A field that is weak by chance, as in disorder, counts as the others.

    But not if those are far weaker than the couplings too. Then all are errors, which an echo adds up.
    """
    of_one, of_two = unfused[:, np.flatnonzero(unfused.sum(axis=(0, 2)))]
    of_one, of_two = (_moved(each, _tops_of_ramps(_counts(each), FIRST_GATES)) for each in (of_one, of_two))
    tops = _tops_of_ramps(np.count_nonzero(of_one, axis=0)[None], FIRST_QUBITS)
    is_disorder = tops <= of_two.any(axis=0).argmax() + DISORDER_OCTAVES
    return [_moved(of_one, np.where(is_disorder, tops, np.arange(TURN_OCTAVES))), of_two]


class _GateTurns(NamedTuple):
    """Of gates on equally many qubits. Each array is by gate."""

    qubits: Array
    angles: Array
    octaves: Array

    @classmethod
    def of(cls, operations: Operations, width: int, shares_of: Callable[[Array], Array]) -> "_GateTurns":
        """`shares_of` gives the share of a matrix's weight that is its turn."""
        rows = operations.rows[np.count_nonzero(operations.rows[:, :2] != NONE, axis=1) == width]
        counts = np.bincount(rows[:, 2])
        used, angles = np.flatnonzero(counts), np.zeros(len(counts))
        for part in np.split(used, range(MATRICES_AT_ONCE, len(used), MATRICES_AT_ONCE)):
            some = part[operations.matrices[part].any(axis=(1, 2))]  # An event's matrix is zero.
            angles[some] = 2 * np.arcsin(np.sqrt(shares_of(operations.matrices[some]).clip(0, 1)))
        octaves = np.ceil(-np.log2(angles.clip(2.0**-TURN_OCTAVES, 1)) - 1e-6).astype(np.int8)
        angles, octaves = angles * (octaves < TURN_OCTAVES), octaves.clip(max=TURN_OCTAVES - 1)
        return cls(rows[:, :width], angles[rows[:, 2]], octaves[rows[:, 2]])

    def by_qubit(self, row_count: int = QUBIT_ROWS) -> Array:
        return np.asarray(
            reduce(np.add, (self._sums(each % QUBIT_ROWS, row_count) for each in self.qubits.T))
        )

    def without_ramps(self) -> "_GateTurns":
        """Each pair has a ramp of its own, so that a weak link does not pass for part of its neighbour's."""
        first, last = self.qubits[:, 0].astype(np.int64), self.qubits[:, -1]
        rows = (np.minimum(first, last) + (self.qubits.max(initial=0) + 1) * abs(last - first)) % PAIR_ROWS
        tops = _tops_of_ramps(_counts(self._sums(rows, rows.max(initial=0) + 1)), FIRST_GATES)
        return self._replace(octaves=tops[rows, self.octaves])

    def far_below(self, gates: "_GateTurns") -> "_GateTurns":
        """Of these gates' parts, the weak ones."""
        is_weak = np.maximum(self.angles, np.exp2(-self.octaves, dtype=float)) < WEAK_PART * gates.angles
        return self._replace(angles=self.angles * is_weak)

    def _sums(self, rows: Array, row_count: int) -> Array:
        sums = np.bincount(rows * TURN_OCTAVES + self.octaves, self.angles, row_count * TURN_OCTAVES)
        return sums.reshape(row_count, TURN_OCTAVES).astype(float, copy=False)


def _counts(sums: Array) -> Array:
    """About how many gates they are of."""
    return np.asarray(sums * np.exp2(np.arange(TURN_OCTAVES) - 0.5))


def _moved(sums: Array, octaves: Array) -> Array:
    moved, (rows, own) = np.zeros(sums.shape), sums.nonzero()
    np.add.at(moved, (rows, np.broadcast_to(octaves, sums.shape)[rows, own]), sums[rows, own])
    return moved


def _tops_of_ramps(counts: Array, most_first: int) -> Array:
    """For each [row, octave]: the octave at which its ramp ends, or else its own.

    A ramp begins with a few gates, and has more and more of them in each stronger octave, with no jump.
    A coupling that is always weak has all its gates in one octave, and a power law has most in the weakest.
    """
    tops, used = np.tile(np.arange(TURN_OCTAVES, dtype=np.int8), (len(counts), 1)), counts.any(axis=1)
    counts = np.pad(counts[used], ((0, 0), (6, 0)))
    is_passed, so_far = np.zeros((TURN_OCTAVES, len(counts)), bool), np.zeros(len(counts))
    octaves = range(1, np.flatnonzero(counts.any(axis=0)).max(initial=0) - 5)
    for octave in reversed(octaves):
        own, stronger = counts[:, octave + 6], counts[:, octave : octave + 6]
        far, near = stronger[:, :3].sum(axis=1), stronger[:, 3:].sum(axis=1)
        is_rising = (np.count_nonzero(stronger, axis=1) >= 3) & (far > 1.5 * np.maximum(near, own))
        begins = is_rising & (own <= most_first)
        goes_on = (so_far > 0) & (own <= 3 * so_far) & (own < stronger[:, 4:].max(axis=1))
        is_passed[octave] = begins | goes_on
        so_far = (so_far + own) * is_passed[octave]
    for octave in octaves:
        rows = np.flatnonzero(used)[is_passed[octave]]
        tops[rows, octave] = tops[rows, octave - 1]
    return tops


def _from_pauli(matrices: Array) -> Array:
    """The share of each gate's weight that is not on its nearest Pauli."""
    shares = abs(np.einsum("aij,gji->ga", _PAULIS, matrices[:, :2, :2]) / 2) ** 2
    return np.asarray(np.sort(shares)[:, :-1].sum(axis=1))


def _from_product(matrices: Array) -> Array:
    """The same for a product."""
    return _share(_less_a_product(_by_qubit(matrices)))


def _of_lesser_part(matrices: Array) -> Array:
    """The same for a sum of two products, which any turn about one axis is."""
    rest = _less_a_product(_by_qubit(matrices))
    of_part = _share(_less_a_product(rest))
    some = np.flatnonzero((of_part > 4.0**-TURN_OCTAVES) & (of_part < WEAK_PART**2 * _share(rest)))
    of_part[some] = np.minimum(of_part[some], _of_second_coupling(matrices[some]))
    return of_part


def _of_second_coupling(matrices: Array) -> Array:
    """The same in the gate's Hamiltonian, or 1 if its angles are too large to tell.

    A step of one coupling and some fields has a weak part too. But that is of third order, and no term.
    """
    centred = matrices * np.exp(-1j * np.angle(np.einsum("gii->g", matrices)))[:, None, None]
    sines, vectors = np.linalg.eigh((centred - centred.conj().swapaxes(1, 2)) / 2j)
    cosines = np.einsum("gik,gij,gjk->gk", vectors.conj(), centred, vectors).real
    hamiltonians = np.einsum("gik,gk,gjk->gij", vectors, np.arctan2(sines, cosines), vectors.conj())
    paulis = _PAULIS[1:].reshape(3, 4).conj()
    couplings = paulis @ _by_qubit(hamiltonians) @ paulis.T / 2
    return np.where(cosines.min(axis=1, initial=1) > 0, _share(_less_a_product(couplings)), 1)


def _by_qubit(matrices: Array) -> Array:
    """Written so, a product is a matrix whose rows are all parallel."""
    return matrices.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)


def _less_a_product(rows: Array) -> Array:
    longest = rows[np.arange(len(rows)), np.sum(abs(rows) ** 2, axis=2).argmax(axis=1)]
    along = np.einsum("gi,gij->gj", np.einsum("gij,gj->gi", rows, longest.conj()).conj(), rows)
    along /= np.linalg.norm(along, axis=1, keepdims=True).clip(1e-150)
    return np.asarray(rows - np.einsum("gij,gj->gi", rows, along.conj())[:, :, None] * along[:, None])


def _share(rows: Array) -> Array:
    return np.asarray(np.sum(abs(rows) ** 2, axis=(1, 2)) / 4)
