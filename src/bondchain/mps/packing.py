"""The matrices of a large program, without the numbers that they repeat (docs/formats.md).

A matrix is 32 doubles, and the matrices of a *group* make a table with 32 columns. Gates of one kind have
few different columns: those of `rzz` are zeros, a cosine and a sine with either sign. Only the different ones
are stored. Each column has a *code*: twice the number of the stored column that it equals, counted from 1 or
0 for zeros, plus 1 if the sign bits are the opposite. Nothing is computed, so every bit comes back.
"""

import numpy as np

from bondchain.mps.tensor import Array

GROUP_MATRICES, MATRIX_DOUBLES = 1024, 32
_SIGN = np.uint64(2**63)


def pack(group: Array) -> tuple[bytes, bytes]:
    """The codes of these matrices, and their stored columns, a matrix after another."""
    columns = np.ascontiguousarray(group, "<c16").view("<u8").reshape(-1, MATRIX_DOUBLES).T.copy()
    signs = columns[:, :1] & _SIGN
    columns ^= signs
    numbers = {bytes(8 * len(group)): 0}
    sources = np.array([numbers.setdefault(column.tobytes(), len(numbers)) for column in columns])
    stored = np.frombuffer(b"".join(numbers), "<u8").reshape(-1, len(group))[1:]
    return (2 * sources + (signs[:, 0] != 0)).astype(np.uint8).tobytes(), stored.T.tobytes()


def matrix_bytes(codes: Array) -> Array:
    """For each group's codes, what one of its matrices takes in the file."""
    return np.asarray(8 * (codes.max(axis=-1) >> 1).astype(np.int64))


def unpack(codes: Array, raw: bytes, count: int) -> Array:
    """So many matrices of one group, from their stored columns."""
    stored = np.zeros((count, 1 + len(raw) // (8 * count)), "<u8")
    stored[:, 1:] = np.frombuffer(raw, "<u8").reshape(count, -1)
    words = stored.take(codes >> 1, axis=1)
    words ^= _SIGN * (codes & 1)
    return np.asarray(words.view("<c16").reshape(count, 4, 4))
