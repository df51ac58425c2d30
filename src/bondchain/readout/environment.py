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

The products themselves are in mps/contraction.py.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from bondchain.mps.native import single_threaded
from bondchain.mps.tensor import Array, Block, BlockTensor, sector_slices

Environment = BlockTensor

# Environments have trace 1 and rounding errors near 1e-16. Dividing by less than this would magnify those.
LEAST_WEIGHT = 1e-12
SMALLEST_SECTORS = 8  # If a bond's sectors are smaller on average, Python's overhead outweighs their gain.
OUTERMOST = BlockTensor.of_matrix(np.ones((1, 1)))  # The environment beyond an end of the chain.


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
