"""The loops of _loops.c, as functions of arrays. The C trusts what it is given, so all is checked here."""

import itertools
from collections import defaultdict
from ctypes import c_char_p, c_double, c_int64, c_void_p
from pathlib import Path

import numpy as np

from bondchain.mps.site import Array

NONE = -1  # As in _loops.c.

try:
    _library = np.ctypeslib.load_library("_loops", Path(__file__).parent)
except OSError as error:
    raise ImportError("bondchain's compiler has not been built. Run `make setup`.") from error
_library.scan.argtypes = c_char_p, c_int64, c_int64, c_void_p, c_int64, c_void_p, c_void_p, c_int64
_library.fuse.argtypes = c_void_p, c_int64, c_void_p, c_void_p, c_int64
_library.earliest_layers.argtypes = c_void_p, c_int64, c_void_p, c_void_p
_library.multiply_all.argtypes = c_void_p, c_void_p, c_void_p, c_int64
_library.carry_axes.argtypes = c_void_p, c_int64, *[c_void_p] * 5, c_double
_library.scan.restype = _library.fuse.restype = _library.carry_axes.restype = c_int64

_PAULIS = np.array([np.eye(2), [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
_PAULI_PAIRS = np.array([np.kron(a, b) for a in _PAULIS for b in _PAULIS])


def scan(text: bytes, start: int, most: int) -> tuple[list[bytes], Array, Array, int]:
    """Split off at most `most` statements: their distinct shapes, a table, their numbers, and where to go on.

    A shape is a statement with blanks and comments made one space, each integer made the byte 1, and each
    real number the byte 2. The table is int64[:, 4]: shape, index of the first number, start and stop.
    """
    if not 0 <= start <= len(text):
        raise ValueError("start is outside the text")
    rest = len(text) - start
    most = min(most, rest)
    table, written = np.empty((most, 4), np.int64), np.empty(rest + most, np.uint8)

    def read(numbers: Array) -> Array:
        count = _library.scan(
            text, start, len(text), table.ctypes, most, written.ctypes, numbers.ctypes, len(numbers)
        )
        return table[:count]

    statements = read(numbers := np.empty(8 * most))
    if len(statements) == 0:
        return [], statements, numbers[:0], len(text)
    shape_stop, number_count, _, stop = statements[-1].tolist()
    if number_count > len(numbers):
        read(numbers := np.empty(number_count))

    shapes = written[:shape_stop].tobytes().split(b"\0")
    ids: dict[bytes, int] = defaultdict(itertools.count().__next__)  # A new shape gets the next number.
    statements[:, 0] = np.fromiter(map(ids.__getitem__, shapes), np.int64, len(shapes))
    statements[:, 1] = np.append(0, statements[:-1, 1])  # A statement's numbers start where the last's stop.
    return list(ids), statements, numbers[:number_count], stop


def fuse(rows: Array, matrices: Array, qubit_count: int) -> tuple[Array, Array]:
    """The rows and matrices of operations.fuse. It runs twice: to count the products, and to make them."""
    rows, given = _checked(rows, qubit_count), len(matrices)
    if len(rows) and not 0 <= rows[:, 2].min() <= rows[:, 2].max() < given:
        raise ValueError("a row has no matrix")

    def run(room: Array | None) -> tuple[Array, int]:
        blocks, last = rows.copy(), np.full(qubit_count, NONE, np.int32)
        address = None if room is None else room.ctypes
        return blocks, _library.fuse(blocks.ctypes, len(blocks), last.ctypes, address, given)

    blocks, total = run(None)
    if total == given:
        return blocks, matrices
    room = np.empty((total, 4, 4), complex)
    room[:given] = matrices
    blocks, _ = run(room)
    return blocks.compress(blocks[:, 2] != NONE, axis=0), room


def earliest_layers(rows: Array, qubit_count: int) -> Array:
    """For each gate its lowest possible layer, and for each barrier the first layer after it."""
    rows = _checked(rows, qubit_count)
    free_from, layers = np.zeros(qubit_count, np.int32), np.empty(len(rows), np.int32)
    _library.earliest_layers(rows.ctypes, len(rows), free_from.ctypes, layers.ctypes)
    return layers


def multiply(first: Array, second: Array) -> Array:
    """first @ second for stacks of 4x4 matrices, with the same bits on every processor."""
    first, second = (np.ascontiguousarray(each, complex) for each in np.broadcast_arrays(first, second))
    if first.shape[-2:] != (4, 4):
        raise ValueError("the matrices are not 4x4")
    out = np.empty_like(first)
    _library.multiply_all(first.ctypes, second.ctypes, out.ctypes, out.size // 16)
    return out


def adjoint(matrices: Array) -> Array:
    return np.asarray(matrices.conj().swapaxes(-1, -2))


def carry_axes(rows: Array, matrices: Array, start_axes: Array, tolerance: float) -> tuple[Array, Array]:
    """Each gate's crossing, and for each crossing the operators on its two wires before and after: axes.py.

    A row is a gate's bond, a side or NONE, and its matrix's number. That side's axis is left out, if the
    other then gives both wires one. An operator is the coefficients of 1, X, Y and Z, and begins with NaN if
    the wire is broken. A gate whose wires are both broken already has the crossing NONE.
    """
    rows, matrices = np.array(rows, np.int32, order="C"), np.ascontiguousarray(matrices, complex)
    if np.any(rows.min(axis=0) < (0, NONE, 0)) or np.any(
        rows.max(axis=0) >= (len(start_axes) - 1, 2, len(matrices))
    ):
        raise ValueError("a row is out of range")
    wires = np.zeros((len(start_axes), 4))
    wires[:, 1:] = start_axes
    last, crossings = np.full(len(matrices), NONE, np.int32), np.empty((len(rows), 4, 4))
    arrays = matrices, wires, last, crossings, _PAULI_PAIRS
    count = _library.carry_axes(rows.ctypes, len(rows), *(each.ctypes for each in arrays), tolerance)
    return rows[:, 2].copy(), crossings[:count]


def _checked(rows: Array, qubit_count: int) -> Array:
    rows = np.ascontiguousarray(rows, np.int32).reshape(-1, 3)
    if len(rows) and (rows.min() < NONE or max(rows[:, 0].max(), rows[:, 1].max()) >= qubit_count):
        raise ValueError("a row's qubit is out of range")
    return rows
