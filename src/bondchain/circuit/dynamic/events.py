"""An *event* is an operation whose matrix is not known beforehand: a measurement, a conditional gate, noise.

Among a circuit's operations, it is a row with a blank matrix. The passes keep such rows in order, so the nth
stands for the nth of a list of actions (mps/dynamic/recipes.py). On one qubit, an action's matrices are
those of that qubit as the left one of a pair.

No classical bit is written twice: each measurement gets a new one. So a condition means the same whenever it
is worked out, and no copy of a bit is ever out of date.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.dynamic.expressions import Expression, Formula, Register
from bondchain.mps.dynamic.recipes import Action
from bondchain.mps.tensor import Array

MEASURE = np.array([[[1, 0], [0, 0]], [[0, 0], [0, 1]]], complex)  # The Kraus operators.
RESET = np.array([[[1, 0], [0, 0]], [[0, 1], [0, 0]]], complex)
NEVER_WRITTEN = 2**32 - 1  # The number of a bit that is always 0.
IDENTITY = 0  # The number of that matrix, in every table.
_OTHER_ORDER = [0, 2, 1, 3]


def on_left(matrices: Array) -> Array:
    """Matrices of one qubit or of two, as those of a pair."""
    return np.kron(matrices, np.eye(2)) if matrices.shape[-1] == 2 else matrices


def mirrored(matrices: Array) -> Array:
    """With the two qubits exchanged."""
    return matrices[..., _OTHER_ORDER, :][..., _OTHER_ORDER]


class Matrices:
    """A table that gives each 4x4 matrix one number."""

    def __init__(self) -> None:
        self.all: list[Array] = []
        self._numbers: dict[bytes, int] = {}
        self._mirrored: dict[tuple[int, ...], tuple[int, ...]] = {}
        self.number(np.eye(4, dtype=complex))

    def number(self, matrix: Array) -> int:
        matrix = np.asarray(matrix, complex) + 0  # That makes every -0.0 a 0.0.
        number = self._numbers.setdefault(matrix.tobytes(), len(self.all))
        if number == len(self.all):
            self.all.append(matrix)
        return number

    def numbers(self, matrices: Iterable[Array]) -> tuple[int, ...]:
        return tuple(map(self.number, matrices))

    def mirror(self, action: Action) -> Action:
        """The same action with the two qubits exchanged."""
        if (own := action.matrices) not in self._mirrored:
            self._mirrored[own] = self.numbers(mirrored(self.all[number]) for number in own)
        return replace(action, matrices=self._mirrored[own])


class Write(NamedTuple):
    """One of the circuit's bits gets a value. The last three are as in `EarlierValue`."""

    row: int  # The circuit has so many gates and events before it.
    bit: int
    held_by: int
    qubit: int


class SkippedReset(NamedTuple):
    """A reset that was left out, because its qubit was still in |0>."""

    qubit: int
    place: int  # The circuit has so many gates and events before it,
    barrier_count: int  # and so many barriers.


class EventList(NamedTuple):
    actions: list[Action]
    matrices: Matrices
    rewrites: list[Write]  # In order, all writes of the bits that are written more than once.
    skipped_resets: list[SkippedReset]
    ends_with_measure_all: bool  # It was written so, and noise has left events behind that barrier.
    # By their numbers: barriers in branches that have no point, and those of them for which no other stands.
    hidden_barriers: tuple[int, ...] = ()
    unclear_barriers: tuple[int, ...] = ()


def is_event(rows: Array, matrices: Array) -> Array:
    """For each row. A barrier is no event."""
    return np.asarray(np.logical_not(matrices.any(axis=(1, 2)))[rows[:, 2]] & (rows[:, 0] >= 0))


def is_fixed(action: Action) -> bool:
    """Is it a plain gate?"""
    return len(action.matrices) == 1 and action.condition == 1 and not (action.chances or action.bits)


def bits_in(expression: Expression) -> set[int]:
    """The bits that it reads, other than the one that is always 0."""
    match expression:
        case Register(bits):
            return set(bits) - {NEVER_WRITTEN}
        case Formula(_, operands):
            return set().union(*map(bits_in, operands))
        case _:
            return set()


def renamed(expression: Expression, names: dict[int, int]) -> Expression:
    match expression:
        case Register(bits):
            return Register(tuple(names.get(bit, bit) for bit in bits))
        case Formula(name, operands, width):
            return Formula(name, tuple(renamed(operand, names) for operand in operands), width)
        case _:
            return expression
