"""Arrays whose entries lie further apart than a float can hold.

What a walk carries shrinks exponentially, and not everywhere at the same rate. One branch of a cat state may
fall 1e-800 behind the other, and yet be the heavier one at the end of the chain. So such an array is carried
as a sum of *tiers*, each with the entries of one range of sizes. Crossing a site is linear, so each tier does
that by itself. Nearly always there is only one.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.readout.point import Amplitude
from bondchain.system.claims import claim, spend

# Entries stay between this and its inverse, so that two tiers and two sites can be multiplied.
LEAST_ENTRY = 2.0**-320
TIER_BITS = 256  # A new tier has entries from 1 down to this many bits less.
_NO_POWER = -(2**62)  # Of a zero.


class Tier(NamedTuple):
    """Each row stands for its entries times 2 to the power of its exponent."""

    rows: Array
    exponents: Array


def in_tiers(terms: Sequence[Tier]) -> Sequence[Tier]:
    """The sum of these terms, in tiers that can cross the next site. A power of two changes no digit."""
    if len(terms) == 1 and _is_in_range(terms[0].rows):
        return terms
    size_bytes = terms[0].rows.nbytes
    claim(7 * size_bytes)
    parts, powers = _summed(terms)
    tiers: list[Tier] = []
    while not tiers or (powers > _NO_POWER).any():
        claim(4 * size_bytes)
        tops = powers.max(axis=1, keepdims=True)
        is_near = powers > np.maximum(tops - TIER_BITS, _NO_POWER)
        rows = np.ldexp(parts * is_near, np.maximum(powers - tops, -TIER_BITS))
        tiers.append(Tier(rows.view(complex), np.where(tops > _NO_POWER, tops, 0)[:, 0]))
        powers[is_near] = _NO_POWER
        spend(size_bytes)
    return tiers


def log_of(factor: float) -> float:
    return math.log(factor) if factor > 0 else -math.inf


def amplitude_of(terms: Sequence[tuple[complex, float]], log_scale: float) -> Amplitude:
    """The sum of these values, each with its exponent, times exp(log_scale).

    Logarithms and angles come from `math`, because NumPy's round differently with AVX-512 than without.
    """
    top = max((exponent for value, exponent in terms if value), default=0.0)
    values = [value * math.ldexp(1, int(exponent - top)) for value, exponent in terms if value]
    real, imag = math.fsum(each.real for each in values), math.fsum(each.imag for each in values)
    log = log_of(math.hypot(real, imag)) + top * math.log(2) + log_scale
    return Amplitude.of_log(log, math.atan2(imag, real))


def _is_in_range(rows: Array) -> bool:
    claim(rows.nbytes // 4)
    parts = rows.view(float)
    large_count = np.count_nonzero(parts > LEAST_ENTRY) + np.count_nonzero(parts < -LEAST_ENTRY)
    return bool(large_count == np.count_nonzero(parts) and max(parts.max(), -parts.min()) * LEAST_ENTRY < 1)


def _summed(terms: Sequence[Tier]) -> tuple[Array, Array]:
    """The real and imaginary parts of their sum, each with a power of two of its own."""
    powers = np.full(terms[0].rows.view(float).shape, _NO_POWER)
    for rows, exponents in terms:
        parts = rows.view(float)
        np.maximum(powers, np.frexp(parts)[1] + exponents[:, None], out=powers, where=parts != 0)
    total = np.zeros(powers.shape)
    for rows, exponents in terms:
        total += np.ldexp(rows.view(float), np.clip(exponents[:, None] - powers, -4096, 4096))
    powers[total == 0] = _NO_POWER
    return total, powers
