"""Environments: all of <psi|psi> on one side of a bond, as a matrix in blocks.

Truncation leaves the chain only roughly canonical, so nothing here assumes that an environment is diagonal.

    +--[ B ]-- ket        ket --[ B ]--+
    L    |                        |    R         L[bra, ket] and R[ket, bra] are Hermitian, of trace near 1.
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
from itertools import product

import numpy as np

from bondchain.mps.contraction import Contractions
from bondchain.mps.native import single_threaded
from bondchain.mps.tensor import Array, BlockTensor, Place, sector_slices
from bondchain.system.claims import claim, spend

Environment = BlockTensor

# Environments have trace 1 and rounding errors near 1e-16. Dividing by less than this would magnify those.
LEAST_WEIGHT = 1e-12
SMALLEST_SECTORS = 8  # If a bond's sectors are smaller on average, Python's overhead outweighs their gain,
WIDEST_AS_ONE = 512  # up to this bond.
LEAST_WEIGHED_BOND = 1025  # From here on, the kernel finds the weights for an entropy.
OUTERMOST = BlockTensor.of_matrix(np.ones((1, 1)))  # The environment beyond an end of the chain.


def inverse(weight: float) -> float:
    """1 / weight. Hard truncation on two bonds at once can leave no state at all; then everything reads 0."""
    return 1 / float(weight) if weight > LEAST_WEIGHT else 0.0


def schmidt_values(left: Environment, right: Environment) -> Array:
    """The true Schmidt values of a bond, descending and normalised, from its two environments.

    Their squares are the eigenvalues of left @ right, but going through the factors keeps the small ones.
    """
    sizes = left.pattern.left_sizes
    with single_threaded():
        if left.shape[0] < min(SMALLEST_SECTORS * len(sizes), WIDEST_AS_ONE):
            found = [_singular_values(*(_factor(each.dense()[:, 0].copy()) for each in (left, right)))]
        else:
            groups = _joined_sectors(len(sizes), left.pattern.places + right.pattern.places)
            sides = [{(a, b): matrix for a, _, b, matrix in each.blocks()} for each in (left, right)]
            found = []
            for group in groups:  # One factor, the other's matrix, LAPACK's copy of that, and its factor.
                claim(4 * 16 * sum(sizes[sector] for sector in group) ** 2)
                found.append(_singular_values(*(_factor(_assembled(each, sizes, group)) for each in sides)))
    values = -np.sort(-np.concatenate([*found, np.zeros(left.shape[0] - sum(map(len, found)))]))
    return np.asarray(values * np.sqrt(inverse(np.sum(values**2))))


def values_for_entropy(left: Environment, right: Environment, threads: int) -> Array:
    """As `schmidt_values`, but in no order, and only their squares need be right to within rounding.

    On a wide bond the kernel finds those in a fraction of the time, and threads share that.
    """
    places = left.pattern.places + right.pattern.places
    if left.shape[0] >= LEAST_WEIGHED_BOND and all(row == column for row, _, column in places):
        work = Contractions()
        weighed = work.schmidt_weights(left, right)
        results = work.run(threads)
        is_singular, weights = results.numbers[weighed, 0, 0], np.maximum(results.more, 0)
        if not is_singular:
            return np.asarray(np.sqrt(weights * inverse(math.fsum(weights.tolist()))))
    return schmidt_values(left, right)


def _singular_values(left_factor: Array, right_factor: Array) -> Array:
    """This overwrites the first."""
    return np.linalg.svd(np.conjugate(left_factor, out=left_factor).T @ right_factor, compute_uv=False)


def _joined_sectors(count: int, places: Sequence[Place]) -> list[list[int]]:
    """The groups of sectors that blocks off the diagonal join. With a symmetry, most have one sector."""
    groups = [[sector] for sector in range(count)]  # By sector.
    for row, _, column in places:
        if groups[row] is not groups[column]:
            joined = sorted(groups[row] + groups[column])
            for sector in joined:
                groups[sector] = joined
    return [group for sector, group in enumerate(groups) if group[0] == sector]


def _assembled(blocks: dict[tuple[int, int], Array], sizes: Sequence[int], group: list[int]) -> Array:
    """An environment's part on these sectors, in double precision."""
    parts = list(zip(group, sector_slices([sizes[sector] for sector in group]), strict=True))
    matrix = np.zeros(2 * [parts[-1][1].stop], complex)
    for (a, rows), (b, columns) in product(parts, parts):
        matrix[rows, columns] = blocks.get((a, b), 0)
    return matrix


def entropy_bits(schmidt: Array) -> float:
    weights = schmidt[schmidt > 1e-150] ** 2
    # NumPy's logarithms round differently with AVX-512 than without.
    return max(0.0, -math.fsum(weight * math.log2(weight) for weight in weights.tolist()))


def _factor(environment: Array) -> Array:
    """F, where F @ F† is the environment."""
    try:
        return np.linalg.cholesky(environment)
    except np.linalg.LinAlgError:  # Singular: a truncation elsewhere has emptied some of this bond's states.
        spend(2 * environment.nbytes)  # This matrix, and perhaps the other one's factor.
        claim(4 * environment.nbytes)
        weights, vectors = np.linalg.eigh(environment)
        return np.asarray(vectors * np.sqrt(np.where(weights > 1e-15 * weights[-1], weights, 0)))


def product_cost_s(rows: int, tensor: BlockTensor) -> float:
    """A model of the time that a typical core takes to multiply this many rows by a site."""
    return 1e-5 + 2e-10 * rows * tensor.fill * tensor.data.size
