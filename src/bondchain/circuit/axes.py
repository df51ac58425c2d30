"""Carry each qubit's axis through the gates, and write the gates from frame to frame (mps/frames.py).

A qubit in a pure state is symmetric about one axis only: its own. So each wire starts with that axis, which
is Z unless the run starts from a saved state. With A and B the Pauli operators along the axes of its two
wires, a gate M *conserves parity* if

    M (A ⊗ B) M† = ± A' ⊗ B'

for some new axes A' and B'. Written from the old axes to the new, half of M's entries vanish. A conserved
count implies a conserved parity about the same axes, and only adds more zeros. Inside a ladder of CX gates,
an operator may also be the identity. A gate that conserves nothing *breaks* its wires. Those, and wires that
carry the identity, stay in the user's basis.

A change of frame is exact, whatever axes are chosen. A poor choice costs only time.
"""

from collections.abc import Iterator
from itertools import product

import numpy as np
from msgspec import Struct

from bondchain.circuit import library, loops
from bondchain.circuit.operations import NONE, Gates, distinct
from bondchain.mps.frames import USERS_AXIS, Frames, frame_matrices
from bondchain.mps.site import Array

BATCH = 2**12  # Matrices at a time: few enough to stay in the cache.
LEFT, RIGHT = 0, 1


class Framed(Struct, frozen=True):
    gates: Gates  # From frame to frame.
    frames: Frames
    is_alive: Array  # For each gate: it conserves the parity, and so does every gate before it on its wires.


def ways_to_prepare(gates: Gates, site_count: int) -> Iterator[Array]:
    """Guesses at which parity matters. Each gives every gate a side whose axis it leaves out, or NONE.

    A CX gate onto a fresh qubit makes a state with three parities: a Bell pair has XX, YY and ZZ. Carrying
    both axes gives YY, and carrying one alone gives each of the others. Only the later gates tell which is
    worth having. One choice is made for all gates on two fresh qubits, and one for all gates on a single one.
    """
    is_fresh = gates.fresh_sides(site_count)
    on_two, on_one = is_fresh.all(axis=1), is_fresh[:, LEFT] != is_fresh[:, RIGHT]
    fresh_sides = is_fresh[on_one, RIGHT].astype(np.int32)
    for for_two, for_one in product((NONE, LEFT, RIGHT), (NONE, fresh_sides, 1 - fresh_sides)):
        left_out = np.full(len(gates.bonds), NONE, np.int32)
        left_out[on_two], left_out[on_one] = for_two, for_one
        yield left_out


class Walk:
    """The axes on every wire. Gates that have one matrix and the same axes share a *crossing*."""

    def __init__(self, gates: Gates, start_axes: Array, left_out: Array, tolerance: float) -> None:
        self._gates, self._start_axes = gates, start_axes
        rows = np.stack([gates.bonds, left_out, gates.numbers], axis=1)
        self._crossing_of, self._operators = loops.carry_axes(rows, gates.matrices, start_axes, tolerance)

    def outcome(self) -> bytes:
        """Equal for two walks through the same gates if they found the same axes."""
        return bytes(self._operators[self._crossing_of].data)

    def framed(self) -> Framed:
        gates, is_walked = self._gates, self._crossing_of != NONE
        is_broken = np.isnan(self._operators[:, 3, 0])
        has_axis = self._operators[:, :, :1] == 0
        axes = np.where(has_axis, self._operators[:, :, 1:], USERS_AXIS)  # crossing, wire, coordinate
        numbers = np.empty(len(axes), np.int32)
        numbers[self._crossing_of[is_walked]] = gates.numbers[is_walked]

        kept, which = distinct(np.column_stack([numbers, axes.reshape(-1, 12)]))
        untouched = np.flatnonzero(np.bincount(gates.numbers[~is_walked], minlength=1))
        matrices = np.empty((len(kept) + len(untouched), 4, 4), complex)
        matrices[len(kept) :] = gates.matrices[untouched]
        for first in range(0, len(kept), BATCH):
            some = kept[first : first + BATCH]
            before, after = _pair_frames(axes[some, :2]), _pair_frames(axes[some, 2:])
            turned = loops.multiply(
                loops.adjoint(after), loops.multiply(gates.matrices[numbers[some]], before)
            )
            matrices[first : first + len(some)] = turned

        new_numbers = np.append(which, 0).astype(np.int32)[self._crossing_of]
        after_gates = 1 + 2 * new_numbers[:, None] + np.arange(2, dtype=np.int32)
        after_gates[~is_walked] = 0
        new_numbers[~is_walked] = len(kept) + np.searchsorted(untouched, gates.numbers[~is_walked])
        table = np.concatenate([[USERS_AXIS], axes[kept, 2:].reshape(-1, 3)])
        return Framed(
            Gates(gates.bonds, new_numbers, matrices, gates.barriers),
            Frames(self._start_axes, table, after_gates),
            ~np.append(is_broken, True)[self._crossing_of],
        )


def _pair_frames(axes: Array) -> Array:
    """F ⊗ F' for each pair of axes. Most pairs come many times."""
    kept, which = distinct(axes)
    left, right = frame_matrices(axes[kept, LEFT]), frame_matrices(axes[kept, RIGHT])
    return np.asarray(
        library.times(left[:, :, None, :, None], right[:, None, :, None, :]).reshape(-1, 4, 4)[which]
    )
