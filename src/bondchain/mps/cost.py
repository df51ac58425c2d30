"""What a gate costs in time, and what a site weighs. All functions work on arrays too.

They need only bonds and a *fill*: the share of a tensor's entries that its blocks hold (`BlockTensor.fill`).
That one number stands for all the sectors, because it is also the share of a bond that a typical sector has.
It is 1 with no symmetry, 0.5 with Z2, about 0.22 with U(1), and about 0.06 with two of those. For a gate,
take the mean of its two sites'.
"""

from typing import TypeVar

import numpy as np

from bondchain.mps.tensor import Array, BlockTensor

COST_TERMS_S = (3e-6, 5e-8, 2.2e-9)  # Constant, square and cube. benchmarks/gate.py checks them.
UNEVEN_POWER = 0.15  # Sectors in a bell curve have 1.15 times the cubes of equal ones, for each count.
TERMS_PER_S = 1e10  # The complex multiplications that a core does in one of the model's seconds, roughly.
SINGLE_PRECISION_COST = 0.55  # Of the same gate in double precision.
LEAST_SHARED_S = 4e-3  # Other cores cannot shorten a gate that costs less.
HELPER_WORTH = 0.72  # What each further core adds to a large gate's speed: eight make it six times as fast.
# A larger bond has more values of each count, so its fill falls as a power of its logarithm. These are the
# powers at the fills of two counts, of one, and of parities alone.
THINNING_FILLS, THINNING_POWERS = (0.13, 0.17, 0.36, 0.45), (1.1, 0.4, 0.4, 0.0)

T = TypeVar("T", float, Array)


def gate_cost_s(left_bond: T, right_bond: T, fill: T | float = 1.0) -> T:
    """A gate's time on a typical core, from its two outer bonds. kernel/batch.c has the same formula.

    Equal blocks cut the cubic work by the square of the fill. The root is a fit: small blocks are wasteful.
    The sectors of a count are unequal. That moves work from the small blocks to the cubes of the large ones.
    """
    constant_s, square_s, cube_s = COST_TERMS_S
    smaller = (left_bond + right_bond - abs(left_bond - right_bond)) / 2  # Their minimum, for arrays too.
    uneven = (fill + 0.5 - abs(fill - 0.5)) ** -UNEVEN_POWER  # Of twice the fill, or of 1 if that is less.
    per_entry_s = square_s * fill**0.5 / uneven + cube_s * smaller * fill**2 * uneven
    cost_s: T = constant_s + left_bond * right_bond * per_entry_s
    return cost_s


def pair_cost_s(left: BlockTensor, right: BlockTensor) -> float:
    """The time of a gate on these two tensors."""
    cost_s = gate_cost_s(left.shape[0], right.shape[2], (left.fill + right.fill) / 2)
    return cost_s * precision_cost(right)


def precision_cost(tensor: BlockTensor) -> float:
    """What a site's next gate costs beside one in double precision, if it goes as the last one did."""
    return SINGLE_PRECISION_COST if tensor.is_single else 1.0


def speedup(cost_s: Array, threads: float) -> Array:
    """How many times as fast a gate runs if it has a node of so many threads to itself."""
    cores = np.clip(np.sqrt(cost_s / LEAST_SHARED_S), 1, threads)
    return np.asarray(1 + HELPER_WORTH * (cores - 1))


def site_bytes(left_bond: T, right_bond: T, fill: T | float = 1.0, precision_cost: T | float = 1.0) -> T:
    """A site whose gates cost less than in double precision is held in single, and takes half as much."""
    size: T = 32.0 * left_bond * right_bond * fill / (1 + (precision_cost < 1))
    return size


def fill_when_grown(fill: float, bond: float, grown_bonds: Array) -> Array:
    """The fill that a site will have at these bonds, from the one that it has at this bond."""
    power = np.interp(fill, THINNING_FILLS, THINNING_POWERS)
    return np.asarray(fill * (np.log1p(bond) / np.log1p(np.maximum(grown_bonds, bond))) ** power)
