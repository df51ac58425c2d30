"""An operator as a chain: site i has the weights of I, X, Y and Z on one qubit, as B[left, 4, right].

All numbers are real, and a channel is a gate like any other. The update is that of mps/update.py.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from bondchain.mps.tensor import Array

LEAST_CUTOFF = 1e-15  # The weights come from a Gram matrix, whose rounding hides any below this.
# Once the cap has cut a state, no bond keeps one with less than this share of its weight.
NEGLIGIBLE_SHARE = 0.01
SPARE = 4  # The search for a bond's states follows so many more than the cap, and an eighth of that.
SHARED_BOND = 24  # A smaller gate is done before another thread has woken up.

Mapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]  # `map`, or that of a pool.


class CutPair(NamedTuple):
    """What one gate has made of two sites."""

    left: Array
    right: Array
    schmidt: Array
    growth: float  # Of the norm.
    discarded: float  # A share of the squared norm.
    beyond_cap: float  # That of the heaviest state which only the cap has taken.


class OperatorChain(NamedTuple):
    """It never changes. The operator is `norm` times the product of the tensors."""

    tensors: tuple[Array, ...]
    schmidts: tuple[Array, ...]  # Of the bond on the left of each site.
    norm: float
    discarded: float = 0.0  # As in `CutPair`: the sum over its gates,
    beyond_cap: float = 0.0  # and the largest.

    @classmethod
    def product(cls, vectors: Array) -> "OperatorChain":
        """With the norm 1, whatever that of vectors[site, 4] is."""
        units = vectors / np.linalg.norm(vectors, axis=1)[:, None]
        return cls(tuple(units[:, None, :, None]), (np.ones(1),) * len(units), 1.0)

    @property
    def size_bytes(self) -> int:
        return sum(tensor.nbytes for tensor in self.tensors)

    def pair(self, bond: int, transfer: Array) -> Array:
        """The two sites on a bond after a gate, uncut, as [left, 16, right]."""
        left, right = self.tensors[bond : bond + 2]
        merged = left.reshape(-1, len(right)) @ right.reshape(len(right), -1)
        return np.asarray(transfer @ merged.reshape(len(left), 16, -1))

    def with_pairs(self, pairs: dict[int, Array], cap: int, cutoff: float, mapper: Mapper) -> "OperatorChain":
        """With these pairs, by their bonds, each cut into two sites."""
        tensors, schmidts, norm, discarded, beyond_cap = list(self.tensors), list(self.schmidts), *self[2:]
        cutoff = max(cutoff, LEAST_CUTOFF, NEGLIGIBLE_SHARE * beyond_cap)
        is_worth_sharing = sum(len(pair) >= SHARED_BOND for pair in pairs.values()) > 1
        cuts: Iterable[CutPair] = (mapper if is_worth_sharing else map)(
            lambda bond: _cut(self.schmidts[bond], pairs[bond], cap, cutoff), pairs
        )
        for bond, cut in zip(pairs, cuts, strict=True):
            tensors[bond : bond + 2], schmidts[bond + 1] = (cut.left, cut.right), cut.schmidt
            norm, discarded = norm * cut.growth, discarded + cut.discarded
            beyond_cap = max(beyond_cap, cut.beyond_cap)
        return OperatorChain(tuple(tensors), tuple(schmidts), norm, discarded, beyond_cap)


def _cut(schmidt: Array, pair: Array, cap: int, cutoff: float) -> CutPair:
    rows, columns = 4 * len(pair), 4 * pair.shape[2]
    weighted = (schmidt[:, None, None] * pair).reshape(rows, columns)
    if not (total := float(np.vdot(weighted, weighted))):  # A reset, say, has left nothing of an observable.
        return CutPair(np.ones((len(pair), 4, 1)), np.ones((1, 4, pair.shape[2])), np.ones(1), 0.0, 0.0, 0.0)
    basis = _leading_space(weighted, cap + SPARE + cap // 8)
    small = weighted if basis is None else weighted @ basis
    weights, vectors = np.linalg.eigh(small.T @ small)
    needed = max(1, int(np.sum(weights > cutoff * total)))
    count = min(needed, cap, rows)
    beyond_cap = weights[-cap - 1] / total if needed > cap else 0.0
    weights, vectors = weights[: -count - 1 : -1], np.ascontiguousarray(vectors[:, : -count - 1 : -1])
    vectors, growth = vectors if basis is None else basis @ vectors, float(np.sqrt(weights.sum()))
    left, right = pair.reshape(rows, columns) @ vectors / growth, np.ascontiguousarray(vectors.T)
    sites = left.reshape(-1, 4, count), right.reshape(count, 4, -1)
    return CutPair(
        *sites, np.sqrt(weights) / growth, growth, max(0.0, 1 - growth**2 / total), float(beyond_cap)
    )


def _leading_space(matrix: Array, size: int) -> Array | None:
    """Columns that span about so many leading right singular vectors. None if that would save no time.

    They come from random ones (Halko, Martinsson and Tropp 2011), in a third of the time of finding all.
    """
    rows, columns = matrix.shape
    if 3 * min(rows, size) > 2 * columns:
        return None
    if rows <= size:
        return np.asarray(np.linalg.qr(matrix.T).Q)
    return np.asarray(np.linalg.qr(matrix.T @ (matrix @ _random_columns(size)[:columns])).Q)


@lru_cache(maxsize=1)
def _random_columns(count: int) -> Array:
    return np.random.default_rng(0).standard_normal((4 * count, count))


def across(left: Array, blocks: Sequence[Array], others: Sequence[Array]) -> Array:
    """Carry left[own bond, other bond] over a stretch of two chains. A block is one site, or a pair."""
    sites = iter(others)
    for block in blocks:
        for _ in range(1 if block.shape[1] == 4 else 2):
            site = next(sites)
            left = left.reshape(-1, len(site)) @ site.reshape(len(site), -1)
        left = block.reshape(-1, block.shape[2]).T @ left.reshape(-1, site.shape[2])
    return left


def shares_by_length(tensors: Sequence[Array], longest: int) -> Array:
    """How much of the squared norm lies on strings of 0, 1, ... letters. The last has all longer ones too."""
    by_length = np.ones((1, 1, 1))  # [letters so far, bond, bond]
    for tensor in tensors:
        count, size = len(by_length), tensor.shape[2]
        half = (by_length @ tensor.reshape(len(tensor), -1)).reshape(count, -1, 4, size)
        lettered = tensor[:, 1:].reshape(-1, size).T @ half[:, :, 1:].reshape(count, -1, size)
        by_length = np.concatenate([tensor[:, 0].T @ half[:, :, 0], np.zeros((1, size, size))])
        by_length[1:] += lettered
        if count > longest:
            by_length[-2] += by_length[-1]
            by_length = by_length[:-1]
    weights = np.trace(by_length, axis1=1, axis2=2)
    return np.asarray(weights / weights.sum())
