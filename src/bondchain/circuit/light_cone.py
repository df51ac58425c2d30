"""Leave out the gates that cannot affect the observables, and the qubits that then have nothing to do.

Carry an observable backwards through the circuit, as O -> G†OG. A gate that commutes with it changes nothing.
We do not follow O itself, but only which Pauli *letters* it may have on each qubit. A gate commutes with it
if, on each of the gate's qubits, one of the two has no letter, or both have the same single letter.
Any other gate is kept, and adds its letters to the observable's.

    letters      0    1    2    3
    Z0           Z                    what is read
    rx(0)        XZ                   kept
    rzz(0, 1)    XZ   Z               kept
    rzz(1, 2)    XZ   Z               left out: only Z meets Z
    rx(3)        XZ   Z               left out, and so are the qubits 2 and 3

So a round of commuting gates widens the cone by one qubit, in whatever order they were written. Letters are
only ever added, so the gates that are kept also serve any earlier reading of the same observables.

Groups of terms may get cones of their own (cone_groups.py), which then lie side by side on one chain.
"""

from collections.abc import Callable
from functools import cache
from typing import NamedTuple

import numpy as np

from bondchain.circuit.cone_groups import group_terms
from bondchain.circuit.operations import NONE, Operations, fuse
from bondchain.mps.program import ConeLetters
from bondchain.mps.tensor import Array
from bondchain.readout.request import LETTER_BITS, all_letters

ROUNDING = 1e-15  # A letter with no more weight than this in a gate is taken to be absent.
# Beyond any of these limits, all terms share one cone. They keep compiling to seconds, and results small.
MOST_TERMS, MOST_VISITS, MOST_GATES_IN_CONES = 10_000, 3 * 10**7, 10**6
MOST_SITES, MOST_SITES_IN_A_SERIES = 50_000, 2**21

_CLASHES = [
    [bool(own and other) and not (own == other and own in LETTER_BITS.values()) for other in range(8)]
    for own in range(8)
]


class Cones(NamedTuple):
    operations: Operations  # The gates that matter, on the qubits that are kept, numbered anew.
    qubits: tuple[int, ...]  # Their old numbers. In cone k, k times the circuit's qubit count is added.
    letters: tuple[ConeLetters, ...]  # What each cone serves. Empty if there is only one.


def light_cones(
    operations: Operations,
    terms: list[ConeLetters],
    qubit_count: int,
    may_split: bool,
    keeps_all_qubits: bool = False,
) -> Cones:
    """The circuit must not be fused yet, as that would hide which gates commute. Its barriers stay.

    A start state may have entangled all its qubits. A run from one keeps them all, and loses only gates.
    """
    operations = _with_sandwiches_fused(operations)
    backwards = _backwards(operations)
    shared = _cones_of(backwards, [all_letters(terms)], qubit_count)(0)
    if keeps_all_qubits:
        every_qubit = tuple((qubit, 0) for qubit in range(qubit_count))
        return Cones(*_side_by_side(operations, [shared], [every_qubit], qubit_count), ())
    is_kept = np.isin(backwards[0], shared)
    if may_split and (cones := _cone_of_each([each[is_kept] for each in backwards], terms, qubit_count)):
        groups = group_terms(operations.rows, cones) or []
        letters = [all_letters([terms[term] for term in group.terms]) for group in groups]
        if groups:
            found = _side_by_side(operations, [group.gates for group in groups], letters, qubit_count)
            point_count = 1 + int(np.sum(operations.rows[:, 0] == NONE))
            if len(found[1]) <= min(MOST_SITES, MOST_SITES_IN_A_SERIES // point_count):
                return Cones(*found, tuple(letters))
    return Cones(*_side_by_side(operations, [shared], [all_letters(terms)], qubit_count), ())


def rows_in_cone(operations: Operations, letters: ConeLetters, qubit_count: int) -> Array:
    """The numbers of the rows that matter, ascending. A blank matrix never does."""
    return _cones_of(_backwards(operations), [letters], qubit_count)(0)


def _cone_of_each(backwards: list[Array], terms: list[ConeLetters], qubit_count: int) -> list[Array]:
    """A term's cone is that of all its factors. Empty if there is one term, or if they would be too large."""
    factors, room = sorted({factor for term in terms for factor in term}), MOST_GATES_IN_CONES
    if not 1 < len(terms) <= MOST_TERMS or len(factors) * len(backwards[0]) > MOST_VISITS:
        return []
    cone_of = _cones_of(backwards, [(factor,) for factor in factors], qubit_count)
    numbers, cones = {factor: number for number, factor in enumerate(factors)}, []
    for term in terms:
        cones.append(np.unique(np.concatenate([cone_of(numbers[factor]) for factor in term])))
        if (room := room - len(cones[-1])) < 0:
            return []
    return cones


def _side_by_side(
    operations: Operations, cones: list[Array], letters: list[ConeLetters], qubit_count: int
) -> tuple[Operations, tuple[int, ...]]:
    """Each cone gets qubits of its own, so that one run serves them all."""
    places = np.concatenate(cones)
    rows = operations.rows[places]
    is_wire = rows[:, :2] != NONE
    rows[:, :2] += is_wire * np.repeat(qubit_count * np.arange(len(cones)), list(map(len, cones)))[:, None]
    read = [qubit_count * cone + qubit for cone, own in enumerate(letters) for qubit, _ in own]
    qubits = np.union1d(rows[:, :2][is_wire], read or [0])  # Even for the identity, a chain needs a site.

    # Two barriers with no gate between them would be one point of a series. So an identity stands in.
    is_barrier = operations.rows[:, 0] == NONE
    steps = np.cumsum(is_barrier)
    has_lost_all = ~is_barrier & ~np.isin(steps, steps[places])
    stand_ins = np.flatnonzero(has_lost_all & ~np.append(False, has_lost_all[:-1]))
    identities = np.tile([qubits[0], NONE, len(operations.matrices)], (len(stand_ins), 1))
    matrices = np.concatenate([operations.matrices, [np.diag([1, 1, 0, 0])]])

    places = np.concatenate([places, stand_ins, np.flatnonzero(is_barrier)])
    rows = np.concatenate([rows, identities, operations.rows[is_barrier]], dtype=np.int32)
    rows = rows[np.argsort(places, kind="stable")]
    rows[:, :2] = np.where(rows[:, :2] == NONE, NONE, np.searchsorted(qubits, rows[:, :2]))
    return Operations(rows, matrices), tuple(qubits.tolist())


def among(kept_qubits: tuple[int, ...], order: tuple[int, ...]) -> tuple[int, ...]:
    """An order of the kept qubits, in their old numbers. The empty order is the ascending one."""
    return tuple(kept_qubits[each] for each in order) or kept_qubits


def _with_sandwiches_fused(operations: Operations) -> Operations:
    """A *sandwich* is three gates in a row such as cx, rz, cx. As one `rzz` it commutes with far more."""
    rows = operations.rows.copy()
    before, filling, after = rows[:-2], rows[1:-1], rows[2:]
    has_one_pair = (before[:, 1] != NONE) & np.all(before[:, :2] == after[:, :2], axis=1)
    is_filled = (filling[:, 1] == NONE) & np.any(filling[:, :1] == before[:, :2], axis=1)
    starts = np.flatnonzero(has_one_pair & is_filled)
    starts = starts[~np.isin(starts - 2, starts)]  # Two sandwiches must not share a gate.
    if len(starts) == 0:
        return operations

    # Sandwich k moves to the qubits 2k and 2k + 1, so that it is fused with nothing else.
    apart = rows[starts[:, None] + np.arange(3)]
    wires = apart[:, :, :2]
    moved = 2 * np.arange(len(starts))[:, None, None] + (wires != wires[:, :1, :1])
    apart[:, :, :2] = np.where(wires == NONE, NONE, moved)
    fused = fuse(Operations(apart.reshape(-1, 3), operations.matrices), 2 * len(starts))
    assert len(fused.rows) == len(starts), "a sandwich did not become one gate"
    rows[starts[fused.rows[:, 0] // 2], 2] = fused.rows[:, 2] + len(operations.matrices)
    rows = np.delete(rows, np.append(starts + 1, starts + 2), axis=0)
    return Operations(rows, np.concatenate([operations.matrices, fused.matrices]))


def _backwards(operations: Operations) -> list[Array]:
    """From the last row to the first: its number, its two qubits, and its letters on each."""
    rows, matrices = operations.rows[::-1], operations.matrices
    firsts, seconds, numbers = rows.T
    by_qubit = matrices.reshape(-1, 2, 2, 2, 2)  # The two qubits going out, and then going in.
    of_lone_qubit = _letters(matrices[:, :2, :2])[numbers] * (firsts != NONE)
    of_first = np.where(seconds == NONE, of_lone_qubit, _letters(by_qubit.transpose(0, 1, 3, 2, 4))[numbers])
    of_second = _letters(by_qubit.transpose(0, 2, 4, 1, 3))[numbers] * (seconds != NONE)
    return [np.arange(len(rows), dtype=np.int32)[::-1], firsts, seconds, of_first, of_second]


def _cones_of(backwards: list[Array], reads: list[ConeLetters], qubit_count: int) -> Callable[[int], Array]:
    """From a place in `reads`, the result gives the numbers of the rows that matter to it, ascending.

    One pass follows them all: a set of them is an integer, with one bit for each.
    """
    # By qubit and letters: those that have been given these letters, and those that clash with them.
    # The last qubit is NONE, which gets none.
    given, clashing = ([[0] * len(_CLASHES) for _ in range(qubit_count + 1)] for _ in range(2))

    def give(chosen: int, qubit: int, letters: int) -> None:
        given[qubit][letters] |= chosen
        for others, is_clash in enumerate(_CLASHES[letters]):
            if is_clash:
                clashing[qubit][others] |= chosen

    for number, read in enumerate(reads):
        for qubit, letters in read:
            give(1 << number, qubit, letters)
    kept, width = bytearray(), (len(reads) + 7) // 8
    for first, second, on_first, on_second in zip(*(each.data for each in backwards[1:]), strict=True):
        affected = clashing[first][on_first] | clashing[second][on_second]
        kept += affected.to_bytes(width, "little")
        if affected and affected & given[first][on_first] & given[second][on_second] != affected:
            give(affected, first, on_first)
            give(affected, second, on_second)
    bits = np.frombuffer(kept, np.uint8).reshape(-1, width).T.copy()
    return cache(lambda number: backwards[0][bits[number // 8] & (1 << number % 8) != 0][::-1])


def _letters(blocks: Array) -> Array:
    """The letters that each gate has on one qubit, from blocks[gate, going out, going in, ...]."""
    parts = {
        "X": blocks[:, 0, 1] + blocks[:, 1, 0],
        "Y": blocks[:, 0, 1] - blocks[:, 1, 0],
        "Z": blocks[:, 0, 0] - blocks[:, 1, 1],
    }
    letters = np.zeros(len(blocks), np.uint8)
    for letter, part in parts.items():
        is_present = np.maximum(abs(part.real), abs(part.imag)) > ROUNDING
        letters[is_present.any(axis=tuple(range(1, part.ndim)))] |= LETTER_BITS[letter]
    return letters
