"""A site's tensor B[left, 2, right], stored without the blocks that a symmetry makes exactly zero.

Each bond's index is split into contiguous *sectors*, and the two sites on a bond agree on them. A *block* is
the part of B in one left sector, one value of the qubit and one right sector. Where a charge is conserved,
each sector has one value of it, and only the blocks in which the charges add up are there:

                     qubit = 0      qubit = 1
                   ┌──┬────┬──┐   ┌──┬────┬──┐
       left        │##│    │  │   │  │####│  │       No charge is ever named. A gate finds what it
       sectors     ├──┼────┼──┤   ├──┼────┼──┤       can treat apart from this pattern and from the
                   │  │####│  │   │  │    │##│       zeros of its own matrix: see update.py.
                   └──┴────┴──┘   └──┴────┴──┘
                   right sectors

The entries of the blocks lie in one flat array, in the order that they have in the dense tensor. So the
blocks of one left sector make a matrix, and a tensor with no symmetry, which has one sector on each side, is
stored just as it is.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, groupby, pairwise, product
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

Array = np.ndarray
Place = tuple[int, int, int]  # Of a block: its left sector, the qubit's value, and its right sector.

MOST_BOND = 2**20  # Such a site would take 32 TiB.
TABLE_TYPE = np.dtype("<i4")


class Pattern(NamedTuple):
    """The sizes of both bonds' sectors, and which blocks are there, in ascending order."""

    left_sizes: tuple[int, ...]
    right_sizes: tuple[int, ...]
    places: tuple[Place, ...]

    @property
    def shape(self) -> tuple[int, int, int]:
        return sum(self.left_sizes), 2, sum(self.right_sizes)

    @property
    def entry_count(self) -> int:
        return sum(self.left_sizes[left] * self.right_sizes[right] for left, _, right in self.places)

    def table(self) -> bytes:
        """As the kernel, the wire and the shards have it: the lengths of the three lists, then the lists."""
        places = [number for place in self.places for number in place]
        return np.array([*map(len, self), *self.left_sizes, *self.right_sizes, *places], TABLE_TYPE).tobytes()


@lru_cache(maxsize=256)
def read_pattern(table: bytes) -> Pattern:
    """Raises ValueError unless the table is sound."""
    left_count, right_count, block_count, *rest = np.frombuffer(table, TABLE_TYPE).tolist()
    size_count = left_count + right_count
    if min(left_count, right_count, block_count) < 1 or len(rest) != size_count + 3 * block_count:
        raise ValueError("a table of blocks has the wrong length")
    sizes, numbers = tuple(rest[:size_count]), rest[size_count:]
    places = tuple(zip(numbers[::3], numbers[1::3], numbers[2::3], strict=True))
    are_inside = all(0 <= a < left_count and 0 <= s < 2 and 0 <= b < right_count for a, s, b in places)
    if min(sizes) < 1 or not are_inside or any(first >= second for first, second in pairwise(places)):
        raise ValueError("a table of blocks has an empty sector, or a block out of range or out of order")
    return Pattern(sizes[:left_count], sizes[left_count:], places)


@lru_cache(maxsize=2048)
def _has_block(table: bytes) -> Array:
    """bool[left sector, qubit, right sector]"""
    left_sizes, right_sizes, places = read_pattern(table)
    has_block = np.zeros((len(left_sizes), 2, len(right_sizes)), bool)
    has_block[tuple(zip(*places, strict=True))] = True
    return has_block


def sector_slices(sizes: Sequence[int]) -> list[slice]:
    """Where each sector lies in its bond."""
    return [slice(start, stop) for start, stop in pairwise(accumulate(sizes, initial=0))]


class Block(NamedTuple):
    left: int  # A sector's number.
    qubit: int
    right: int
    matrix: Array  # A view, of the two sectors' sizes.


class BlockTensor(Struct, frozen=True, eq=False, gc=False, array_like=True):
    """An immutable value. The kernel makes tables and data of the same form."""

    shape: tuple[int, int, int]  # Of the dense tensor.
    table: bytes  # See Pattern.table.
    data: Array  # Flat. complex128, or complex64 if it holds no more than single precision.

    @classmethod
    def from_table(cls, table: bytes, data: Array) -> "BlockTensor":
        """Raises ValueError unless the table is sound and the data fit it."""
        pattern = read_pattern(table)
        if data.shape != (pattern.entry_count,):
            raise ValueError("a table of blocks does not fit their entries")
        return cls(pattern.shape, table, data)

    @classmethod
    def from_blocks(
        cls, left_sizes: Sequence[int], right_sizes: Sequence[int], blocks: Iterable[Block]
    ) -> "BlockTensor":
        ordered = sorted(blocks, key=lambda block: block[:3])
        pattern = Pattern(tuple(left_sizes), tuple(right_sizes), tuple(block[:3] for block in ordered))
        rows = [[block.matrix for block in row] for _, row in groupby(ordered, lambda block: block.left)]
        return cls.from_table(pattern.table(), _complex(np.concatenate([np.hstack(r).ravel() for r in rows])))

    @classmethod
    def from_dense(cls, array: Array) -> "BlockTensor":
        """With one sector on each side. If one value of the qubit has only zeros, its block is left out."""
        left, _, right = array.shape
        qubits = tuple(s for s in (0, 1) if array[0, s, 0] or array[:, s].any()) or (0, 1)
        kept = array if len(qubits) == 2 else array[:, qubits[0]]
        return cls((left, 2, right), _table_of_rows(left, qubits, (right,)), _complex(kept).ravel())

    @classmethod
    def of_matrix(cls, matrix: Array, column_sectors: tuple[int, ...] = ()) -> "BlockTensor":
        """At the value 0 of the middle leg. It is one block, unless its columns are given sectors."""
        rows, columns = matrix.shape
        table = _table_of_rows(rows, (0,), column_sectors or (columns,))
        return cls((rows, 2, columns), table, _complex(matrix).ravel())

    @property
    def pattern(self) -> Pattern:
        return read_pattern(self.table)

    @property
    def entry_count(self) -> int:
        """The header of a spread site has no data, but stands for them (spread/header.py)."""
        return self.data.size or self.pattern.entry_count

    @property
    def nbytes(self) -> int:
        return self.data.nbytes or self.entry_count * self.data.itemsize

    @property
    def is_single(self) -> bool:
        return self.data.itemsize == 8

    @property
    def fill(self) -> float:
        """The share of the dense tensor's entries that are stored."""
        return self.entry_count / (2 * self.shape[0] * self.shape[2])

    def blocks(self) -> Iterator[Block]:
        (left_sizes, right_sizes, places), start = self.pattern, 0
        for left, group in groupby(places, lambda place: place[0]):
            row = list(group)  # The blocks of one left sector lie side by side, as one matrix.
            columns = sector_slices([right_sizes[right] for _, _, right in row])
            stop = start + left_sizes[left] * columns[-1].stop
            matrix, start = self.data[start:stop].reshape(left_sizes[left], -1), stop
            yield from (Block(*place, matrix[:, part]) for place, part in zip(row, columns, strict=True))

    def dense(self) -> Array:
        """All of B, in complex128. It may be a view, so do not write to it."""
        if self.fill == 1:
            return self.data.astype(complex, copy=False).reshape(self.shape)
        array, (left_sizes, right_sizes, _) = np.zeros(self.shape, complex), self.pattern
        array[_has_block(self.table).repeat(right_sizes, axis=2).repeat(left_sizes, axis=0)] = self.data
        return array

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        return np.array(self.dense(), dtype, copy=copy or None)


@lru_cache(maxsize=256)
def _table_of_rows(rows: int, qubits: tuple[int, ...], right_sizes: tuple[int, ...]) -> bytes:
    """Of a tensor that has one left sector, and every block at these values of the qubit."""
    return Pattern((rows,), right_sizes, tuple(product([0], qubits, range(len(right_sizes))))).table()


def _complex(array: Array) -> Array:
    return array if array.dtype == np.complex64 else array.astype(complex, copy=False)
