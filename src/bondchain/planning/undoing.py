"""Hot spots that cool: circuits that hold their bonds still with negligible gates, and undo the others.

No trial shows such a bond shrink, because its cap has cut away what would be undone. But the program does.
A gate *stands* until its inverse follows, with nothing that still stands between them on either site. A bond
is taken to be as large as other bonds were when as many gates stood on them.
"""

from typing import NamedTuple

import numpy as np

from bondchain.mps.program import Program, gates_by_bond
from bondchain.mps.tensor import Array
from bondchain.protocol.placement.outlook import MOST_BITS_PER_GATE, within_neighbours

ROUNDING = 1e-14  # Of a gate's distance from the identity.
# Without negligible gates in between, the compiler has already fused a gate with its inverse.
LEAST_NEGLIGIBLE_SHARE, SAMPLED_BONDS = 0.3, 5
MOST_FOLLOWED_GATES = 100_000  # They take about half a second.


class StandingGates(NamedTuple):
    """By edge of a band, and by bond."""

    counts: Array
    has_cooled: Array  # Some gate has been undone by then.


def standing_gates(program: Program, layers: Array, cutoff: float) -> StandingGates | None:
    """None if the circuit is not of this kind."""
    if program.is_dynamic or program.header.has_fans:
        return None
    least, bond_count = max(cutoff, ROUNDING), program.site_count - 1
    sampled = np.linspace(0, bond_count - 1, SAMPLED_BONDS + 2, dtype=int)[1:-1].tolist()
    notable_count = sum(len(_notable_gates(program, bond, least)) for bond in sampled)
    if notable_count >= (1 - LEAST_NEGLIGIBLE_SHARE) * gates_by_bond(program.step_counts)[sampled].sum():
        return None
    if notable_count * bond_count > MOST_FOLLOWED_GATES * SAMPLED_BONDS:
        return None

    gates = [gate for bond in range(bond_count) for gate in _notable_gates(program, bond, least)]
    piles: list[list[tuple[int, int, Array]]] = [[] for _ in range(program.site_count)]
    done, undone = np.zeros((2, len(layers), bond_count), int)
    for gate in sorted(gates, key=lambda each: each[0]):
        layer, bond, matrix = gate
        left, right = piles[bond : bond + 2]
        is_undoing = (
            bool(left and right) and left[-1] is right[-1] and _distance(matrix @ left[-1][2]) <= least
        )
        for pile in left, right:
            if is_undoing:
                pile.pop()
            else:
                pile.append(gate)
        (undone if is_undoing else done)[layers.searchsorted(layer, "right"), bond] += 1
    return StandingGates((done - undone).cumsum(axis=0), undone.cumsum(axis=0) > 0)


def dimensions_by_standing(gates: StandingGates, seen: Array, cap: int) -> Array:
    """At all edges. `seen` has the dimensions at the first few, which hold until their bond first cools."""
    bits, standing = np.log2(seen[:, 1:-1]), gates.counts
    levels, holds = standing[: len(seen)], ~gates.has_cooled[: len(seen)]
    known_levels = np.unique(levels[holds])
    usual_bits = np.maximum.accumulate([bits[holds & (levels == level)].mean() for level in known_levels])
    slopes = [MOST_BITS_PER_GATE, *np.diff(usual_bits) / np.diff(known_levels)]
    expected = np.interp(standing, known_levels, usual_bits) + slopes[-1] * np.maximum(
        standing - known_levels[-1], 0
    )

    last = holds.sum(axis=0) - 1, np.arange(bits.shape[1])
    expected += bits[last] - expected[last]  # Each bond goes on from its own last size.
    expected[: len(seen)][holds] = bits[holds]
    expected = within_neighbours(np.pad(np.clip(expected, 0, 32), ((0, 0), (1, 1))))
    return np.asarray(np.minimum(np.exp2(expected).round(), cap))


def _notable_gates(program: Program, bond: int, least: float) -> list[tuple[int, int, Array]]:
    """The layer, the bond and the matrix of each that is further than `least` from the identity."""
    gates = []
    for _, page in program.pages_of(bond):
        steps = np.flatnonzero(page.bonds == bond)
        steps = steps[_distance(page.matrices)[page.slots[steps]] > least]
        gates += [(page.layers.item(step), bond, page.matrices[page.slots[step]]) for step in steps.tolist()]
    return gates


def _distance(matrices: Array) -> Array:
    """From the identity, whatever the phase. It is about the weight that such a gate moves."""
    return np.asarray(1 - abs(matrices.trace(axis1=-2, axis2=-1)) / 4)
