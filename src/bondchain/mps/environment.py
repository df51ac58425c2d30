"""Environments: all of <psi|psi> on one side of a bond, as a matrix.

Truncation leaves the chain only roughly canonical, so nothing here assumes that an environment is diagonal.

    +--[ B ]-- ket        ket --[ B ]--+
    L    |                        |    R         L[bra, ket] and R[ket, bra] are Hermitian, with trace 1.
    +--[ B*]-- bra        bra --[ B*]--+

Each crosses a site in two products. What lies between the two, a *half*, has a site's shape, and the inner
product of a left half with a right half is <psi|psi>. So local observables need no further products.
"""

import math

import numpy as np

from bondchain.mps.gate import matmul, single_threaded
from bondchain.mps.site import Array

# Environments have trace 1 and rounding errors near 1e-16. Dividing by less than this would magnify those.
LEAST_WEIGHT = 1e-12


def left_half(left: Array, tensor: Array, threads: int) -> Array:
    """Rows of vectors or an environment, times a site."""
    a, _, b = tensor.shape
    return matmul(left, tensor.reshape(a, 2 * b), threads).reshape(-1, 2, b)  # bra s b


def right_half(tensor: Array, right: Array, threads: int) -> Array:
    a, _, b = tensor.shape
    return matmul(tensor.reshape(2 * a, b), right, threads).reshape(a, 2, b)  # a s bra


def close_left(half: Array, tensor: Array, threads: int) -> Array:
    """The environment on the site's right bond, not yet rescaled."""
    a, _, b = tensor.shape
    return matmul(tensor.reshape(2 * a, b).conj().T, half.reshape(2 * a, b), threads)


def close_right(half: Array, tensor: Array, threads: int) -> Array:
    """The environment on the site's left bond, not yet rescaled."""
    a, _, b = tensor.shape
    return matmul(half.reshape(a, 2 * b), tensor.reshape(a, 2 * b).conj().T, threads)


def overlap(left: Array, right: Array) -> float:
    """Join a left half to a right half."""
    return float(np.einsum("k,k->", left.ravel().view(float), right.ravel().view(float)))


def rescaled(environment: Array) -> tuple[Array, float]:
    """The environment with trace 1, and the factor that made it so."""
    factor = inverse(environment.trace().real)
    return environment * factor, factor


def inverse(weight: float) -> float:
    """1 / weight. Hard truncation on two bonds at once can leave no state at all; then everything reads 0."""
    return 1 / float(weight) if weight > LEAST_WEIGHT else 0.0


def schmidt_values(left: Array, right: Array) -> Array:
    """The true Schmidt values of a bond, descending and normalised, from its two environments.

    Their squares are the eigenvalues of left @ right, but going through the factors keeps the small ones.
    """
    with single_threaded():
        values = np.linalg.svd(_factor(left).conj().T @ _factor(right), compute_uv=False)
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


def crossing_bytes(tensor: Array, rightwards: bool) -> int:
    """The memory to carry an environment over a site: the half, the site's copies, and the result twice."""
    far_bond = tensor.shape[2 if rightwards else 0]
    return int(3 * tensor.nbytes + 2 * tensor.itemsize * far_bond**2)


def product_cost_s(rows: int, tensor: Array) -> float:
    """A model of the time that a typical core takes to multiply this many rows by a site."""
    return 5e-6 + 2e-10 * rows * tensor.size
