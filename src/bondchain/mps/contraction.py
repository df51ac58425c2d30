"""Products of tensors in blocks, for readings and measurements. readout/environment.py has the pictures.

A product of two blocks can take less time than a line of Python, and only one thread runs Python at a time.
So a caller first lists all its contractions, and the kernel then does them in one call.
"""

import struct
from typing import Any, NamedTuple

import numpy as np

from bondchain.mps.native import kernel, raise_if_refused, tensor_for_kernel
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.system.claims import granted_bytes, spend

Operand = BlockTensor | int  # A number stands for the result of an earlier contraction in the same list.

# How a contraction is done. These flags, and the layout of `_pack_contraction`, are as in kernel/kernel.h.
_ADJOINT_A, _ADJOINT_B = 1, 2  # That factor is taken as its adjoint.
_HERMITIAN, _RESCALED, _SINGLE = 4, 8, 16  # The result is Hermitian; gets trace 1; is in single precision.
_TRACED, _FILLED = 32, 64  # Only the traces of the product are wanted; or all of its blocks, zeros too.
_DRAWN, _LAST_USE_OF_A = 128, 256  # It is no product but a draw of samples; its first factor can be freed.
_WEIGHED = 1024  # With _TRACED: the product's eigenvalues are wanted in place of its traces.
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


def raise_if_failed(failure: int) -> None:
    if failure == _OUT_OF_MEMORY:
        raise_if_refused()
        raise MemoryError("no room for a product of a reading")
    if failure:
        raise ValueError("the tensors of a reading do not fit together")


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

    def product(self, a: Operand, b: Operand, weights: bytes) -> int:
        """See `weights_of`."""
        return self._add(a, b, 0, weights)

    def left_half(self, left: Operand, site: BlockTensor) -> int:
        """Its legs are (bra, qubit, ket)."""
        return self._add(left, site, _SINGLE * self.is_single, _LEG_OF_SECOND)

    def right_half(self, site: BlockTensor, right: Operand) -> int:
        """Its legs are (ket, qubit, bra)."""
        return self._add(site, right, _SINGLE * self.is_single, _LEG_OF_FIRST)

    def rows_through(self, rows: BlockTensor, site: BlockTensor, weights: bytes) -> int:
        """Row vectors times a site, with every block there. See `turning_weights`."""
        return self._add(rows, site, _FILLED, weights)

    def overlaps(self, a: Operand, b: Operand) -> int:
        """Of each state of a's left bond with each of b's: the sum of a[s] b[s]†."""
        return self._add(a, b, _ADJOINT_B, IDENTITY)

    def draw(self, rows: Operand, site: BlockTensor, half: BlockTensor, basis: bytes, chances: Array) -> int:
        """Carry each row over the site, with the qubit at a value that is drawn for that row.

        The value is 1 if the row's chance is below the probability of that, which the right `half` gives.
        The new rows have length 1, and lie at the value 0 of the middle leg. Rows that an earlier draw made
        are used up, so a list of any length holds only a few tensors at a time.
        """
        assert half.shape == site.shape, "the kernel compares the two products without a check"
        precision = _SINGLE * self.is_single
        branches = self._add(rows, site, _FILLED | precision, basis)
        closed = self._add(rows, half, _FILLED | precision | _LAST_USE_OF_A * isinstance(rows, int), basis)
        self._more[len(self._list)] = chances
        self._add(closed, branches, _DRAWN | precision | _LAST_USE_OF_A, basis)
        return branches

    def close_left(
        self,
        half: Operand,
        site: BlockTensor,
        operator: bytes = IDENTITY,
        factor: float = 1.0,
        rescale: bool = False,
        is_hermitian: bool = True,
    ) -> int:
        """The environment on the site's right bond, with an operator [bra, ket] on the qubit.

        If it `is_hermitian`, only half of it is multiplied out.
        """
        return self._add(site, half, _ADJOINT_A | self._closing(is_hermitian, rescale), operator, factor)

    def close_right(
        self,
        half: Operand,
        site: BlockTensor,
        operator: bytes = IDENTITY,
        factor: float = 1.0,
        rescale: bool = False,
        is_hermitian: bool = True,
    ) -> int:
        """The environment on the site's left bond. Here the operator is written [ket, bra]."""
        return self._add(half, site, _ADJOINT_B | self._closing(is_hermitian, rescale), operator, factor)

    def join(self, a: Operand, b: Operand, is_adjoint: bool = True, diagonal_size: int = 0) -> int:
        """For each value s and t of the middle legs, the trace of a[s] b[t]†, or of a[s] b[t].

        For a site's two halves, that is its qubit's density matrix, times <psi|psi>. Given the size of their
        left bond, it also finds how much of that matrix's trace each state of the bond has.
        """
        if diagonal_size:
            assert isinstance(a, int) or a.shape[0] == diagonal_size, "the kernel does not check this"
            self._more[len(self._list)] = np.zeros(diagonal_size)
        precision = _SINGLE * (self._is_single(a) and self._is_single(b))
        return self._add(a, b, _TRACED | _ADJOINT_B * is_adjoint | precision, _ALL_ENTRIES)

    def schmidt_weights(self, left: BlockTensor, right: BlockTensor) -> int:
        """The eigenvalues of the product of two environments, as further numbers, in no order.

        Blocks off their diagonals are ignored. Its first number is 0 unless the right one is singular.
        """
        self._more[len(self._list)] = np.zeros(left.shape[0])
        return self._add(left, right, _TRACED | _WEIGHED, weights_of([[1, 0], [0, 0]]))

    def run(self, threads: int = 1) -> Contracted:
        """No bit depends on `threads`, nor on how contractions are grouped into lists.

        The kernel first claims the memory of the whole list, which it finds from the tensors' blocks.
        """
        size = end = _NUMBERS * len(self._list)
        for number, more in self._more.items():  # Further numbers follow all others. Say how far away.
            self._list[number][3] = end - _NUMBERS * number
            end += len(more)
        numbers = np.concatenate([np.zeros(size), *self._more.values()])
        packed = b"".join([_pack_contraction(*fields) for fields in self._list])
        arguments = self._given, packed, numbers, threads, granted_bytes()
        made, failure, kept = kernel.on_a_core(threads, kernel.contract, *arguments) if packed else ([], 0, 0)
        spend(kept)
        raise_if_failed(failure)
        return Contracted(made, numbers[:size].view(complex).reshape(-1, 2, 2), numbers[size:])

    def _is_single(self, operand: Operand) -> bool:
        return bool(self._list[operand][2] & _SINGLE) if isinstance(operand, int) else operand.is_single

    def _closing(self, is_hermitian: bool, rescale: bool) -> int:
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
