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

A *warm* gate has no eigenproblem. A weak gate hardly moves the pair's singular vectors, so one step of
subspace iteration from the old left ones finds V, and the norms of the new left site's columns serve as
Schmidt values. Any orthonormal V gives a true projection, so the weight that it loses is known exactly.
Three things make it about as good as the SVD's choice (journal/gate/warm-gates.md):

- The heaviest states, the *head*, start half a step earlier, from their old right vectors.
- Later gates take the bond's states for Schmidt vectors, and an observable feels in first order how far the
  heavy ones overlap. A step hardly parts states of like weight, so those are rotated apart.
- A few *spare* vectors start as noise. They let a bond grow, or replace states that have become too light.

All states belong to the head, except in every second gate of a large sector. At the cap most gates have no
spare vectors. At intervals, which are shorter for stronger gates, a *thorough* one has them, takes all states
into the head, and rotates more of them.

The SVD loses nothing that lies along a left vector which it keeps. What a warm gate loses there is its *lag*:
another half step would win that weight back. The gate stands only if the lag is a small share of its loss.
The lag says nothing of new states that are orthogonal to all old ones. So the loss must also be well below
the lightest Schmidt weight of what is kept: then the SVD would not have kept any of them either.

Runs have warm gates only on request, as their checks have had gaps again and again (journal/bugs/gates/).

Rounding is in proportion to each row of the pair, and most rows are *light*. A warm gate multiplies those in
single precision, and only the heavy ones in double. That moves the state by far less than the loss does. The
last product shows how much was lost, so it rounds only still *lighter* rows, which moves that weight by about
1% either way. The head's guess may be rounded in all rows (journal/gate/cheaper-warm-gates.md).
"""

from itertools import combinations
from typing import NamedTuple

import numpy as np
from scipy.sparse import bmat, csr_array
from scipy.sparse.csgraph import connected_components

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

LIGHT_FROM_LOST = 4e-6  # A bond that has discarded less hides no rounding of a warm gate.
DISCARDED_PER_BLUR = 10  # A bond must have discarded so many times the sum of its blurs.
MOST_GAIN = 4  # Compensation multiplies the weight of no state by more.
LEAST_COMPENSATED = 1e-14  # A smaller loss may be only rounding.
STRONGEST_WARM = 4e-3  # That of rzz(0.089). After stronger gates, heavy states overlap too much.
LONGEST_PERIOD = 16  # From one thorough warm gate to the next.
ALL_HEAD_UNTIL = 128  # The weights of a smaller sector can fall steeply, and then all need the half step.
LEAST_ROTATED, MOST_ROTATED = 32, 128
LAG_PER_LOST = 0.15
LOST_PER_LIGHTEST = 0.5
LIGHT_PER_LOST, LIGHTER_PER_LOST = 3e7, 2e5  # The Schmidt weight of such rows, over the expected loss.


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
    """Into how many a gate turns each Schmidt value: from 1 to 4. Its *strength* is this less 1."""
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


def strength(matrix: Array) -> float:
    return max(effective_rank(matrix) - 1, 1e-5)


def may_be_warm(right: Site, matrix: Array, max_bond: int) -> bool:
    """Whether a gate is tried warm. The bond's caution doubles at a failed try, and fades with each gate."""
    is_weak = strength(matrix) <= STRONGEST_WARM
    is_cautious = 0.96 * right.warm_caution * strength(matrix) > 1
    return is_weak and 8 <= len(right.schmidt) <= max_bond and not is_cautious


def warm_age(right: Site) -> float:
    return right.earlier_warm_gates + right.warm_gates


def is_thorough(right: Site, matrix: Array) -> bool:
    period = int(min(LONGEST_PERIOD, STRONGEST_WARM / strength(matrix)))
    has_failed_lately = 0.96 * right.warm_caution * strength(matrix) > 0.1
    return warm_age(right) % period == 0 or has_failed_lately


def head_count(right: Site, matrix: Array, count: int) -> int:
    """Of a sector of `count` states."""
    is_all_head = count < ALL_HEAD_UNTIL or warm_age(right) % 2 == 0 or is_thorough(right, matrix)
    return count if is_all_head else count // 3


def rotated_count(right: Site, matrix: Array, count: int, max_bond: int) -> int:
    """A third of a large sector, but all of one so far below the cap that all its states may be heavy."""
    usual = max(count // 3, min(LEAST_ROTATED, max_bond // 2))
    return min(usual * 3 // 2 if is_thorough(right, matrix) else usual, count, MOST_ROTATED)


def expected_loss(right: Site, matrix: Array, cutoff: float) -> float:
    """A low guess at the weight that a warm gate will lose. With 0, it stays in double precision.

    A gate loses in proportion to its strength, whether the cap cuts its bond or the cutoff does. The mean
    so far keeps all rounding small beside what the bond has really lost.
    """
    if right.discarded < LIGHT_FROM_LOST:
        return 0.0  # Too little to hide any rounding.
    by_strength = (effective_rank(matrix) - 1) * max(20 * right.schmidt.min() ** 2, 2e3 * cutoff)
    age = right.earlier_gates + right.clock
    mean_so_far = 2 * right.discarded / (age + 2)  # About half of a site's gates are on this bond.
    lost = float(min(by_strength, mean_so_far))
    return lost if lost > 1e-15 else 0.0  # Less than that may be only rounding.


class WarmSplit(NamedTuple):
    vectors: Array  # The rows of V†, heaviest first.
    weights: Array
    lost: float
    lag: float
    lightest: float  # The least Schmidt weight of what is kept. It can be far below all of `weights`.


def split_warm(
    weighted: Array, old_left: Array, old_right: Array, head: int, rotated: int, spare: int
) -> WarmSplit:
    """Split one component of the weighted pair, keeping as many states as before.

    The old left vectors are columns, times their Schmidt values, and the old right ones are rows. Both have
    been turned as the gate turns their qubit.
    """
    count = len(old_right)
    noise = np.random.default_rng(0).normal(size=(len(weighted), spare))

    guess = np.hstack([weighted @ old_right[:head].conj().T, old_left[:, head:], noise])
    columns = weighted.conj().T @ guess
    for two in combinations(range(rotated), 2):  # One sweep of Jacobi's method.
        directions, lengths, _ = np.linalg.svd(columns[:, two], full_matrices=False)
        columns[:, two] = directions * lengths
    vectors = np.linalg.qr(columns).Q
    weights = np.sum(abs(weighted @ vectors) ** 2, axis=0)
    order = np.argsort(-weights, kind="stable")[:count]
    vectors, weights = vectors[:, order], weights[order]

    left = weighted @ vectors
    lost = weighted - left @ vectors.conj().T
    directions, values, _ = np.linalg.svd(left, full_matrices=False)
    lag = np.sum(abs(lost.conj().T @ directions) ** 2)  # The kernel estimates this from probes.
    return WarmSplit(vectors.conj().T, weights, np.sum(abs(lost) ** 2), lag, values[-1] ** 2)


def stands_warm(found: WarmSplit, max_bond: int, cutoff: float) -> bool:
    """If not, the gate is done again in full. This is for a pair of weight 1 that is one component."""
    is_at_cap = len(found.weights) >= max_bond
    has_lost_no_better_state = is_at_cap and found.lost <= LOST_PER_LIGHTEST * found.lightest
    return bool(found.lost <= cutoff or (has_lost_no_better_state and found.lag <= LAG_PER_LOST * found.lost))
