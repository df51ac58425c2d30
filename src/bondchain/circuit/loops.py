"""The loops of _loops.c, as functions of arrays. The C trusts what it is given, so all is checked here."""

import itertools
from collections import defaultdict
from ctypes import c_char_p, c_int64, c_void_p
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
_library.scan.restype = _library.fuse.restype = c_int64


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


def _checked(rows: Array, qubit_count: int) -> Array:
    rows = np.ascontiguousarray(rows, np.int32).reshape(-1, 3)
    if len(rows) and (rows.min() < NONE or max(rows[:, 0].max(), rows[:, 1].max()) >= qubit_count):
        raise ValueError("a row's qubit is out of range")
    return rows
