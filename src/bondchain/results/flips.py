"""How far one shot with a rare event may be from the others, in an observable: see mixture.py.

The event is taken to change the sign of Pauli strings. Those of an ordinary sum add in squares. But a product
of projectors or of ladder operators is many light strings that rise and fall together, and an error on one
qubit flips half of them. So the strings of a *family*, which can all have definite values at once, add in
full where one error flips them. To add all strings so would be far too wide for a sum of fermions' hops.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from itertools import combinations

from bondchain.readout.request import MAX_TERMS, Factor, PauliString, PauliSum, parse_observables
from bondchain.results.units import unit_of

_MOST_FACTORS = MAX_TERMS.bit_length() - 1  # No product of more projectors can be written out.
_AS_PAULI = {"X": "X", "Y": "Y"} | dict.fromkeys("Znh", "Z") | dict.fromkeys("+-j", "X")  # See ladders.py.


@lru_cache(maxsize=2)  # Every join of shots asks for the same.
def squared_jumps(
    texts: tuple[str, ...], qubit_count: int, counts_joint_flips: bool
) -> dict[str, tuple[float, float]]:
    """By the keys that a result has: the square of the jump in a unit (units.py), and that unit.

    Callers share the answer, and must not change it.
    """
    jumps = {}
    for name, terms in parse_observables(texts, qubit_count).items():
        sizes = [(abs(weight), string) for weight, string in terms if string and weight]
        unit = float(unit_of(max((size for size, _ in sizes), default=0.0)))
        sizes = [(size / unit, string) for size, string in sizes]
        square = math.fsum(4 * size**2 for size, _ in sizes)
        if counts_joint_flips and len(sizes) > 1:
            square = max(square, _of_worst_error(sizes))
        jumps[name] = square, unit
    return jumps


def _of_worst_error(sizes: PauliSum) -> float:
    """The most for any Pauli error on one qubit. Families add in squares."""
    squares = defaultdict[Factor, float](float)
    for family in _families(sizes):
        flipped = defaultdict[Factor, float](float)
        for size, string in family:
            for qubit, letter in string:
                for error in "XYZ".replace(letter, ""):
                    flipped[qubit, error] += size
        for place, total in flipped.items():
            squares[place] += 4 * total * total
    return max(squares.values())


def _families(sizes: PauliSum) -> Iterable[PauliSum]:
    """Those of one product of ladder operators have their X or Y on the same qubits."""
    if _come_from_few_commuting(string for _, string in sizes):
        return [sizes]
    families = defaultdict[tuple[int, ...], PauliSum](list)
    for size, string in sizes:
        families[tuple(qubit for qubit, letter in string if _AS_PAULI[letter] != "Z")].append((size, string))
    return families.values()


def _come_from_few_commuting(strings: Iterable[PauliString]) -> bool:
    """Are all products of a few strings that commute, as in the projector on a stabiliser state?"""
    places, generators = dict[int, int](), list[int]()  # A string is a mask, with two bits for each qubit.
    for string in strings:
        mask = 0
        for qubit, letter in string:
            mask |= " XZY".index(_AS_PAULI[letter]) << 2 * places.setdefault(qubit, len(places))
        for generator in generators:
            mask = min(mask, mask ^ generator)
        if mask:
            generators.append(mask)
            if len(generators) > _MOST_FACTORS:
                return False
    xs = 4 ** len(places) // 3
    return not any(((a & b >> 1 ^ b & a >> 1) & xs).bit_count() % 2 for a, b in combinations(generators, 2))
