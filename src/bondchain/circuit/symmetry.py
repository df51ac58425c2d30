"""Find a conserved charge in whatever basis the circuit was written, and make it show as exact zeros.

The kernel splits a gate into blocks wherever its matrix has exact zeros (mps/update.py). A symmetric circuit
seldom has them as it comes: rounding leaves 1e-16 where 0 was meant, the charge may lie along another axis
than Z, and a transpiler turns each wire as it likes between two gates.

There is nothing to search for. A run starts from a product state, and a qubit in a pure state is symmetric
about one axis only: its own. So each wire starts with the axis Z, and the axes are carried through the gates.
With A and B the Pauli operators along the axes of its two wires, a gate M *conserves parity* if

    M (A ⊗ B) M† = ± A' ⊗ B'

for some new axes A' and B'. Written from the old axes to the new (mps/frames.py), half of M's entries vanish.
A conserved count implies a conserved parity about the same axes, and only adds more zeros. A gate that
conserves nothing is left whole, and from there on its two wires stay in the user's basis.

A change of frame is exact, whatever axes are chosen. Only the clearing of tiny entries can move an answer,
and `DROPPED_IN_ALL` bounds that. All arithmetic is on real numbers, entry by entry, because NumPy's complex
and matrix products round differently on different processors, and a program must not.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import Literal

import numpy as np
from msgspec import Struct

from bondchain.mps.frames import USERS_AXIS, Frames, Symmetry, frame_matrices
from bondchain.mps.site import Array

LARGEST_NOISE = 1e-10  # A larger entry is never cleared. Qiskit's synthesis now and then leaves 3e-12.
# Clearing entries of norm d moves an expectation value by at most 2 d. Over all gates, d adds up to at most:
DROPPED_IN_ALL = 2e-9
# Up to this norm a gate's cleared entries do not count: our own fusing of gates leaves as much in any entry.
OWN_ROUNDING = 1e-15
SAME_AXIS_DIGITS = 12  # Axes that agree this far share a frame, so that equal gates stay equal.
SHORTEST_LIFE_LAYERS = 4  # A symmetry that is gone sooner has only met bonds too small to gain from it.
BATCH = 2**12  # Matrices at a time: few enough to stay in the cache.
BROKEN = -1  # In place of a wire's frame, once a gate on it has conserved nothing.

_PAULIS = np.array([[[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
_PAULI_PAIRS = np.array([[np.kron(a, b) for b in _PAULIS] for a in _PAULIS], complex)
_PARITIES = np.array([1, -1, -1, 1])  # Of |00>, |01>, |10> and |11>.
_KEEPS_PARITY = np.equal.outer(_PARITIES, _PARITIES)
_MOST_ENTRIES_WITH_A_COUNT = 6  # |00> and |11> each stay alone, and |01> mixes with |10>.


class Gates(Struct, frozen=True):
    """Gate k is matrices[numbers[k]] on bonds[k] in layers[k]."""

    layers: Array
    bonds: Array
    numbers: Array
    matrices: Array


def expose_symmetry(gates: Gates, site_count: int) -> tuple[Gates, Frames | None, Symmetry]:
    """The same circuit with exact zeros where it conserves a charge, and the frames it is now written in."""
    if len(gates.numbers) == 0:
        return gates, None, Symmetry()
    return _expose_in_users_basis(gates) or _Walk(gates, site_count).finish()


class _Cleared(Struct, frozen=True):
    """Matrices without their noise, and what was learnt about each."""

    matrices: Array
    conserves_parity: Array
    conserves_count: Array
    dropped: Array  # The norm of what was cleared, beyond OWN_ROUNDING.


def _clear_noise(matrices: Array) -> _Cleared:
    weights = matrices.real**2 + matrices.imag**2
    is_kept = weights > LARGEST_NOISE**2
    keeps, flips = (~(is_kept & outside).any(axis=(1, 2)) for outside in (~_KEEPS_PARITY, _KEEPS_PARITY))
    dropped = np.sqrt(np.where(is_kept, 0, weights).sum(axis=(1, 2)))
    return _Cleared(
        np.where(is_kept, matrices, 0),
        keeps | flips,
        is_kept.sum(axis=(1, 2)) <= _MOST_ENTRIES_WITH_A_COUNT,
        np.maximum(dropped - OWN_ROUNDING, 0),
    )


def _name(all_conserve_count: bool) -> Literal["U(1)", "Z2"]:
    return "U(1)" if all_conserve_count else "Z2"


def _expose_in_users_basis(gates: Gates) -> tuple[Gates, None, Symmetry] | None:
    """The commonest case needs no walk through the layers: every gate conserves parity as it stands."""
    uses = np.bincount(gates.numbers, minlength=len(gates.matrices))
    used = np.flatnonzero(uses)
    matrices, dropped, conserves_count = np.empty((len(used), 4, 4), complex), 0.0, True
    for first in range(0, len(used), BATCH):
        batch = used[first : first + BATCH]
        cleared = _clear_noise(gates.matrices[batch])
        dropped += np.sum(cleared.dropped * uses[batch])
        if not cleared.conserves_parity.all() or dropped > DROPPED_IN_ALL:
            return None
        matrices[first : first + BATCH] = cleared.matrices
        conserves_count &= bool(cleared.conserves_count.all())
    numbers = (np.cumsum(uses > 0, dtype=np.int32) - 1)[gates.numbers]
    symmetry = Symmetry(_name(conserves_count), len(numbers))
    return Gates(gates.layers, gates.bonds, numbers, matrices), None, symmetry


_Case = tuple[int, int, int]  # A matrix's number, and the frames that its two wires come in.


class _Walk:
    """Carries each wire's frame through the gates, a layer at a time. Each case is worked out once."""

    def __init__(self, gates: Gates, site_count: int) -> None:
        self._gates = gates
        self._wires = np.zeros(site_count, np.int32)  # Each one's frame, or BROKEN.
        self._axes, self._frame_numbers = [USERS_AXIS], {USERS_AXIS: 0}
        self._new_matrices: list[Array] = []
        self._matrix_count = len(gates.matrices)
        # From a case to its new matrix's number, its two new frames, and the norm that it drops.
        self._outcomes: dict[_Case, tuple[int, int, int, float]] = {}
        self._may_drop = DROPPED_IN_ALL
        self._conserves_count = True

    def finish(self) -> tuple[Gates, Frames | None, Symmetry]:
        gates = self._gates
        numbers, after = gates.numbers.copy(), np.full((len(gates.numbers), 2), BROKEN, np.int32)
        for layer in self._layers_with_a_frame():
            sites = gates.bonds[layer, None] + np.arange(2)
            outcomes = self._cross(gates.numbers[layer], self._wires[sites])
            numbers[layer], after[layer] = outcomes[:, 0], outcomes[:, 1:3]
            self._wires[sites] = outcomes[:, 1:3]

        is_broken = after[:, 0] == BROKEN
        if is_broken.any() and is_broken[gates.layers >= SHORTEST_LIFE_LAYERS].all():
            return gates, None, Symmetry()
        symmetry = Symmetry(_name(self._conserves_count), int(np.sum(~is_broken)), self._first(is_broken))
        frames = Frames(np.array(self._axes), np.maximum(after, 0)) if after.max() > 0 else None
        matrices = np.concatenate([gates.matrices, *self._new_matrices])
        return Gates(gates.layers, gates.bonds, numbers, matrices), frames, symmetry

    def _first(self, is_chosen: Array) -> tuple[int, int] | None:
        if not is_chosen.any():
            return None
        layer = int(self._gates.layers[is_chosen].min())
        return layer, int(self._gates.bonds[is_chosen & (self._gates.layers == layer)].min())

    def _layers_with_a_frame(self) -> Iterator[Array]:
        """The gates of each layer, but for most of those whose wires are both broken already.

        Layers are sorted a few at first and then ever more, so a circuit with no symmetry costs little.
        """
        layers, bonds = self._gates.layers, self._gates.bonds
        start, stop, depth = 0, 4, layers.max() + 1
        while start < depth and (is_whole := self._wires != BROKEN).any():
            chosen = np.flatnonzero((layers >= start) & (layers < stop))
            chosen = chosen[(is_whole[:-1] | is_whole[1:])[bonds[chosen]]]
            chosen = chosen[np.argsort(layers[chosen], kind="stable")]
            firsts = np.flatnonzero(np.diff(layers[chosen], prepend=-1, append=depth))
            yield from (chosen[first:last] for first, last in pairwise(firsts.tolist()))
            start, stop = stop, 4 * stop

    def _cross(self, numbers: Array, frames: Array) -> Array:
        """The outcomes of one layer's gates, a row for each."""
        cases = list(zip(numbers.tolist(), *frames.T.tolist(), strict=True))
        unknown = [case for case in dict.fromkeys(cases) if case not in self._outcomes]
        for number, left, right in unknown:
            if min(left, right) == BROKEN and max(left, right) <= 0:  # There is no frame to keep or to undo.
                self._outcomes[number, left, right] = number, BROKEN, BROKEN, 0.0
        if unknown := [case for case in unknown if case not in self._outcomes]:
            self._work_out(unknown)
        outcomes = np.array([self._outcomes[case] for case in cases])
        dropped = float(outcomes[:, 3].sum())
        if dropped <= self._may_drop:
            self._may_drop -= dropped
            return outcomes
        # So much noise may be a weak field after all. From here on, a gate that has any breaks the symmetry.
        self._may_drop, self._outcomes = 0.0, {}
        return self._cross(numbers, frames)

    def _work_out(self, cases: list[_Case]) -> None:
        numbers, *old_frames = np.array(cases).T
        is_in_users_basis = np.maximum(*old_frames) <= 0
        from_frames = _product(self._gates.matrices[numbers], self._pair_frames(old_frames))
        new_frames = [self._number_frames(axes) for axes in _parity_axes(from_frames)]
        cleared = _clear_noise(_product(_adjoint(self._pair_frames(new_frames)), from_frames))

        conserves = cleared.conserves_parity & (np.minimum(*old_frames) != BROKEN)
        conserves &= cleared.dropped <= self._may_drop
        self._conserves_count &= bool(cleared.conserves_count[conserves].all())
        is_new = conserves | ~is_in_users_basis
        numbers[is_new] = self._matrix_count + np.arange(np.sum(is_new))
        self._new_matrices.append(np.where(conserves[:, None, None], cleared.matrices, from_frames)[is_new])
        self._matrix_count += int(np.sum(is_new))
        columns = numbers, *np.where(conserves, new_frames, BROKEN), np.where(conserves, cleared.dropped, 0)
        self._outcomes.update(zip(cases, zip(*(each.tolist() for each in columns), strict=True), strict=True))

    def _number_frames(self, axes: Array) -> Array:
        """An axis and its opposite are one frame. The first of z, x and y that is not 0 is made positive."""
        rounded = np.round(axes, SAME_AXIS_DIGITS)
        x, y, z = np.sign(rounded).T
        signs = np.sign(4 * z + 2 * x + y)[:, None]
        numbers = []
        for key, axis in zip((rounded * signs).tolist(), (axes * signs).tolist(), strict=True):
            numbers.append(self._frame_numbers.setdefault(tuple(key), len(self._axes)))
            if numbers[-1] == len(self._axes):
                self._axes.append(tuple(axis))
        return np.array(numbers)

    def _pair_frames(self, frames: list[Array]) -> Array:
        """F ⊗ F' for each pair of wires."""
        left, right = np.zeros((2, len(frames[0]), 2, 2, 2, 2), complex)  # gate, p, q, s, t
        of_left, of_right = (
            frame_matrices(np.array([self._axes[number] for number in np.maximum(each, 0).tolist()]))
            for each in frames
        )
        for value in range(2):
            left[:, :, value, :, value], right[:, value, :, value, :] = of_left, of_right
        return _product(left.reshape(-1, 4, 4), right.reshape(-1, 4, 4))


def _parity_axes(matrices: Array) -> tuple[Array, Array]:
    """The axes of A' and B' in M (Z ⊗ Z) M† = ± A' ⊗ B'. Where that is no product, any axes will do.

    In Pauli operators, a product's table of coefficients is a column times a row, and those are the axes.
    """
    images = _product(matrices * _PARITIES, _adjoint(matrices)).view(float).reshape(-1, 1, 1, 32)
    table = np.sum(images * _PAULI_PAIRS.view(float).reshape(3, 3, 32), axis=3)
    return _longest_row(table.transpose(0, 2, 1)), _longest_row(table)


def _longest_row(tables: Array) -> Array:
    """Of each table, at length 1."""
    lengths = np.sqrt(np.sum(tables * tables, axis=2))
    longest = np.arange(len(tables)), lengths.argmax(axis=1)
    is_clear = lengths[longest][:, None] > 1
    return np.where(is_clear, tables[longest] / np.maximum(lengths[longest], 1)[:, None], USERS_AXIS)


def _product(first: Array, second: Array) -> Array:
    """first @ second, with the same bits on every processor."""
    result = np.zeros(first.shape, complex)
    for k in range(4):
        a, b = first[:, :, k, None], second[:, None, k, :]
        result.real += a.real * b.real - a.imag * b.imag
        result.imag += a.real * b.imag + a.imag * b.real
    return result


def _adjoint(matrices: Array) -> Array:
    return np.asarray(matrices.conj().transpose(0, 2, 1))
