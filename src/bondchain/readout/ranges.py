"""The range of an observable: no state gives a value outside it.

Local readings take the terms of a sum from different sites, which after a cut belong to no one state. So may
terms that have light cones of their own. A probability such as n3 n4 could then come out negative. Moving it
to the nearest end of its range can only bring it nearer to the truth.

The range is exact for each group of overlapping terms that is diagonal in some product basis, or has at most
MOST_DENSE_QUBITS qubits. Any other, such as the energy of a long chain, has the sum of its parts' ranges.
That is exact if each part can be least at once, as in a sum of projectors, and close if one diagonal part
is far stronger than the rest. Otherwise it may lie some percent below the lowest state.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache, reduce

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliString, PauliSum

MOST_DENSE_QUBITS = 8  # Diagonalising that takes up to 20 ms.
WINDOW_QUBITS = 5  # Of a part of a longer group.
MOST_SPLIT_QUBITS = 2000  # Their parts take up to 0.6 s. A longer group has only the sum of its weights.
MOST_OPEN_QUBITS = 12  # In the table of a diagonal sum.
SHORT_GROUP = 64  # In terms.
# The bits of LAPACK depend on the processor. So an eigenvalue is moved outwards to a grid, unless on it.
_GRID, _ROUNDING = 2.0**-30, 2.0**-44
_DIAGONALS = {"X": (1, -1), "Y": (1, -1), "Z": (1, -1), "n": (0, 1), "h": (1, 0)}  # Each in its own basis.
_MATRICES = {letter: np.diag(each) for letter, each in _DIAGONALS.items()} | {
    "I": np.eye(2),
    "X": np.array([[0, 1], [1, 0]]),
    "Y": np.array([[0, -1j], [1j, 0]]),
    "+": np.array([[0, 1], [0, 0]]),
    "-": np.array([[0, 0], [1, 0]]),
    "j": np.array([[0, -1j], [0, 0]]),
}

Range = tuple[float, float]
_Terms = tuple[tuple[float, PauliString], ...]


class Ranges:
    """Of these observables. Each is worked out only once a value comes near enough to its ends."""

    def __init__(self, observables: Mapping[str, PauliSum]) -> None:
        self._sums = {name: terms for name, terms in observables.items() if _has_overlapping_terms(terms)}
        self._reached = {name: _surely_reached(terms) for name, terms in self._sums.items()}
        self._ranges: dict[tuple[str, bool], Range] = {}

    def clipped(self, values: dict[str, float]) -> dict[str, float]:
        """In place. The answer does not depend on what was asked before."""
        for name, (least, most) in self._reached.items():
            if least <= values[name] <= most:
                continue
            least, most = self._range(name, is_inner=True)
            if not least <= values[name] <= most:
                least, most = self._range(name, is_inner=False)
                values[name] = min(max(values[name], least), most)
        return values

    def _range(self, name: str, is_inner: bool) -> Range:
        if (name, is_inner) not in self._ranges:
            self._ranges[name, is_inner] = range_of(self._sums[name], is_inner)
        return self._ranges[name, is_inner]


def range_of(terms: PauliSum, is_inner: bool = False) -> Range:
    """An inner one lies within the other, and needs no eigenvalues."""
    constant = math.fsum(weight for weight, string in terms if not string)
    parts = [(constant, constant)]
    for group in _groups(terms):
        parts.append((_of_short_group if len(group) <= SHORT_GROUP else _of_long_group)(group, is_inner))
    least, most = zip(*parts, strict=True)
    return math.fsum(least) + 0.0, math.fsum(most) + 0.0


def _has_overlapping_terms(terms: PauliSum) -> bool:
    """Otherwise some state has all their values."""
    qubits = [qubit for _, string in terms for qubit, _ in string] if len(terms) > 1 else []
    return len(set(qubits)) < len(qubits)


def _surely_reached(terms: PauliSum) -> Range:
    """A mixed state can have one Pauli string at 1 or -1, and all others at 0."""
    weights = defaultdict[PauliString, float](float)
    for weight, string in terms:
        if any(letter not in "XYZ" for _, letter in string):
            return math.inf, -math.inf
        weights[string] += weight
    constant, largest = weights.pop((), 0.0), max(map(abs, weights.values()))
    return constant - largest, constant + largest


def _groups(terms: PauliSum) -> list[_Terms]:
    """No two share a qubit. Each numbers its own from 0, so that equal groups are worked out once."""
    leaders: dict[int, int] = {}

    def leader_of(qubit: int) -> int:
        while (leader := leaders.setdefault(qubit, qubit)) != qubit:
            leaders[qubit], qubit = leaders[leader], leader
        return qubit

    for _, string in terms:
        for qubit, _ in string[1:]:
            leaders[leader_of(qubit)] = leader_of(string[0][0])
    by_leader = defaultdict[int, PauliSum](list)
    for weight, string in terms:
        if string:
            by_leader[leader_of(string[0][0])].append((weight, string))
    groups = []
    for own in by_leader.values():
        numbers = {qubit: at for at, qubit in enumerate(sorted({q for _, string in own for q, _ in string}))}
        groups.append(tuple((w, tuple((numbers[q], letter) for q, letter in string)) for w, string in own))
    return groups


def _range_of_group(terms: _Terms, is_inner: bool) -> Range:
    bases = {(qubit, "Z" if letter in "nh" else letter) for _, string in terms for qubit, letter in string}
    count, scale = max(bases)[0] + 1, math.fsum(abs(weight) for weight, _ in terms)
    is_diagonal = len(bases) == count and all(letter in _DIAGONALS for _, letter in bases)
    if is_diagonal and (found := _range_of_diagonal(terms, count)):
        return found
    if not scale:
        return 0.0, 0.0
    if count > MOST_SPLIT_QUBITS:
        return -scale, scale
    if is_inner:
        return _range_of_basis_states(terms, count)
    if count > MOST_DENSE_QUBITS:
        return _range_by_parts(terms, count)
    return _range_of_dense(terms, count, scale)


# Each member of a sweep asks again. The terms are the keys, so only few long groups are remembered.
_of_short_group, _of_long_group = lru_cache(4096)(_range_of_group), lru_cache(64)(_range_of_group)


def _range_by_parts(terms: _Terms, count: int) -> Range:
    """The narrower of two splits: into windows, and into the terms along Z and windows of the rest."""
    along_z = tuple(term for term in terms if all(letter in "Znh" for _, letter in term[1]))
    least, most = _range_by_windows(terms)
    if along_z and (of_z := _range_of_diagonal(along_z, count)):
        rest = _range_by_windows([term for term in terms if any(each not in "Znh" for _, each in term[1])])
        least, most = max(least, of_z[0] + rest[0]), min(most, of_z[1] + rest[1])
    return least, most


def _range_by_windows(terms: Iterable[tuple[float, PauliString]]) -> Range:
    """Each window shares its last qubit with the next. A term that fits none is a part by itself."""
    parts, stride = defaultdict[object, PauliSum](list), WINDOW_QUBITS - 1
    for weight, string in terms:
        window = string[0][0] // stride
        fits = string[-1][0] <= (window + 1) * stride
        parts[window if fits else tuple(qubit for qubit, _ in string)].append((weight, string))
    ranges = [(0.0, 0.0)]
    for part in parts.values():
        size = math.fsum(abs(weight) for weight, _ in part)
        ranges.append(range_of(part) if len(part[0][1]) <= WINDOW_QUBITS else (-size, size))
    least, most = zip(*ranges, strict=True)
    return math.fsum(least), math.fsum(most)


def _range_of_basis_states(terms: _Terms, count: int) -> Range:
    """Of those of X, Y or Z on all qubits. In such a state, a string with another Pauli has the mean 0."""
    if any(letter not in "XYZ" for _, string in terms for _, letter in string):
        return math.inf, -math.inf
    parts = (tuple(term for term in terms if all(each == basis for _, each in term[1])) for basis in "XYZ")
    found = [own for part in parts if part and (own := _range_of_diagonal(part, count))]
    return min((least for least, _ in found), default=0.0), max((most for _, most in found), default=0.0)


def _range_of_dense(terms: _Terms, count: int, scale: float) -> Range:
    unit, matrix = 2.0 ** math.frexp(scale)[1], np.zeros((2**count, 2**count), complex)
    for weight, string in terms:
        rows, columns, entries = np.zeros(1, int), np.zeros(1, int), np.array([weight / unit])
        for letter in map(dict(string).get, range(count), "I" * count):
            at = _MATRICES[letter].nonzero()
            rows, columns = (
                np.add.outer(2 * old, new).ravel() for old, new in ((rows, at[0]), (columns, at[1]))
            )
            entries = np.outer(entries, _MATRICES[letter][at]).ravel()
        matrix[rows, columns] += entries
    matrix = (matrix + matrix.conj().T) / 2
    least, *_, most = np.linalg.eigvalsh(matrix if matrix.imag.any() else matrix.real).tolist()
    return (
        math.floor((least + _ROUNDING) / _GRID) * _GRID * unit,
        math.ceil((most - _ROUNDING) / _GRID) * _GRID * unit,
    )


def _range_of_diagonal(terms: _Terms, count: int) -> Range | None:
    """Qubit by qubit, with a table of the best so far for each state of those that later terms still need."""
    ending_at, needed_until = defaultdict[int, PauliSum](list), list(range(count))
    for weight, string in terms:
        ending_at[last := string[-1][0]].append((weight, string))
        for qubit, _ in string:
            needed_until[qubit] = max(needed_until[qubit], last)
    table: Array = np.zeros(2)  # [the sum or its negative, each open qubit]: the least that it can be.
    open_qubits: list[int] = []
    for qubit in range(count):
        open_qubits.append(qubit)
        if len(open_qubits) > MOST_OPEN_QUBITS:
            return None
        table = np.stack([table, table], axis=-1)
        for weight, string in ending_at[qubit]:
            letters = dict(string)
            factors = [_DIAGONALS[letters[each]] if each in letters else (1,) for each in open_qubits]
            table += reduce(np.multiply.outer, factors, np.array([weight, -weight]))
        table = table.min(tuple(at for at, each in enumerate(open_qubits, 1) if needed_until[each] == qubit))
        open_qubits = [each for each in open_qubits if needed_until[each] > qubit]
    return float(table[0]), float(-table[1])
