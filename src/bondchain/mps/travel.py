"""How far an error can travel along the chain, going by the strength of the circuit's gates.

A swap carries whatever is on a qubit one site further. A small Trotter step carries it only a fraction of a
site, so a thousand such layers may have a far narrower light cone than their number suggests.

How far an error has `travelled` is an estimate, which a cascade of gates can outrun. Its `reach` is a bound.
"""

import math
from collections.abc import Sequence
from typing import Annotated

import numpy as np
from msgspec import Meta

from bondchain.mps.tensor import Array

SPEED_BANDS = 32  # The layers are divided evenly into so many bands, each with one speed.
MATRICES_AT_ONCE = 2**14  # More would only take memory.
CNOT_SPEED = 0.81  # As `gate_speeds` first finds it. Yet a CNOT copies a bit one whole site further.

Speed = Annotated[float, Meta(ge=0, le=1)]  # In sites a layer.


def band_speeds(layers: Array, numbers: Array, matrices: Array, depth: int) -> tuple[float, ...]:
    """For each band, the speed of its fastest gate.

    The fastest counts, because a weak link lets less through, but does not slow down what has passed it.
    Every gate is looked at: one chain of swaps among a million weak gates carries an error all the way.
    """
    count = min(depth, SPEED_BANDS)
    used, by_matrix = np.flatnonzero(np.bincount(numbers)), np.zeros(len(matrices))
    for start in range(0, len(used), MATRICES_AT_ONCE):
        some = used[start : start + MATRICES_AT_ONCE]
        by_matrix[some] = gate_speeds(np.asarray(matrices[some], complex))
    speeds = np.zeros(count)
    np.maximum.at(speeds, layers.astype(np.int64) * count // max(1, depth), by_matrix[numbers])
    return tuple(float(f"{speed:.2g}") for speed in speeds.round(6).tolist())


def gate_speeds(matrices: Array) -> Array:
    """The root of the gate's operator entanglement, as a share of a swap's.

    It is 0 for one-qubit gates, and 1.15 θ for a small hop by an angle θ, whose true speed is θ.
    """
    by_qubit = matrices.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)
    density = by_qubit @ by_qubit.conj().swapaxes(1, 2) / 4
    purity = np.sum(np.abs(density) ** 2, axis=(1, 2))
    speeds = np.sqrt(np.clip(np.nan_to_num((1 - purity) * 4 / 3), 0, 1))
    return np.where(speeds < CNOT_SPEED, speeds, 1.0)


def travelled(speeds: Sequence[float], depth: int, layer: int) -> int:
    """How many sites an error has probably passed at most, from the start to this layer."""
    return math.ceil(_distance(speeds, depth, layer))


def reach(speeds: Sequence[float], depth: int, layer: int) -> float:
    """Beyond so many sites, an error is at least e times weaker with each further one, whatever the gates.

    This is a Lieb-Robinson bound. A gate of speed v hands on at most the share 2v of an operator. Weigh each
    further site e times more: a layer then multiplies the norm by at most that of [[1, 0], [2ev, 1]], which
    is below exp(ev). And no layer hands anything on by more than one site.
    """
    return _distance([min(1.0, math.e * speed) for speed in speeds], depth, layer)


def _distance(speeds: Sequence[float], depth: int, layer: int) -> float:
    """Unknown speeds count as 1."""
    if not speeds or not depth:
        return layer
    bands = layer * len(speeds) / depth
    shares = (min(1.0, max(0.0, bands - band)) for band in range(len(speeds)))
    return math.fsum(map(math.prod, zip(speeds, shares, strict=True))) * depth / len(speeds)
