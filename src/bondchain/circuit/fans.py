"""Find the layers of distant diagonal gates that are fans (mps/fans.py), and so need no routing.

A diagonal gate is a phase on each of its qubits, and a phase z[i, j] where both are 1. A layer of them is
two sweeps of fans if z[i, j] = from_left[j] * from_right[i] for all i < j that are not neighbours. The
electric term of the lattice Schwinger model is such a layer, and so is any uniform ZZ between all pairs.

1. `take_fans` puts a barrier in the place of each such layer. The other passes keep qubit i on site i there.
2. `put_back` proves on their gates that each sector will have a definite count of ones, and turns those
   barriers into sweeps. If it cannot, the circuit is compiled again as it was written.

All products are of Python's own numbers, which round alike on every processor.
See journal/compiler/fans.md.
"""

import math
from collections import defaultdict
from itertools import combinations, product
from typing import NamedTuple

import numpy as np

from bondchain.circuit.operations import NONE, Operations, RoutedGates, first_equal
from bondchain.circuit.options import CompileOptions
from bondchain.mps.allowances import DEVIATION_IN_ALL
from bondchain.mps.fans import LEFT, NO_FAN, RIGHT
from bondchain.mps.tensor import Array

ROUNDING = 4e-15  # Our own fusing of gates leaves up to so much in an entry or in a phase.
MOST_DEVIATION = 1e-12  # Of one pair's phase from its fans'. Large angles round by more than ROUNDING.
LEAST_SHARE_OF_PAIRS = 1 / 8  # A layer with fewer distant gates is not worth a look at every pair.
NOT_DIAGONAL = -1

_ONES = np.array([0, 1, 1, 2])  # In |00>, |01>, |10> and |11>.
_Pair = tuple[int, int]


class Fan(NamedTuple):
    bond: int
    side: int
    phase: complex


class Fanned(NamedTuple):
    operations: Operations
    sweeps: list[list[Fan] | None]  # For each of its barriers. None for one that the circuit had before.


class _Fit(NamedTuple):
    steps: list[Fan]
    leftovers: dict[_Pair, complex]  # The phases that neighbours have beyond those of the fans.
    deviation: float


def take_fans(fused: Operations, site_count: int) -> Fanned | None:
    """None unless the fans would spare most of the circuit's swaps."""
    distance = _distances(fused.rows)
    least_gates = max(3, LEAST_SHARE_OF_PAIRS * math.comb(site_count, 2))
    if np.count_nonzero(distance) < least_gates:
        return None
    flips = _flips_before_diagonals(fused.matrices)
    is_candidate = (flips != NOT_DIAGONAL)[fused.rows[:, 2]] & (distance > 0)
    firsts, seconds, _ = fused.rows[is_candidate].astype(np.int64).T
    if len(np.unique(firsts * site_count + seconds)) < least_gates:
        return None

    written = _Writer(fused.matrices)
    rows, allowance = _with_flips_apart(fused.rows, flips, written), DEVIATION_IN_ALL
    is_diagonal = (_flips_before_diagonals(np.array(written.matrices)) == 0).tolist()
    for others, layer in _in_stages(rows, is_diagonal, site_count):
        written.add_rows(others)
        is_large = sum(second - first > 1 for first, second, _ in layer) >= least_gates
        lone, pairs = _phases_of(layer, written.matrices) if is_large else ({}, {})
        if is_large and (fit := _fit(pairs, site_count)) and fit.deviation <= allowance:
            allowance -= fit.deviation
            written.add_fans(fit, lone)
        else:
            written.add_rows(layer)
    left = np.array(written.rows, np.int32)
    if 2 * _distances(left).sum() >= distance.sum():
        return None
    return Fanned(Operations(left, np.array(written.matrices)), written.sweeps)


def put_back(
    gates: RoutedGates, sweeps: list[list[Fan] | None], site_count: int, options: CompileOptions
) -> tuple[RoutedGates, Array] | None:
    """The gates with the fans among them, and the side of each. A fan's matrix is its controlled phase."""
    barriers = list(zip(gates.barriers.tolist(), sweeps, strict=True))
    places = np.array([place for place, steps in barriers for _ in steps or ()], int)
    if not _keeps_counts_definite(gates.first(places.max(initial=0)), site_count, options):
        return None
    steps = [step for _, steps in barriers for step in steps or ()]
    matrices = np.array([np.diag([1, 1, 1, step.phase]) for step in steps], complex).reshape(-1, 4, 4)
    steps_before = np.cumsum([len(steps or ()) for steps in sweeps])
    return (
        RoutedGates(
            np.insert(gates.bonds, places, [step.bond for step in steps]),
            np.insert(gates.numbers, places, len(gates.matrices) + first_equal(matrices)),
            np.concatenate([gates.matrices, matrices]),
            (gates.barriers + steps_before)[[steps is None for steps in sweeps]],
        ),
        np.insert(np.full(len(gates.bonds), NO_FAN, np.uint8), places, [step.side for step in steps]),
    )


def _keeps_counts_definite(gates: RoutedGates, site_count: int, options: CompileOptions) -> bool:
    """Does each gate change the count of ones by a fixed number, as the exact zeros of its matrix show?

    Without a saved state, a qubit before its first gate is 0 or 1, and that number may depend on which.
    """
    firsts, indices = gates.first_on_sites(site_count), np.arange(len(gates.bonds))
    fresh_masks = 2 * (firsts[gates.bonds] == indices) + (firsts[gates.bonds + 1] == indices)
    fresh_masks *= options.start is None
    for mask, values in product(range(4), range(1 if options.starts_from_zero else 4)):
        matrices = gates.matrices[np.unique(gates.numbers[fresh_masks == mask])]
        is_entry = (matrices != 0) & (np.arange(4) & mask == values & mask)
        changes = np.broadcast_to(_ONES[:, None] - _ONES, is_entry.shape)
        most, least = (
            changes.max((1, 2), where=is_entry, initial=-2),
            changes.min((1, 2), where=is_entry, initial=2),
        )
        if np.any(most != least):
            return False
    return True


def _distances(rows: Array) -> Array:
    """How many qubits lie between those of each gate. After fusing, the lower one is the first."""
    return np.asarray(np.maximum(0, rows[:, 1] - rows[:, 0] - 1))


def _flips_before_diagonals(matrices: Array) -> Array:
    """For each matrix that is diagonal after X gates: 2 if the first qubit has one, plus 1 for the second."""
    flips, is_entry = (
        np.full(len(matrices), NOT_DIAGONAL),
        np.maximum(abs(matrices.real), abs(matrices.imag)) > ROUNDING,
    )
    for mask in range(4):
        flips[~np.any(is_entry & (np.arange(4)[:, None] != np.arange(4) ^ mask), axis=(1, 2))] = mask
    return flips


class _Writer:
    """The circuit without its fans."""

    def __init__(self, matrices: Array) -> None:
        self.matrices = list(matrices)
        self.rows: list[list[int]] = []
        self.sweeps: list[list[Fan] | None] = []

    def row_of(self, first: int, second: int, matrix: Array) -> list[int]:
        self.matrices.append(np.zeros((4, 4), complex))
        self.matrices[-1][: len(matrix), : len(matrix)] = matrix
        return [first, second, len(self.matrices) - 1]

    def add_rows(self, rows: list[list[int]]) -> None:
        self.rows += rows
        self.sweeps += [None for first, _, _ in rows if first == NONE]

    def add_fans(self, fit: _Fit, lone: dict[int, list[complex]]) -> None:
        """What is left of the layer goes on the side where it has gates to be fused with."""
        rest = [self.row_of(qubit, NONE, np.diag(phases)) for qubit, phases in lone.items()]
        rest += [self.row_of(*pair, np.diag([1, 1, 1, phase])) for pair, phase in fit.leftovers.items()]
        follows_a_gate = bool(self.rows) and self.rows[-1][1] != NONE
        self.rows += [*rest, [NONE, NONE, 0]] if follows_a_gate else [[NONE, NONE, 0], *rest]
        self.sweeps.append(fit.steps)


def _with_flips_apart(fused: Array, flips: Array, written: _Writer) -> list[list[int]]:
    """The X gates that prepare a state have been fused into whichever gates follow them."""
    rows = []
    for first, second, number in fused.tolist():
        if second == NONE or (mask := flips.item(number)) <= 0:
            rows.append([first, second, number])
            continue
        flipped = [qubit for qubit, bit in ((first, 2), (second, 1)) if mask & bit]
        rows += [written.row_of(qubit, NONE, np.eye(2)[::-1]) for qubit in flipped]
        rows.append(written.row_of(first, second, written.matrices[number][:, np.arange(4) ^ mask]))
    return rows


def _in_stages(
    rows: list[list[int]], is_diagonal: list[bool], site_count: int
) -> list[tuple[list[list[int]], list[list[int]]]]:
    """The same circuit, as other gates and a layer of diagonal gates in turn: the even and the odd stages."""
    stages, reached = [], [0] * site_count
    for first, second, number in rows:
        qubits = range(site_count) if first == NONE else (first, max(first, second))
        stage = max(reached[qubit] for qubit in qubits)
        if first == NONE:
            stage += 2 - stage % 2
        elif not is_diagonal[number]:
            stage += stage % 2
        elif second - first > 1:
            stage |= 1
        for qubit in qubits:
            reached[qubit] = stage
        stages.append(stage)

    # Going backwards, the diagonal gates of neighbours join the layer that follows them, if they can.
    by_stage: list[list[list[int]]] = [[] for _ in range((max(stages) | 1) + 1)]
    reached = [len(by_stage)] * site_count
    for row, stage in zip(reversed(rows), reversed(stages), strict=True):
        first, second, number = row
        qubits = range(site_count) if first == NONE else (first, max(first, second))
        may_wait = first != NONE and is_diagonal[number] and all(reached[each] > stage for each in qubits)
        for qubit in qubits:
            reached[qubit] = stage | may_wait
        by_stage[stage | may_wait].append(row)
    return [(by_stage[even][::-1], by_stage[even + 1][::-1]) for even in range(0, len(by_stage), 2)]


def _phases_of(
    layer: list[list[int]], matrices: list[Array]
) -> tuple[dict[int, list[complex]], dict[_Pair, complex]]:
    """Those of each qubit at 0 and at 1, and that of each pair where both are 1."""
    lone: dict[int, list[complex]] = defaultdict(lambda: [1 + 0j, 1 + 0j])
    pairs: dict[_Pair, complex] = {}
    for first, second, number in layer:
        at_00, at_01, at_10, at_11 = matrices[number].diagonal().tolist()
        lone[first][0] *= at_00
        lone[first][1] *= at_01 if second == NONE else at_10
        if second != NONE:
            lone[second][1] *= at_01 / at_00
            pairs[first, second] = pairs.get((first, second), 1) * (at_00 * at_11 / (at_01 * at_10))
    return lone, pairs


def _fit(pairs: dict[_Pair, complex], site_count: int) -> _Fit | None:
    """The fans are read off the first and the last qubit's phases, and then compared with every pair's."""
    last, corner = site_count - 1, pairs.get((0, site_count - 1), 1)
    with_first = [1, 1, *(pairs.get((0, qubit), 1) for qubit in range(2, site_count))]
    with_last = [*(pairs.get((qubit, last), 1) for qubit in range(last - 1)), 1, 1]

    def without_corner(phases: list[complex]) -> list[complex]:
        return [_snapped(phase / corner) for phase in phases]

    # Both lists have the phase between those two qubits. Without it, one of them may need no sweep.
    from_left, from_right = min(
        (with_first, [*without_corner(with_last[:-2]), 1, 1]),
        ([1, 1, *without_corner(with_first[2:])], with_last),
        key=lambda both: len(_steps(*both)),
    )
    if set(from_left) != {1}:  # The first step of a sweep has only one pair, so it can take any phase.
        from_left[1] = pairs.get((0, 1), 1) / from_right[0]
    if set(from_right) != {1}:
        from_right[-2] = pairs.get((last - 1, last), 1) / from_left[-1]
    leftovers, deviation = {}, 0.0
    for first, second in combinations(range(site_count), 2):
        rest = pairs.get((first, second), 1) / (from_left[second] * from_right[first])
        if _snapped(rest) == 1:
            deviation += max(0, _distance_from_one(rest) - ROUNDING)
        elif second == first + 1:
            leftovers[first, second] = rest
        else:
            return None
    return _Fit(_steps(from_left, from_right), leftovers, deviation)


def _steps(from_left: list[complex], from_right: list[complex]) -> list[Fan]:
    """Each sweep ends with its last fan that does anything."""
    bonds = range(len(from_left) - 1)
    sweeps = (
        [Fan(bond, LEFT, from_left[bond + 1]) for bond in bonds],
        [Fan(bond, RIGHT, from_right[bond]) for bond in reversed(bonds)],
    )
    for sweep in sweeps:
        while sweep and sweep[-1].phase == 1:
            sweep.pop()
    return sweeps[0] + sweeps[1]


def _snapped(phase: complex) -> complex:
    return 1 if _distance_from_one(phase) <= MOST_DEVIATION else phase


def _distance_from_one(phase: complex) -> float:
    return max(abs(phase.real - 1), abs(phase.imag))
