"""Find the gates that commute, in whatever bases they were written, and apply them in another order.

RZZ, RXX, CX and every other controlled gate are diagonal but for a change of basis, a *frame*, before and
after them on each qubit. That stays so when one-qubit gates are fused into them, as after transpiling:

    --[   ]--       --[before†]--[          ]--[after]--
      [ U ]     =                [ diagonal ]
    --[   ]--       --[before†]--[          ]--[after]--

A *leg* is one gate on one qubit: gate k has the legs 2k and 2k + 1. Where the frame after a leg is the frame
before that qubit's next, but for phases, the two are in the same *turn*. The diagonal parts of a turn may be
applied in any order, while the frames stay where they are on the qubit's wire. Any other gate has turns of
its own.

The frames are estimated, and then checked, so a poor estimate only ends a turn early. All arithmetic is on
real numbers or by `multiply`, which round alike on every processor.
"""

import numpy as np

from bondchain.circuit.chain.swaps import ROUNDING
from bondchain.circuit.dynamic.events import mirrored
from bondchain.circuit.operations import adjoint, distinct, multiply
from bondchain.mps.allowances import IGNORED_IN_ALL, MOST_IGNORED
from bondchain.mps.tensor import Array

BATCH = 2**14  # More matrices at once would only take memory.
_PAULIS = np.array([[[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
_ON_FIRST = np.array([np.kron(pauli, np.eye(2)) for pauli in _PAULIS])
_Z = np.array([0.0, 0.0, 1.0])


class Turns:
    """`gates` are rows on two qubits, and `barriers` counts those before each. No turn spans a barrier."""

    def __init__(self, gates: Array, matrices: Array, barriers: Array) -> None:
        used, which = np.unique(gates[:, 2], return_inverse=True)
        kept, equal = distinct(matrices[used])
        self._matrices, self._numbers = matrices[used[kept]], equal[which]
        self._qubits = gates[:, :2].astype(np.min_scalar_type(gates[:, :2].max()))  # These sort fastest.
        tolerance = min(max(ROUNDING, IGNORED_IN_ALL / len(gates)), MOST_IGNORED)
        parts = [_frames(self._matrices[at : at + BATCH], tolerance) for at in range(0, len(kept), BATCH)]
        before, after, has_frames = map(np.concatenate, zip(*parts, strict=True))
        before, after = before.reshape(-1, 2, 2), after.reshape(-1, 2, 2)

        self._legs = legs = np.argsort(self._qubits.ravel(), kind="stable")  # Wire by wire.
        frames = 2 * self._numbers[legs // 2] + legs % 2
        may_join = (np.diff(self._qubits.ravel()[legs]) == 0) & (np.diff(barriers[legs // 2]) == 0)
        may_join &= has_frames[frames[:-1] // 2] & has_frames[frames[1:] // 2]
        links, which = np.unique((frames[:-1] * len(after) + frames[1:])[may_join], return_inverse=True)
        is_zero = _is_zero(_times(adjoint(before[links % len(after)]), after[links // len(after)]), tolerance)
        # An X between two legs does not end their turn: from there on, the frames' two states change places.
        is_same, is_flipped = np.zeros((2, len(legs)), bool)
        is_same[1:][may_join], is_flipped[1:][may_join] = is_zero[which, 1, 0], is_zero[which, 0, 0]
        self._before, self._after = (np.concatenate([each, each[:, :, ::-1]]) for each in (before, after))
        self._frame_of_leg, numbers = np.empty((2, len(legs)), np.int64)
        self._frame_of_leg[legs] = frames + np.cumsum(is_flipped) % 2 * len(after)
        numbers[legs] = np.cumsum(~(is_same | is_flipped))
        self.numbers = numbers.reshape(-1, 2)  # Of each leg's turn. They ascend along a wire, from 1 or more.

    def reordered(self, sequence: Array) -> tuple[Array, Array]:
        """Numbers and matrices for the gates in this sequence, which must keep the turns in order."""
        own = (2 * sequence[:, None] + np.arange(2)).ravel()
        replaced = np.empty_like(own)  # The leg that was written at the same place on the wire.
        replaced[np.argsort(self._qubits[sequence].ravel(), kind="stable")] = self._legs
        assert np.array_equal(self.numbers.ravel()[own], self.numbers.ravel()[replaced]), (
            "a gate left its turn"
        )
        cases = np.hstack([self._frame_of_leg[legs].reshape(-1, 2) for legs in (own, replaced)])
        kept, numbers = distinct(cases)
        matrices = self._matrices[self._numbers[sequence[kept]]]
        for side in 0, 1:
            (changed,) = np.nonzero(cases[kept, side] != cases[kept, 2 + side])
            for at in range(0, len(changed), BATCH):
                some = changed[at : at + BATCH]
                old, new = cases[kept[some], side], cases[kept[some], 2 + side]
                first = _on_side(_times(self._before[old], adjoint(self._before[new])), side)
                last = _on_side(_times(self._after[new], adjoint(self._after[old])), side)
                matrices[some] = multiply(last, multiply(matrices[some], first))
        return numbers, matrices


def _frames(matrices: Array, tolerance: float) -> tuple[Array, Array, Array]:
    """The frames[gate, side] before and after these gates, and whether they make each diagonal."""
    before, after = np.empty((2, len(matrices), 2, 2, 2), complex)
    cores = matrices
    for side, seen in enumerate([matrices, mirrored(matrices)]):
        before[:, side], after[:, side] = map(_frame_along, _kept_axes(seen))
        cores = multiply(cores, _on_side(before[:, side], side))
        cores = multiply(_on_side(adjoint(after[:, side]), side), cores)
    return before, after, np.all(_is_zero(cores, tolerance) | np.eye(4, dtype=bool), axis=(1, 2))


def _kept_axes(matrices: Array) -> tuple[Array, Array]:
    """The axis of the Pauli operator that each gate leaves on its first qubit, before and after the gate."""
    images = multiply(multiply(matrices[:, None], _ON_FIRST), adjoint(matrices)[:, None])
    local = np.ascontiguousarray(images[..., ::2, ::2] + images[..., 1::2, 1::2]).view(float) / 2
    turned = np.stack([local[..., 1, 0], local[..., 1, 1], local[..., 0, 0]], axis=2)  # [gate, before, after]
    spilt = (images - _on_side(local.view(complex), 0)).view(float).reshape(-1, 3, 32)
    # A controlled gate spills equally much of all axes at right angles to n, so this is a multiple of n nᵀ.
    overlaps = np.sum(spilt[:, :, None] * spilt[:, None], axis=3)
    outer = np.trace(overlaps, axis1=1, axis2=2)[:, None, None] / 2 * np.eye(3) - overlaps
    axes = outer[np.arange(len(outer)), outer.diagonal(axis1=1, axis2=2).argmax(axis=1)]
    # That is rough for a weak gate. So Z is preferred, before the gate or after it, wherever it will do.
    for exact in _unit(turned[:, :, 2]), np.broadcast_to(_Z, axes.shape):
        is_kept = np.all(abs(np.sum(exact[:, :, None] * spilt, axis=1)) < ROUNDING, axis=1)
        axes = np.where(is_kept[:, None], exact, axes)
    axes = _unit(axes)
    return axes, _unit(np.sum(axes[:, :, None] * turned, axis=1))


def _unit(vectors: Array) -> Array:
    """Z stands in for a vector that has no length."""
    lengths = np.sqrt(np.sum(vectors * vectors, axis=1, keepdims=True))
    has_length = lengths > 1e-100
    return np.where(has_length, vectors / np.where(has_length, lengths, 1), _Z)


def _frame_along(axes: Array) -> Array:
    """Its columns are the states along each axis and against it."""
    x, y, z = axes.T
    state = np.where(z >= 0, [1 + z, 0 * z, x, y], [x, -y, 1 - z, 0 * z]).T.copy()
    up, down = (state / np.sqrt(np.sum(state * state, axis=1, keepdims=True))).view(complex).T
    return np.stack([up, -down.conj(), down, up.conj()], axis=1).reshape(-1, 2, 2)


def _on_side(singles: Array, side: int) -> Array:
    """One-qubit gates as gates on a pair."""
    on_pair = np.zeros((*singles.shape[:-2], 4, 4), complex)
    for part in (slice(0, 2), slice(2, 4)) if side else (slice(0, 4, 2), slice(1, 4, 2)):
        on_pair[..., part, part] = singles
    return on_pair


def _times(first: Array, second: Array) -> Array:
    """first @ second for stacks of 2x2 matrices."""
    left, right, product = first[:, :, :, None], second[:, None], np.empty(first.shape, complex)
    product.real = np.sum(left.real * right.real - left.imag * right.imag, axis=2)
    product.imag = np.sum(left.real * right.imag + left.imag * right.real, axis=2)
    return product


def _is_zero(entries: Array, tolerance: float) -> Array:
    return np.asarray(entries.real**2 + entries.imag**2 < tolerance**2)
