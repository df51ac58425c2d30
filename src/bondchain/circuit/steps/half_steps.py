"""Whether brickwork is a product formula of second order, whose neighbouring half steps are joined.

On one pair, every second layer is then a, ba, cb, ..., z, whatever each step's angles. The halves are joined
either as a product of their gates, or by adding their angles, which differs if the gates do not commute.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.circuit.operations import adjoint
from bondchain.mps.tensor import Array

_ROUNDED_DIGITS = 1e-6  # Relative to an angle, as a file may give it.
_ZERO = 1e-12  # In a matrix, but for rounding.
_SKEW = np.exp(1j)  # Turned by this, a gate's eigenvalues differ in their real parts, though they are ±angle.


class PairGates(NamedTuple):
    """The gates on one pair in every second layer, in written order."""

    matrices: Array
    layers: Array  # For each of them, its number among those layers.


def are_joined_halves(pairs: Sequence[PairGates], layer_count: int) -> bool:
    products = np.tile(np.eye(4, dtype=complex), (len(pairs), layer_count, 1, 1))
    sums = np.zeros_like(products)
    for pair, own_products, own_sums in zip(pairs, products, sums, strict=True):
        for matrix, layer in zip(pair.matrices, pair.layers.tolist(), strict=True):
            own_products[layer] = matrix @ own_products[layer]
        np.add.at(own_sums, pair.layers, _generators(pair.matrices))

    halves = products[:, 0]
    for layer in range(1, layer_count - 1):
        halves = products[:, layer] @ adjoint(halves)
    left_over = sums[:, ::2].sum(axis=1) - sums[:, 1::2].sum(axis=1)
    are_multiplied = _agree(products - np.eye(4), halves - products[:, -1], excuses_gaps=True)
    return are_multiplied or _agree(sums, left_over, excuses_gaps=False)  # Sums agree by chance more often.


def _generators(gates: Array) -> Array:
    """For each gate, the least H of which it is exp(iH)."""
    _, vectors = np.linalg.eigh(_SKEW * gates + adjoint(_SKEW * gates))
    angles = np.angle(np.diagonal(adjoint(vectors) @ gates @ vectors, axis1=1, axis2=2))
    return np.asarray(vectors * angles[:, None, :] @ adjoint(vectors))


def _agree(effects: Array, mismatches: Array, excuses_gaps: bool) -> bool:
    """`effects` has a matrix for each pair and layer, which is 0 where there is no gate.

    A pair that lacks a gate may be excused. One gate that is only repeated may agree by chance, so some
    pair's second matrix must be there and unlike its first.
    """
    sizes = abs(effects).max(axis=(2, 3))
    agrees = abs(mismatches).max(axis=(1, 2)) <= _ROUNDED_DIGITS * sizes.max(axis=1)
    changes = abs(effects[:, 1] - effects[:, 0]).max(axis=(1, 2))
    is_telling = np.minimum(changes, sizes[:, 1]) > _ZERO
    return bool(np.any(agrees & is_telling) and np.all(agrees | (excuses_gaps & (sizes.min(axis=1) < _ZERO))))
