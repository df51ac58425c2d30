"""Environments: all of <psi|psi> on one side of a bond, as a matrix in blocks.

Truncation leaves the chain only roughly canonical, so nothing here assumes that an environment is diagonal.

    +--[ B ]-- ket        ket --[ B ]--+
    L    |                        |    R         L[bra, ket] and R[ket, bra] are Hermitian, with trace 1.
    +--[ B*]-- bra        bra --[ B*]--+

Each crosses a site in two products. What lies between the two, a *half*, has a site's shape. Joining a left
half with a right half gives the qubit's density matrix, so one-site observables need no further products.

Sites, halves and environments are all block tensors (tensor.py); an environment uses only the value 0 of the
middle leg. With a symmetry it has blocks only on its diagonal, but nothing relies on that: a Pauli X inside
it moves them off the diagonal, and so does a gate that broke the symmetry.

A product of two blocks can take less time than a line of Python, and only one thread runs Python at a time.
So a step of a reading first lists all its contractions, and the kernel then does them in one call.
"""

import math
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from bondchain.mps.native import kernel, single_threaded, tensor_for_kernel
from bondchain.mps.tensor import Array, Block, BlockTensor, sector_slices

Environment = BlockTensor
Operand = BlockTensor | int  # A number stands for the result of an earlier contraction in the same list.

# Environments have trace 1 and rounding errors near 1e-16. Dividing by less than this would magnify those.
LEAST_WEIGHT = 1e-12
SMALLEST_SECTORS = 8  # If a bond's sectors are smaller on average, Python's overhead outweighs their gain.
OUTERMOST = BlockTensor.of_matrix(np.ones((1, 1)))  # The environment beyond an end of the chain.

# How a contraction is done. These flags, and the layout of `_pack_contraction`, are as in kernel/kernel.h.
_ADJOINT_A, _ADJOINT_B = 1, 2  # That factor is taken as its adjoint.
_HERMITIAN, _RESCALED, _SINGLE = 4, 8, 16  # The result is Hermitian; gets trace 1; is in single precision.
_TRACED, _FILLED = 32, 64  # Only the traces of the product are wanted; or all of its blocks, zeros too.
_DRAWN, _LAST_USE_OF_A = 128, 256  # It is no product but a draw of samples; its first factor can be freed.
_OUT_OF_MEMORY = 4
_pack_contraction = struct.Struct("4id128s").pack  # a, b, how, where its further numbers are, factor, weights
_NUMBERS = 8  # Doubles that each contraction may write, beside its tensor.


def weights_of(first: Any, second: Any = 0) -> bytes:
    """How a product treats the qubits: out[u] is the sum of weights[u][s][t] A[s] B[t], for u = 0 and 1."""
    return np.array(np.broadcast_arrays(first, second), complex).tobytes()


IDENTITY = weights_of(np.eye(2))
EACH_VALUE = weights_of([[1, 0], [0, 0]], [[0, 0], [0, 1]])  # |0><0| and |1><1|, side by side.
FLIPS = weights_of([[0, 1], [0, 0]]), weights_of([[0, 0], [1, 0]])  # To close a left half, and a right one.
_ALL_ENTRIES = weights_of(np.ones((2, 2)))
_LEG_OF_SECOND = weights_of([[1, 0], [0, 0]], [[0, 1], [0, 0]])  # For an environment times a site,
_LEG_OF_FIRST = weights_of([[1, 0], [0, 0]], [[0, 0], [1, 0]])  # and for a site times an environment.


def turning_weights(basis: Array) -> bytes:
    """For a product whose second factor has a qubit, which is to be turned by this matrix."""
    return weights_of([basis[0], [0, 0]], [basis[1], [0, 0]])


class Contracted(NamedTuple):
    """The results of a list of contractions, by their numbers."""

    made: list[Any]  # The fields of each one's tensor, or None.
    numbers: Array  # complex[:, 2, 2]: a join's traces. A rescaled environment has its factor in the first.
    more: Array  # The diagonals that joins asked for, and the bits of draws, one after another.

    def tensor(self, number: int) -> BlockTensor:
        return BlockTensor(*self.made[number])


class Contractions:
    """A list of work for kernel/contract.c. Each method adds one contraction, and returns its number."""

    def __init__(self) -> None:
        self.is_single = False  # The precision of the products that are added from now on.
        self._given: list[tuple[bytes, Array, bool]] = []
        self._list: list[list[Any]] = []  # The fields of each, for `_pack_contraction`.
        self._more: dict[int, Array] = {}  # By contraction: its further numbers, as they are to begin.

    def left_half(self, left: Operand, site: BlockTensor) -> int:
        """Its legs are (bra, qubit, ket)."""
        return self._add(left, site, _SINGLE * self.is_single, _LEG_OF_SECOND)

    def right_half(self, site: BlockTensor, right: Operand) -> int:
        """Its legs are (ket, qubit, bra)."""
        return self._add(site, right, _SINGLE * self.is_single, _LEG_OF_FIRST)

    def rows_through(self, rows: BlockTensor, site: BlockTensor, weights: bytes) -> int:
        """Row vectors times a site, with every block there. See `turning_weights`."""
        return self._add(rows, site, _FILLED, weights)

    def draw(self, rows: Operand, site: BlockTensor, half: BlockTensor, basis: bytes, chances: Array) -> int:
        """Carry each row over the site, with the qubit at a value that is drawn for that row.

        The value is 1 if the row's chance is below the probability of that, which the right `half` gives.
        The new rows have length 1, and lie at the value 0 of the middle leg. Rows that an earlier draw made
        are used up, so a list of any length holds only a few tensors at a time.
        """
        assert half.shape == site.shape, "the kernel compares the two products without a check"
        branches = self._add(rows, site, _FILLED, basis)
        closed = self._add(rows, half, _FILLED | _LAST_USE_OF_A * isinstance(rows, int), basis)
        self._more[len(self._list)] = chances
        self._add(closed, branches, _DRAWN | _LAST_USE_OF_A, basis)
        return branches

    def close_left(
        self,
        half: Operand,
        site: BlockTensor,
        operator: bytes = IDENTITY,
        factor: float = 1.0,
        rescale: bool = False,
    ) -> int:
        """The environment on the site's right bond, with an operator [bra, ket] on the qubit."""
        return self._add(site, half, _ADJOINT_A | self._closing(operator, rescale), operator, factor)

    def close_right(
        self, half: Operand, site: BlockTensor, operator: bytes = IDENTITY, rescale: bool = False
    ) -> int:
        """The environment on the site's left bond. Here the operator is written [ket, bra]."""
        return self._add(half, site, _ADJOINT_B | self._closing(operator, rescale), operator)

    def join(self, a: Operand, b: Operand, is_adjoint: bool = True, diagonal_size: int = 0) -> int:
        """For each value s and t of the middle legs, the trace of a[s] b[t]†, or of a[s] b[t].

        For a site's two halves, that is its qubit's density matrix, times <psi|psi>. Given the size of their
        left bond, it also finds how much of that matrix's trace each state of the bond has.
        """
        if diagonal_size:
            self._more[len(self._list)] = np.zeros(diagonal_size)
        precision = _SINGLE * (self._is_single(a) and self._is_single(b))
        return self._add(a, b, _TRACED | _ADJOINT_B * is_adjoint | precision, _ALL_ENTRIES)

    def run(self, threads: int = 1) -> Contracted:
        """No bit depends on `threads`, nor on how contractions are grouped into lists."""
        size = end = _NUMBERS * len(self._list)
        for number, more in self._more.items():  # Further numbers follow all others. Say how far away.
            self._list[number][3] = end - _NUMBERS * number
            end += len(more)
        numbers = np.concatenate([np.zeros(size), *self._more.values()])
        packed = b"".join([_pack_contraction(*fields) for fields in self._list])
        made, failure = kernel.contract(self._given, packed, numbers, threads) if packed else ([], 0)
        if failure == _OUT_OF_MEMORY:
            raise MemoryError("no room for a product of a reading")
        if failure:
            raise ValueError("the tensors of a reading do not fit together")
        return Contracted(made, numbers[:size].view(complex).reshape(-1, 2, 2), numbers[size:])

    def _is_single(self, operand: Operand) -> bool:
        return bool(self._list[operand][2] & _SINGLE) if isinstance(operand, int) else operand.is_single

    def _closing(self, operator: bytes, rescale: bool) -> int:
        is_hermitian = operator is not FLIPS[0] and operator is not FLIPS[1]
        return _HERMITIAN * is_hermitian | _RESCALED * rescale | _SINGLE * self.is_single

    def _add(self, a: Operand, b: Operand, how: int, weights: bytes, factor: float = 1.0) -> int:
        a = a if isinstance(a, int) else self._give(a)
        b = b if isinstance(b, int) else self._give(b)
        self._list.append([a, b, how, 0, factor, weights])
        return len(self._list) - 1

    def _give(self, tensor: BlockTensor) -> int:
        """Tensors that come from outside the list are numbered from -1 downwards."""
        self._given.append(tensor_for_kernel(tensor))
        return -len(self._given)


def diagonal(weights: Array, sizes: Sequence[int]) -> Environment:
    """The environment with this diagonal, rescaled to trace 1."""
    weights = weights * inverse(math.fsum(weights.tolist()))
    blocks = [Block(at, 0, at, np.diag(weights[part])) for at, part in enumerate(sector_slices(sizes))]
    return BlockTensor.from_blocks(sizes, sizes, blocks)


def inverse(weight: float) -> float:
    """1 / weight. Hard truncation on two bonds at once can leave no state at all; then everything reads 0."""
    return 1 / float(weight) if weight > LEAST_WEIGHT else 0.0


def distance(first: Environment, second: Environment, schmidt: Array | None = None) -> float:
    """The Frobenius norm of their difference, over that of the larger of them.

    With `schmidt`, each of the bond's states is first weighted by its Schmidt value, and both get trace 1.
    """
    one, other = _blocks(first, schmidt), _blocks(second, schmidt)
    keys = sorted(one.keys() | other.keys())
    difference = math.fsum(_squared_norm(one.get(key, 0) - other.get(key, 0)) for key in keys)
    size = max(math.fsum(map(_squared_norm, each.values())) for each in (one, other))
    return math.sqrt(difference / size) if size else 0.0


def _blocks(environment: Environment, schmidt: Array | None = None) -> dict[tuple[int, int], Any]:
    """Copies, in double precision. NumPy rounds differently in a strided or unaligned array."""
    blocks = {(a, b): np.array(matrix, complex, order="C") for a, _, b, matrix in environment.blocks()}
    if schmidt is None:
        return blocks
    values = [schmidt[part] for part in sector_slices(environment.pattern.left_sizes)]
    blocks = {(a, b): block * np.outer(values[a], values[b]) for (a, b), block in blocks.items()}
    trace = math.fsum(x for (a, b), block in blocks.items() if a == b for x in block.diagonal().real.tolist())
    return {key: block * (1 / trace) for key, block in blocks.items()} if trace > 0 else blocks


def _squared_norm(block: Array) -> float:
    parts = block.ravel().view(float)
    return float(np.einsum("k,k->", parts, parts))


def schmidt_values(left: Environment, right: Environment) -> Array:
    """The true Schmidt values of a bond, descending and normalised, from its two environments.

    Their squares are the eigenvalues of left @ right, but going through the factors keeps the small ones.
    """
    places = left.pattern.places + right.pattern.places
    has_small_sectors = left.shape[0] < SMALLEST_SECTORS * len(left.pattern.left_sizes)
    is_block_diagonal = all(row == column for row, _, column in places)
    if has_small_sectors or not is_block_diagonal:
        problems = [(left.dense()[:, 0].copy(), right.dense()[:, 0].copy())]
    else:
        lefts, rights = _blocks(left), _blocks(right)
        problems = [(lefts[key], rights[key]) for key in lefts if key in rights]
    with single_threaded():
        found = [np.linalg.svd(_factor(a).conj().T @ _factor(b), compute_uv=False) for a, b in problems]
    values = -np.sort(-np.concatenate([*found, np.zeros(left.shape[0] - sum(map(len, found)))]))
    return np.asarray(values * np.sqrt(inverse(np.sum(values**2))))


def entropy_bits(schmidt: Array) -> float:
    weights = schmidt[schmidt > 1e-150] ** 2
    # NumPy's logarithms round differently with AVX-512 than without.
    return max(0.0, -math.fsum(weight * math.log2(weight) for weight in weights.tolist()))


def _factor(environment: Array) -> Array:
    """F, where F @ F† is the environment."""
    try:
        return np.linalg.cholesky(environment)
    except np.linalg.LinAlgError:  # Singular: a truncation elsewhere has emptied some of this bond's states.
        weights, vectors = np.linalg.eigh(environment)
        return np.asarray(vectors * np.sqrt(np.where(weights > 1e-15 * weights[-1], weights, 0)))


def product_cost_s(rows: int, tensor: BlockTensor) -> float:
    """A model of the time that a typical core takes to multiply this many rows by a site."""
    return 1e-5 + 2e-10 * rows * tensor.fill * tensor.data.size
