"""The loops of _loops.c, as functions of arrays. The C trusts what it is given, so all is checked here."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator
from ctypes import c_char_p, c_int64, c_void_p
from pathlib import Path

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.system.threads import OptionalThreads

NONE = -1  # As in _loops.c.
_COMMENT = re.compile(rb"/(?:/[^\n]*|\*.*?(?:\*/|(?P<never_ends>\Z)))", re.DOTALL)

try:
    _library = np.ctypeslib.load_library("_loops", Path(__file__).parent)
except OSError as error:
    raise ImportError("bondchain's compiler has not been built. Run `make setup`.") from error
_library.scan.argtypes = c_char_p, c_int64, c_int64, c_void_p, c_int64, c_void_p, c_void_p, c_int64
_library.fuse.argtypes = c_void_p, c_int64, c_void_p, c_void_p, c_int64
_library.earliest_layers.argtypes = c_void_p, c_int64, c_void_p, c_void_p
_library.scan.restype = _library.fuse.restype = c_int64


def scan(text: bytes, most: int) -> Iterator[tuple[list[bytes], Array, Array]]:
    """Batches of at most `most` statements: their distinct shapes, a table, and their numbers.

    A shape is a statement with blanks and comments made one space, each integer made the byte 1, and each
    real number the byte 2. The table is int64[:, 4]: shape, index of the first number, start and stop.
    While the caller works on one batch, another thread scans the next.
    """
    text = _without_comments(text)
    with OptionalThreads(1) as scanner:
        written, statements, numbers = _scan_batch(text, 0, most)
        while len(statements):
            is_full, stop = len(statements) == most, int(statements[-1, 3])
            following = scanner.submit(_scan_batch, text, stop, most) if is_full else None
            yield *_with_shapes_numbered(written, statements), numbers
            if following is None:
                return
            written, statements, numbers = following.result()


def _without_comments(text: bytes) -> bytes:
    """Blanks take their place, so positions stay. One that never ends leaves a mark that no shape allows."""
    if b"/" not in text:  # This is far quicker than the pattern's own search.
        return text
    return _COMMENT.sub(
        lambda found: (b"" if found["never_ends"] is None else b"?").ljust(len(found[0])), text
    )


def _scan_batch(text: bytes, start: int, most: int) -> tuple[Array, Array, Array]:
    """All shapes, each ended by a NUL; the table as _loops.c writes it; and the numbers."""
    rest = len(text) - start
    most = min(most, rest)
    table, written = np.empty((most, 4), np.int64), np.empty(rest + most, np.uint8)

    def read(numbers: Array) -> Array:
        count = _library.scan(
            text, start, len(text), table.ctypes, most, written.ctypes, numbers.ctypes, len(numbers)
        )
        return table[:count]

    statements = read(numbers := np.empty(8 * most))
    shape_stop, number_count = statements[-1, :2].tolist() if len(statements) else (0, 0)
    if number_count > len(numbers):
        read(numbers := np.empty(number_count))
    return written[:shape_stop], statements, numbers[:number_count]


def _with_shapes_numbered(written: Array, statements: Array) -> tuple[list[bytes], Array]:
    shapes = written.tobytes().split(b"\0")
    ids: dict[bytes, int] = defaultdict(itertools.count().__next__)  # A new shape gets the next number.
    statements[:, 0] = np.fromiter(map(ids.__getitem__, shapes), np.int64, len(shapes))
    statements[:, 1] = np.append(0, statements[:-1, 1])  # A statement's numbers start where the last's stop.
    return list(ids), statements


def fuse(rows: Array, matrices: Array, qubit_count: int, room: Array | None = None) -> tuple[Array, Array]:
    """The rows and matrices of operations.fuse. It runs twice: to count the products, and to make them.

    If `room` is given, it begins with the matrices, and takes the products too if they fit.
    """
    rows, given = _checked(rows, qubit_count), len(matrices)
    if len(rows) and not 0 <= rows[:, 2].min() <= rows[:, 2].max() < given:
        raise ValueError("a row has no matrix")

    def run(room: Array | None) -> tuple[Array, int]:
        blocks, last = rows.copy(), np.full(qubit_count, NONE, np.int32)
        address = None if room is None else room.ctypes.data
        return blocks, _library.fuse(blocks.ctypes.data, len(blocks), last.ctypes.data, address, given)

    blocks, total = run(None)
    if total == given:
        return blocks, matrices
    if room is None or len(room) < total:
        room = np.empty((total, 4, 4), complex)
        room[:given] = matrices
    assert room.shape[1:] == (4, 4) and room.dtype == complex and room.flags.c_contiguous
    blocks, _ = run(room)
    return blocks.compress(blocks[:, 2] != NONE, axis=0), room[:total]


def multiply(room: Array) -> None:
    """Make room[2, k] the product room[1, k] @ room[0, k], by fusing them on two qubits of their own."""
    count = room.shape[1]
    assert room.shape == (3, count, 4, 4) and room.dtype == complex and room.flags.c_contiguous
    rows, numbers = np.empty((count, 2, 3), np.int32), np.arange(2 * count, dtype=np.int32)
    rows[:, :, :2], rows[:, :, 2] = numbers.reshape(count, 1, 2), numbers.reshape(2, count).T
    last = np.full(2 * count, NONE, np.int32)
    _library.fuse(rows.ctypes.data, 2 * count, last.ctypes.data, room.ctypes.data, 2 * count)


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
