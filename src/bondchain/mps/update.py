"""The update rule in plain NumPy. The kernel computes the same, faster, and tests hold it against this.

    a --[left]--m--[right]-- b          a --[  pair  ]-- b          a --[pair V]--k--[V†]-- b
          s|          |t          =>          |    |          =>            |          |
          [   matrix   ]                      p    q                        p          q
          p|          |q

V holds the leading right singular vectors of the pair, its rows weighted by the Schmidt values of bond a.
Nothing is divided by a Schmidt value (Hastings 2009), so tiny ones do no harm.

With a symmetry, the pair falls apart into *components*: sets of rows and columns that only zeros join to the
rest. Each has its own SVD, which keeps those zeros exact, and becomes a sector of the new bond (tensor.py).

A gate's cost grows as the cube of its bonds, so the k-th state of a bond costs as k². A *threshold* keeps it
only if its weight pays for that. So each bond, at each time, gets the size that is worth its cost.

A cut takes its weight mostly from the light states of bond a, and dividing by one norm hands it to the heavy
ones. *Compensated* truncation scales each row of the new left site back to the weight that it had in the
pair, so the cut changes no weight of bond a. That turns the state a little further from the uncut one, and
the share that the gate reports as discarded is the whole loss of fidelity. The new bond keeps the values of
the SVD, which are then off by about that share, as after any cut on a neighbouring bond (docs/method.md).
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import bmat, csr_array
from scipy.sparse.csgraph import connected_components

from bondchain.mps.gate import THRESHOLD_BOND
from bondchain.mps.tensor import Array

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
    threshold: float = 0.0,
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

    # Keep the fewest values that the rules allow. Of equal ones, the earlier component's come first.
    order = np.argsort(-values, kind="stable")
    tails = np.append(np.cumsum(values[order][::-1] ** 2)[::-1], 0) / np.sum(values**2)
    shares = values[order] ** 2 / np.sum(values**2)
    is_heavy_enough = shares >= threshold * (np.arange(1, len(shares) + 1) / THRESHOLD_BOND) ** 2
    count = min(max_bond, max(1, int(np.sum((tails[:-1] > cutoff) & is_heavy_enough))))
    kept = np.sort(order[:count])

    norm = np.linalg.norm(values[kept])
    new_left, new_right = pair @ vectors[kept].conj().T / norm, vectors[kept]
    cut = Update(new_left.reshape(a, 2, -1), new_right.reshape(-1, 2, b), values[kept] / norm, tails[count])
    is_beyond_cutoff = (count == max_bond or threshold) and cut.discarded > max(cutoff, LEAST_COMPENSATED)
    return compensated(cut, schmidt, pair / norm) if compensates and is_beyond_cutoff else cut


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
