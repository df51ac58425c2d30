"""Name the charges that some gates conserve, from where their matrices have zeros.

The kernel never names a charge, so this is only for the result. A *pattern* has one bit for each entry of a
matrix that is not zero. Each qubit starts with a charge of its own. A diagonal gate leaves the charges apart,
a swap moves them, and any other gate merges those of its two wires. A merged charge is a count, U(1), if one
choice of its qubits' signs suits all its gates. Otherwise it is only a parity, Z2.
"""

from functools import cache
from itertools import product
from typing import Literal, NamedTuple

import numpy as np

from bondchain.mps.charges import Charge
from bondchain.mps.tensor import Array

MOST_GATES = 2**19  # That are followed one by one. Later gates seldom merge what so many have not.

_SPINS = np.array([[1, 1], [1, -1], [-1, 1], [-1, -1]])  # Z on each qubit of |00>, |01>, |10> and |11>.
_SAME_PARITY = np.equal.outer(_SPINS.prod(axis=1), _SPINS.prod(axis=1))


def patterns_of(is_entry: Array) -> Array:
    return np.packbits(is_entry.reshape(-1, 16), axis=1).view(">u2")[:, 0].astype(np.uint16)


_SAME_PARITY_PATTERN = patterns_of(_SAME_PARITY)[0]


def conserves_parity(patterns: Array) -> Array:
    """The gate keeps the parity of its two qubits, or always flips it."""
    return np.asarray((patterns & _SAME_PARITY_PATTERN == 0) | (patterns & ~_SAME_PARITY_PATTERN == 0))


def conserves_count(patterns: Array) -> Array:
    """Two states each stay alone, and at most the other two mix."""
    return np.asarray(conserves_parity(patterns) & (np.bitwise_count(patterns) <= 6))


class _GateEffect(NamedTuple):
    """What a gate does to the charges on its two wires."""

    kind: Literal["stay", "swap", "merge counts", "merge parities"]
    sign: int = 1  # Merged counts are Z on the left wire, plus this times Z on the right.
    left: int = 1  # The signs that the two wires have afterwards.
    right: int = 1

    @property
    def moves_nothing(self) -> bool:
        return self.kind != "swap" and (self.left, self.right) == (1, self.sign)


@cache
def _effect(pattern: int) -> _GateEffect:
    rows, columns = np.nonzero(np.unpackbits(np.array([pattern], ">u2").view(np.uint8)).reshape(4, 4))
    after, before = _SPINS[rows], _SPINS[columns]
    for left, right in product((1, -1), repeat=2):
        if np.array_equal(after * (left, right), before):
            return _GateEffect("stay", 1, left, right)
        if np.array_equal(after * (left, right), before[:, ::-1]):
            return _GateEffect("swap", 1, left, right)
    for sign, left, right in product((1, -1), repeat=3):
        if np.array_equal(after @ (left, right), before @ (1, sign)):
            return _GateEffect("merge counts", sign, left, right)
    return _GateEffect("merge parities")


def find_charges(bonds: Array, patterns: Array, site_count: int) -> tuple[Charge, ...]:
    """Of these gates, in circuit order. A qubit that never shares its charge is left out."""
    distinct = np.flatnonzero(np.bincount(patterns, minlength=1))
    actions = {pattern: _effect(pattern) for pattern in distinct.tolist()}
    if all(action.moves_nothing for action in actions.values()):  # Order and repeats then do not matter.
        keys = bonds * len(distinct) + np.searchsorted(distinct, patterns)
        bonds, places = np.divmod(np.flatnonzero(np.bincount(keys, minlength=1)), len(distinct))
        patterns = distinct[places]

    merged = _Merged(site_count)
    wires = list(range(1, site_count + 1))  # The charge on each: a qubit's number plus 1, with a sign.
    for bond, pattern in zip(bonds[:MOST_GATES].tolist(), patterns[:MOST_GATES].tolist(), strict=True):
        kind, sign, left, right = actions[pattern]
        first, second = wires[bond], sign * wires[bond + 1]
        if kind == "swap":
            first, second = second, first
        elif kind != "stay" and (first != second or kind == "merge parities"):
            first = second = merged.merge(first, second, is_count=kind == "merge counts")
        wires[bond], wires[bond + 1] = left * first, right * second
    return merged.charges()


class _Merged:
    """A union-find of signed charges."""

    def __init__(self, site_count: int) -> None:
        self._parents = list(range(site_count + 1))
        self._parities: set[int] = set()  # The roots that are not counts.

    def merge(self, first: int, second: int, is_count: bool) -> int:
        first, second = self._root(first), self._root(second)
        if abs(first) != abs(second):
            self._parents[abs(second)] = first if second > 0 else -first
        if not is_count or first == -second or abs(second) in self._parities:
            self._parities.add(abs(first))
        return first

    def charges(self) -> tuple[Charge, ...]:
        qubits: dict[int, list[int]] = {}
        for qubit in range(len(self._parents) - 1):
            qubits.setdefault(abs(self._root(qubit + 1)), []).append(qubit)
        return tuple(
            Charge("Z2" if root in self._parities else "U(1)", tuple(sharing))
            for root, sharing in qubits.items()
            if len(sharing) > 1
        )

    def _root(self, charge: int) -> int:
        root = charge
        while self._parents[abs(root)] != abs(root):
            root = self._parents[root] if root > 0 else -self._parents[-root]
        self._parents[abs(charge)] = root if charge > 0 else -root
        return root
