"""The update rule in plain NumPy. The kernel computes the same, faster, and tests hold it against this.

    a --[left]--m--[right]-- b          a --[  pair  ]-- b          a --[pair V]--k--[V†]-- b
          s|          |t          =>          |    |          =>            |          |
          [   matrix   ]                      p    q                        p          q
          p|          |q

V holds the leading right singular vectors of the pair, its rows weighted by the Schmidt values of bond a.
Nothing is divided by a Schmidt value (Hastings 2009), so tiny ones do no harm.

With a symmetry, the pair falls apart into *components*: sets of rows and columns that only zeros join to the
rest. Each has its own SVD, which keeps those zeros exact, and becomes a sector of the new bond (tensor.py).
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import bmat, csr_array
from scipy.sparse.csgraph import connected_components

from bondchain.mps.tensor import Array


class Update(NamedTuple):
    left: Array
    right: Array
    schmidt: Array  # Of the new bond.
    discarded: float  # A share of the weight.


def update(schmidt: Array, left: Array, right: Array, matrix: Array, max_bond: int, cutoff: float) -> Update:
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
    return Update(new_left.reshape(a, 2, -1), new_right.reshape(-1, 2, b), values[kept] / norm, tails[count])


def components(pair: Array) -> list[tuple[Array, Array]]:
    """The rows and the columns of each part of a matrix that only zeros join to the others."""
    links = csr_array(pair != 0)
    count, labels = connected_components(bmat([[None, links], [links.T, None]]))
    of_rows, of_columns = np.split(labels, [len(pair)])
    parts = [
        (np.flatnonzero(of_rows == label), np.flatnonzero(of_columns == label)) for label in range(count)
    ]
    return [(rows, columns) for rows, columns in parts if len(rows) and len(columns)]
