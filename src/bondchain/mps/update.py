"""The update rule in plain NumPy. The kernel computes the same, faster, and tests hold it against this.

    a --[left]--m--[right]-- b          a --[  pair  ]-- b          a --[pair V]--k--[V†]-- b
          s|          |t          =>          |    |          =>            |          |
          [   matrix   ]                      p    q                        p          q
          p|          |q

V holds the leading right singular vectors of the pair, its rows weighted by the Schmidt values of bond a.
Nothing is divided by a Schmidt value (Hastings 2009), so tiny ones do no harm.

With a symmetry, the pair falls apart into *components*: sets of rows and columns that only zeros join to the
rest. Each has its own SVD, which keeps those zeros exact, and becomes a sector of the new bond (tensor.py).

Where the cap discards far more than single precision blurs, the kernel computes in that, at twice the speed,
and the two new sites hold no more. `may_suit_single` is its guess, and `stands_in_single` its check.
Rounding can repeat itself from gate to gate, and an observable feels it in first order, while it may feel
truncation only in second. So the *amplitudes* that a bond's gates blur are added up, and their sum must stay
far below the *weight* that the bond has discarded.

A *warm* gate has no eigenproblem. A weak gate hardly moves the pair's singular vectors, so one step of
subspace iteration from the old ones finds V, and the norms of the new left site's columns serve as Schmidt
values. Any orthonormal V gives a true projection, so the weight that it loses is known exactly. Four things
make it about as good as the SVD's choice (journal/warm-gates.md):

- One step cannot bring in a direction that the old basis lacks. So the gate stands only if the directions
  that it loses are typically much lighter than the lightest state that it keeps. The SVD would lose them too.
- Later gates take the bond's states for Schmidt vectors. That matters for the few heaviest ones, the *head*,
  which therefore get a second step, and are rotated apart.
- A step is slowest to find the lightest states, the *tail*, since the lost directions are nearly as heavy.
  They get a second step too.
- Below the cap a bond must be able to grow. A few *spare* vectors start as noise, and stay if the cutoff
  needs them.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import bmat, csr_array
from scipy.sparse.csgraph import connected_components

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

SINGLE_BLUR = 4e-7  # The amplitude by which one gate in single precision moves the state.
DISCARDED_PER_BLUR = 10  # A bond must have discarded so many times the sum of its blurs.
STRONGEST_WARM = 2e-3  # That of rzz(0.063). After stronger gates, one step leaves too much undone.
HEAD_STATES = 8
TAIL_STATES = 32
LOST_PER_KEPT = 0.25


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


def effective_rank(matrix: Array) -> float:
    """Into how many a gate turns each Schmidt value: from 1 to 4. Its *strength* is this less 1."""
    values = np.linalg.svd(matrix.reshape(2, 2, 2, 2).swapaxes(1, 2).reshape(4, 4), compute_uv=False)
    return float(16 / np.sum(values**4))


def to_discard_for_single(right: Site) -> float:
    """How much more the site's left bond must discard to hide one more gate in single precision."""
    return DISCARDED_PER_BLUR * (right.blurred + SINGLE_BLUR) - right.discarded


def may_suit_single(outer_bonds: tuple[int, int], right: Site, matrix: Array, max_bond: int) -> bool:
    """Whether a gate is tried in single precision. `right` is its right site, which knows the middle bond."""
    weights = right.schmidt**2
    can_overflow = 2 * min(outer_bonds) > max_bond
    fills_registers = right.tensor.data.size >= 2 * 32 * len(weights)
    has_failed_often = (right.single_precision_misses - 1) * 32 > right.clock
    has_overflowed = np.sum(weights > 1e-10) >= max_bond and to_discard_for_single(right) <= 0

    will_overflow = np.sum(weights > 2e-4 / max_bond) * effective_rank(matrix) > 1.1 * max_bond
    return bool(
        can_overflow and fills_registers and not has_failed_often and (has_overflowed or will_overflow)
    )


def stands_in_single(found: Update, right: Site, max_bond: int) -> bool:
    """If not, or if the kernel's probe of its vectors fails, the gate is done again in double precision."""
    is_resolved = found.schmidt.min() ** 2 * (1 - found.discarded) > 1e-11
    discards_enough = found.discarded >= to_discard_for_single(right)
    return bool(len(found.schmidt) == max_bond and is_resolved and discards_enough)


def may_be_warm(right: Site, matrix: Array, max_bond: int) -> bool:
    """Whether a gate is tried warm. The bond's caution doubles at a failed try, and fades with each gate."""
    strength = max(effective_rank(matrix) - 1, 1e-5)
    is_weak = strength <= STRONGEST_WARM
    return is_weak and 8 <= len(right.schmidt) <= max_bond and 0.96 * right.warm_caution * strength <= 1


class WarmSplit(NamedTuple):
    vectors: Array  # The rows of V†, heaviest first.
    weights: Array
    lost: float
    typical_lost: float  # The mean of the lost directions' weights, each counted in proportion to itself.


def split_warm(weighted: Array, guess: Array, spare: int = 0) -> WarmSplit:
    """Split one component of the weighted pair. `guess` holds its old left vectors, turned by the gate."""

    def step(left: Array) -> Array:
        return np.asarray(np.linalg.qr(weighted.conj().T @ left).Q)

    head = min(HEAD_STATES, 2 + guess.shape[1] // 8)
    noise = np.random.default_rng(0).normal(size=(len(guess), spare))
    better_head = weighted @ step(guess[:, :head])
    rotation = np.linalg.svd(weighted.conj().T @ better_head, full_matrices=False).Vh  # By Jacobi's method.
    vectors = step(np.hstack([better_head @ rotation.conj().T, guess[:, head:], noise]))
    tail = min(TAIL_STATES, 8 + vectors.shape[1] // 64 * 8)
    better_tail = weighted.conj().T @ (weighted @ vectors[:, -tail:])
    vectors = np.linalg.qr(np.hstack([vectors[:, :-tail], better_tail])).Q
    kept = weighted @ vectors
    weights = np.sum(abs(kept) ** 2, axis=0)
    order = np.argsort(-weights, kind="stable")
    lost = np.linalg.svd(weighted - kept @ vectors.conj().T, compute_uv=False) ** 2
    # The kernel estimates the typical weight from one probe.
    return WarmSplit(vectors.conj().T[order], weights[order], lost.sum(), np.sum(lost**2) / lost.sum())


def stands_warm(found: WarmSplit, max_bond: int, cutoff: float) -> bool:
    """If not, the gate is done again in full. This is for a pair of weight 1 that is one component."""
    is_at_cap = len(found.weights) >= max_bond
    return bool(
        found.lost <= cutoff or (is_at_cap and found.typical_lost <= LOST_PER_KEPT * found.weights[-1])
    )
