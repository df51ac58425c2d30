"""The linear algebra of a synthesis, with the same bits on every processor.

LAPACK, BLAS, the C library and even NumPy's product of two complex numbers round by the processor. A
decomposition is not unique, so the last bit can choose quite other gates. Entries must be at most about 1.
"""

from collections.abc import Callable
from ctypes import c_bool, c_int64, c_void_p
from pathlib import Path

import numpy as np

from bondchain.circuit.library import turn
from bondchain.circuit.operations import adjoint
from bondchain.circuit.refusals import Refusal
from bondchain.mps.tensor import Array

_NO_DIRECTION = 1e-20  # A column that is shorter has none worth keeping.

try:
    _library = np.ctypeslib.load_library("_algebra", Path(__file__).parent)
except OSError as error:
    raise ImportError("bondchain's compiler has not been built. Run `make setup`.") from error
_library.multiply.argtypes = c_void_p, c_void_p, c_void_p, c_int64, c_int64, c_int64
_library.angles.argtypes = c_void_p, c_void_p, c_int64
_library.row_lengths.argtypes = c_void_p, c_void_p, c_int64, c_int64
for _make in _library.make_triangular, _library.make_rows_orthogonal, _library.make_schur:
    _make.argtypes, _make.restype = (c_void_p, c_void_p, c_int64, c_int64), c_bool


def product(left: Array, right: Array) -> Array:
    assert left.shape[1] == len(right)
    out = np.zeros((len(left), right.shape[1]), complex)
    left, right = np.ascontiguousarray(left, complex), np.ascontiguousarray(right, complex)
    _library.multiply(left.ctypes.data, right.ctypes.data, out.ctypes.data, *left.shape, right.shape[1])
    return out


def power(matrix: Array, exponent: int) -> Array:
    """By repeated squaring. The exponent is not negative."""
    raised = np.eye(len(matrix), dtype=complex)
    for bit in f"{exponent:b}":
        raised = product(raised, raised)
        raised = product(raised, matrix) if bit == "1" else raised
    return raised


def polished(unitary: Array) -> Array:
    """Less the rounding by which it is not quite unitary: one step of Newton and Schulz."""
    excess = product(adjoint(unitary), unitary) - np.eye(len(unitary))
    return np.asarray(unitary - product(unitary, excess * 0.5))


def scaled(factors: Array, rows: Array) -> Array:
    """Each row times its complex factor."""
    return np.asarray(factors.real[:, None] * rows + factors.imag[:, None] * (1j * rows))


def squares(numbers: Array) -> Array:
    """Of their magnitudes."""
    return np.asarray(numbers.real * numbers.real + numbers.imag * numbers.imag)


def angles(numbers: Array) -> Array:
    numbers, out = np.ascontiguousarray(numbers, complex), np.empty(numbers.shape)
    _library.angles(numbers.ctypes.data, out.ctypes.data, numbers.size)
    return out


def completed(columns: Array) -> Array:
    """A unitary that begins with these columns, made orthonormal in their order."""
    triangle, record = _rotated(_library.make_triangular, columns)
    phases = np.zeros(len(columns))
    phases[: columns.shape[1]] = angles(triangle.diagonal())
    return adjoint(scaled(turn(-phases), record))


def orthogonal_columns(matrix: Array) -> tuple[Array, Array, Array]:
    """A thin SVD as `columns` times orthonormal `rows`, and the columns' lengths, the longest first."""
    if len(matrix) < matrix.shape[1]:  # Jacobi would take many sweeps to wear the spare columns down to 0.
        triangle, record = _rotated(_library.make_triangular, matrix.T)
        columns, lengths, rows = orthogonal_columns(triangle[: len(matrix)].T)
        return columns, lengths, product(rows, record[: len(matrix)].conj())
    rotated, record = _rotated(_library.make_rows_orthogonal, matrix.T)
    lengths = np.empty(len(rotated))
    _library.row_lengths(rotated.ctypes.data, lengths.ctypes.data, *rotated.shape)
    order = np.argsort(-lengths, kind="stable")
    return rotated[order].T, lengths[order], record[order].conj()


def eigenvectors(normal: Array) -> tuple[Array, Array]:
    """Its eigenvalues, and orthonormal eigenvectors."""
    assert len(normal) == normal.shape[1]
    triangle, record = _rotated(_library.make_schur, normal)
    return triangle.diagonal(), adjoint(record)


def cosine_sine(unitary: Array) -> tuple[tuple[Array, Array], Array, tuple[Array, Array]]:
    """As `scipy.linalg.cossin` gives it. The method is that of Gawlik, Nakatsukasa and Sutton (2018)."""
    half = len(unitary) // 2
    (upper, cosines), (lower, sines) = _polar(unitary[:half, :half]), _polar(unitary[half:, :half])
    _, vectors = eigenvectors(sines - cosines)
    cosines, sines = (
        product(adjoint(vectors), product(each, vectors)).diagonal().real for each in (cosines, sines)
    )
    upper, lower = product(upper, vectors), product(lower, vectors)
    second = cosines[:, None] * product(adjoint(lower), unitary[half:, half:])
    second -= sines[:, None] * product(adjoint(upper), unitary[:half, half:])
    return (upper, lower), angles(cosines + 1j * sines), (adjoint(vectors), second)


def _polar(square: Array) -> tuple[Array, Array]:
    """A unitary and a positive matrix whose product it is. It may be singular."""
    columns, lengths, rows = orthogonal_columns(square)
    units = columns * (1 / np.where(lengths > _NO_DIRECTION, lengths, 1))
    return product(completed(units), rows), product(adjoint(rows), lengths[:, None] * rows)


def _rotated(make: Callable[..., bool], matrix: Array) -> tuple[Array, Array]:
    """What the C function makes of the matrix, and the unitary that does so from the left."""
    matrix, record = np.array(matrix, complex, order="C"), np.eye(len(matrix), dtype=complex)
    if not make(matrix.ctypes.data, record.ctypes.data, *matrix.shape):
        raise Refusal(
            "a gate cannot be decomposed accurately.", "write it as a product of gates on fewer qubits."
        )
    return matrix, record
