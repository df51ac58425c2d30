"""The strings of a Hamiltonian that flip the same qubits, and the bit strings that they *link*.

Only they can cancel each other. So X Z X + Y Z Y links 01 to 10 but not 00 to 11, and X (1 + Z) flips a qubit
only beside a 0. Strings that cancel anywhere are *tied*: each by itself would break what their sum keeps.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliString, PauliSum

CANCELLED = 1e-14  # Of the sizes of the weights. A sum that is smaller is rounding.
WIDEST_TABLE = 16  # In qubits.


def flipped_by(string: PauliString) -> tuple[int, ...]:
    return tuple(qubit for qubit, letter in string if letter != "Z")


def is_imaginary(string: PauliString) -> bool:
    """Two strings that flip the same qubits commute if they agree in this, and else cannot cancel."""
    return sum(letter == "Y" for _, letter in string) % 2 == 1


def by_flips(terms: Iterable[tuple[float, PauliString]]) -> dict[tuple[int, ...], PauliSum]:
    """Without the strings that flip nothing."""
    found = defaultdict[tuple[int, ...], PauliSum](list)
    for weight, string in terms:
        if weight and (flipped := flipped_by(string)):
            found[flipped].append((weight, string))
    return dict(found)


class Linking(NamedTuple):
    qubits: tuple[int, ...]  # Those on which it depends whether the strings link a bit string to another.
    table: Array  # For each value of those, with the first as the lowest bit: they do.

    @classmethod
    def of(cls, terms: PauliSum) -> "Linking | None":
        """The strings flip the same qubits. None if the table would be too large."""
        if len(terms) == 1:
            return cls((), np.ones(1, bool))
        signs = [{qubit for qubit, letter in string if letter != "X"} for _, string in terms]
        qubits = tuple(sorted(set.union(*signs) - set.intersection(*signs)))
        if len(qubits) > WIDEST_TABLE:
            return None
        values, amplitudes = np.arange(2 ** len(qubits)), np.zeros(2 ** len(qubits), complex)
        for (weight, string), own in zip(terms, signs, strict=True):
            mask = sum(1 << at for at, qubit in enumerate(qubits) if qubit in own)
            phase = 1j ** (sum(letter == "Y" for _, letter in string) % 4)
            amplitudes += weight * phase * np.where(np.bitwise_count(values & mask) % 2, -1, 1)
        return cls(qubits, abs(amplitudes) > CANCELLED * sum(abs(weight) for weight, _ in terms))

    def difference(self, one: int, other: int) -> int | None:
        """1 if these qubits differ in all that it links, as in a hop, and 0 if they agree in all."""
        if one not in self.qubits or other not in self.qubits:
            return None
        linked = np.flatnonzero(self.table)
        found = set(((linked >> self.qubits.index(one) ^ linked >> self.qubits.index(other)) & 1).tolist())
        return found.pop() if len(found) == 1 else None


def are_tied(terms: PauliSum) -> bool:
    return len(terms) > 1 and not ((links := Linking.of(terms)) and links.table.all())
