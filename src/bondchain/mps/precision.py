"""When a gate goes in single precision, in plain NumPy. kernel/batch.c has the same rules.

Where the cap discards far more than single precision blurs, the kernel computes in that, at twice the speed,
and the two new sites hold no more. `may_suit_single` is its guess, and `stands_in_single` its check.
Rounding can repeat itself from gate to gate, and an observable feels it in first order, while it may feel
truncation only in second. So the *amplitudes* that a bond's gates blur are added up, and their sum must stay
far below the *weight* that the bond has discarded.

A threshold hides single precision on any bond whose last state must weigh 3e-10. Its rounding then *drifts*
all the same, so the sum of a bond's blurs is limited, and is spent on its last gates (`may_drift`).
"""

import numpy as np

from bondchain.mps.gate import Truncation
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

DISCARDED_PER_BLUR = 10  # A bond must have discarded so many times the sum of its blurs.
HIDING_WEIGHT = 3e-10  # With less, small Trotter steps had up to 16 times the error in single precision.
HIDDEN_SINGLE_FROM = 16  # Narrower blocks fill too few registers to gain.
SINGLE_BLUR = 5e-7  # See `single_blur`.
LATER_BLUR = 1.2  # A bond keeps so many times a gate's blur for each later one, as it may double.


def effective_rank(matrix: Array) -> float:
    """Into how many a gate turns each Schmidt value: from 1 to 4."""
    values = np.linalg.svd(matrix.reshape(2, 2, 2, 2).swapaxes(1, 2).reshape(4, 4), compute_uv=False)
    return float(16 / np.sum(values**4))


def single_blur(bond: int) -> float:
    """The amplitude by which one gate in single precision may move the state."""
    return float(SINGLE_BLUR * bond**0.25)


def to_discard_for_single(right: Site, max_bond: int) -> float:
    """How much more the site's left bond must discard to hide one more gate in single precision."""
    return DISCARDED_PER_BLUR * (right.blurred + single_blur(max_bond)) - right.discarded


def may_suit_single(outer_bonds: tuple[int, int], right: Site, matrix: Array, max_bond: int) -> bool:
    """Whether a gate is tried in single precision. `right` is its right site, which knows the middle bond."""
    weights = right.schmidt**2
    can_overflow = 2 * min(outer_bonds) > max_bond
    fills_registers = right.tensor.data.size >= 2 * 32 * len(weights)
    has_failed_often = (right.single_precision_misses - 1) * 32 > right.earlier_gates + right.clock
    has_overflowed = np.sum(weights > 2e-7) >= max_bond and to_discard_for_single(right, max_bond) <= 0

    rank = effective_rank(matrix)  # A swap across a full bond mostly moves entanglement.
    growth = 2 if rank > 3.999 and len(weights) >= max_bond else rank
    will_overflow = np.sum(weights > 2e-4 / max_bond) * growth > 1.1 * max_bond
    is_worth_trying = can_overflow and fills_registers and not has_failed_often
    return bool(is_worth_trying and (has_overflowed or will_overflow))


def may_drift(outer_bonds: tuple[int, int], right: Site, truncation: Truncation, later_gates: int) -> bool:
    """Whether a gate is tried in single precision for its threshold, if its bond has so many gates after it.

    It stands if its new bond is at least half of what hides single precision, and if it passes the kernel's
    checks of its vectors, of their weights and of what it has really lost. Each vain try doubles the weight
    that must hide the next.
    """
    bond = len(right.schmidt)
    is_hidden = truncation.least_weight(bond) * 0.5**right.single_precision_misses >= HIDING_WEIGHT
    fills_registers = right.tensor.data.size >= 2 * HIDDEN_SINGLE_FROM * bond
    blur = single_blur(max(bond, *outer_bonds))
    is_affordable = right.blurred + blur * (1 + LATER_BLUR * later_gates) <= truncation.most_drift
    return is_hidden and fills_registers and is_affordable


def stands_in_single(schmidt: Array, discarded: float, right: Site, max_bond: int) -> bool:
    """If not, or if the kernel's checks of its vectors fail, the gate is done again in double precision."""
    is_resolved = schmidt.min() ** 2 * (1 - discarded) > 1e-7
    discards_enough = discarded >= to_discard_for_single(right, max_bond)
    return bool(len(schmidt) == max_bond and is_resolved and discards_enough)
