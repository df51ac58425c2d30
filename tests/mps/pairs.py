"""Pairs of sites to apply a gate to."""

import ctypes
from contextlib import contextmanager
from functools import reduce
from operator import attrgetter

import numpy as np
from scipy.stats import unitary_group

from bondchain.mps.contraction import Contractions
from bondchain.mps.native import kernel
from bondchain.mps.site import SCALARS, Site
from bondchain.mps.tensor import BlockTensor


def noise(rng, *shape):
    return rng.normal(size=shape) + 1j * rng.normal(size=shape)


def dense_site(index, array, schmidt):
    return Site(index, BlockTensor.from_dense(array), schmidt)


def random_gate(a, m, b, decay=2.0):
    """Two sites with these three bonds, and a matrix."""
    rng = np.random.default_rng([a, m, b])

    def site(index, left, right):
        schmidt = np.exp(-decay * np.arange(left) / left)
        return dense_site(
            index, noise(rng, left, 2, right) / (4 * right) ** 0.5, schmidt / np.linalg.norm(schmidt)
        )

    return site(0, a, m), site(1, m, b), unitary_group.rvs(4, 1, rng)


def with_spectrum(a, b, spectrum, is_diagonal=False):
    """A 2a × 2b matrix whose singular values are `spectrum` of evenly spaced points in [0, 1)."""
    rng, rank = np.random.default_rng([a, b]), 2 * min(a, b)
    u, v = (
        rng.permutation(np.eye(2 * side, rank))
        if is_diagonal
        else np.linalg.qr(noise(rng, 2 * side, rank))[0]
        for side in (a, b)
    )
    return (u * spectrum(np.arange(rank) / rank)) @ v.T


def sites_of(pair):
    """Two sites that contract to this matrix."""
    rows, columns = pair.shape
    left = dense_site(0, pair.reshape(rows // 2, 2, columns), np.ones(rows // 2))
    return left, dense_site(1, np.eye(columns).reshape(columns, 2, -1), np.ones(columns))


def bits(sites):
    scalars = attrgetter(*(name for name in SCALARS.names if name not in ("cpu_s", "path_s")))
    return [
        (site.tensor.table, site.tensor.data.tobytes(), site.schmidt.tobytes(), *scalars(site))
        for site in sites
    ]


def canonical_sites(vector):
    """A state vector in right-canonical form."""
    rest, sites = vector.reshape(-1, 1).astype(complex), []
    for index in reversed(range(len(vector).bit_length() - 1)):
        u, values, v = np.linalg.svd(rest.reshape(2**index, -1), full_matrices=False)
        kept = int((values > 1e-12).sum())
        sites.insert(0, dense_site(index, v[:kept].reshape(kept, 2, -1).copy(), values[:kept].copy()))
        rest = u[:, :kept] * values[:kept]
    return sites


def branching_state(angle):
    """Six qubits. At a cap of 1, bond 1 keeps the first two branches and bond 3 the last two: none is left.

    Turning every qubit by an angle leaves rounding in place of an exact zero.
    """
    vector = np.zeros(64)
    vector[[0b000001, 0b000110, 0b011000, 0b101100]] = np.sqrt([0.2, 0.2, 0.3, 0.3])
    turn = np.array([[np.cos(angle), -np.sin(angle)], [np.sin(angle), np.cos(angle)]])
    return canonical_sites(reduce(np.kron, [turn] * 6) @ vector)


def matmul(a, b, threads=1):
    """The kernel's product of two matrices, as a reading makes it: in single precision if both are."""
    tensors, work = [BlockTensor.of_matrix(a), BlockTensor.of_matrix(b)], Contractions()
    work.is_single = all(tensor.is_single for tensor in tensors)
    product = work.left_half(*tensors)
    return work.run(threads).tensor(product).data.reshape(len(a), -1)


def count_fallbacks():
    """How many gates have been split by levels, and by rotations as a last resort (kernel/split.c)."""
    return list((ctypes.c_ssize_t * 2).in_dll(kernel.library, "fallback_counts"))


@contextmanager
def knob_set_to(name, value):
    """One of the kernel's variables for tests."""
    knob = (ctypes.c_double if name == "reserve_share" else ctypes.c_int).in_dll(kernel.library, name)
    before, knob.value = knob.value, value
    try:
        yield
    finally:
        knob.value = before
