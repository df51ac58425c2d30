"""The update rule in plain NumPy. The kernel computes the same, faster, and tests hold it against this.

    a --[left]--m--[right]-- b          a --[  pair  ]-- b          a --[pair V]--k--[V†]-- b
          s|          |t          =>          |    |          =>            |          |
          [   matrix   ]                      p    q                        p          q
          p|          |q

V holds the leading right singular vectors of the pair, its rows weighted by the Schmidt values of bond a.
Nothing is divided by a Schmidt value (Hastings 2009), so tiny ones do no harm.

With a symmetry, the pair falls apart into *components*: sets of rows and columns that only zeros join to the
rest. Each has its own SVD, which keeps those zeros exact, and becomes a sector of the new bond (tensor.py).

A cut takes its weight mostly from the light states of bond a, and dividing by one norm hands it to the heavy
ones. *Compensated* truncation scales each row of the new left site back to the weight that it had in the
pair, so the cut changes no weight of bond a. That turns the state a little further from the uncut one, and
the share that the gate reports as discarded is the whole loss of fidelity. The new bond keeps the values of
the SVD, which are then off by about that share, as after any cut on a neighbouring bond (docs/method.md).

Where the cap discards far more than single precision blurs, the kernel computes in that, at twice the speed,
and the two new sites hold no more. `may_suit_single` is its guess, and `stands_in_single` its check.
Rounding can repeat itself from gate to gate, and an observable feels it in first order, while it may feel
truncation only in second. So the *amplitudes* that a bond's gates blur are added up, and their sum must stay
far below the *weight* that the bond has discarded.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import bmat, csr_array
from scipy.sparse.csgraph import connected_components

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

DISCARDED_PER_BLUR = 10  # A bond must have discarded so many times the sum of its blurs.
MOST_GAIN = 4  # Compensation multiplies the weight of no state by more.
LEAST_COMPENSATED = 1e-14  # A smaller loss may be only rounding.


class Update(NamedTuple):
    left: Array
    right: Array
    schmidt: Array  # Of the new bond.
    discarded: float  # A share of the weight.


def update(
    schmidt: Array,
    left: Array,
    right: Array,
    matrix: Array,
    max_bond: int,
    cutoff: float,
    compensates: bool = False,
) -> Update:
    """Apply a gate to two dense tensors. `schmidt` belongs to the left one's left bond."""
    a, b = len(left), right.shape[2]
    pair = (matrix @ np.tensordot(left, right, 1).reshape(a, 4, b)).reshape(2 * a, 2 * b)  # (a p) (q b)
    weighted = np.repeat(schmidt, 2)[:, None] * pair

    all_values, all_vectors = [], []
    for rows, columns in components(pair):
        _, values, vectors = np.linalg.svd(weighted[np.ix_(rows, columns)], full_matrices=False)
        all_values.append(values)
        all_vectors.append(vectors @ np.eye(2 * b)[columns])
    values, vectors = np.concatenate(all_values), np.concatenate(all_vectors)

    # Keep the fewest values that the cutoff allows. Of equal ones, the earlier component's come first.
    order = np.argsort(-values, kind="stable")
    tails = np.append(np.cumsum(values[order][::-1] ** 2)[::-1], 0) / np.sum(values**2)
    count = min(max_bond, max(1, int(np.sum(tails > cutoff))))
    kept = np.sort(order[:count])

    norm = np.linalg.norm(values[kept])
    new_left, new_right = pair @ vectors[kept].conj().T / norm, vectors[kept]
    cut = Update(new_left.reshape(a, 2, -1), new_right.reshape(-1, 2, b), values[kept] / norm, tails[count])
    has_cap_cut = count == max_bond and cut.discarded > max(cutoff, LEAST_COMPENSATED)
    return compensated(cut, schmidt, pair / norm) if compensates and has_cap_cut else cut


def compensated(cut: Update, schmidt: Array, pair: Array) -> Update:
    """`pair` is the uncut one, divided by the same norm as the new left site."""
    before, after = (np.sum(abs(each.reshape(len(schmidt), -1)) ** 2, axis=1) for each in (pair, cut.left))
    gains = np.divide(before, after, out=np.ones_like(after), where=after > 0)
    factors, weights = np.sqrt(np.minimum(gains, MOST_GAIN)), schmidt**2 * after
    factors /= np.sqrt(weights @ factors**2)
    turned = weights @ (factors - weights @ factors) ** 2  # One less the fidelity with the cut state.
    discarded = cut.discarded + (1 - cut.discarded) * turned
    return cut._replace(left=factors[:, None, None] * cut.left, discarded=discarded)


def components(pair: Array) -> list[tuple[Array, Array]]:
    """The rows and the columns of each part of a matrix that only zeros join to the others."""
    links = csr_array(pair != 0)
    count, labels = connected_components(bmat([[None, links], [links.T, None]]))
    of_rows, of_columns = np.split(labels, [len(pair)])
    parts = [(np.flatnonzero(of_rows == each), np.flatnonzero(of_columns == each)) for each in range(count)]
    return [(rows, columns) for rows, columns in parts if len(rows) and len(columns)]


def effective_rank(matrix: Array) -> float:
    """Into how many a gate turns each Schmidt value: from 1 to 4."""
    values = np.linalg.svd(matrix.reshape(2, 2, 2, 2).swapaxes(1, 2).reshape(4, 4), compute_uv=False)
    return float(16 / np.sum(values**4))


def single_blur(bond: int) -> float:
    """The amplitude by which one gate in single precision may move the state."""
    return float(5e-7 * bond**0.25)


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


def stands_in_single(found: Update, right: Site, max_bond: int) -> bool:
    """If not, or if the kernel's checks of its vectors fail, the gate is done again in double precision."""
    is_resolved = found.schmidt.min() ** 2 * (1 - found.discarded) > 1e-7
    discards_enough = found.discarded >= to_discard_for_single(right, max_bond)
    return bool(len(found.schmidt) == max_bond and is_resolved and discards_enough)
