"""Find the measurements that are final: nothing later acts on the qubit, or reads the outcome.

Only conditions and formulas read an outcome. A copy merely hands it on, as `return` does, and so
does a readout error.
"""

from collections import ChainMap, defaultdict
from collections.abc import Iterable, Iterator, Set
from contextlib import contextmanager
from typing import NamedTuple

from bondchain.circuit.readers.classical import Cell


class Measurement(NamedTuple):
    # Its number in its branch, after those of the branches around it. So it keeps its place if a later
    # reading of the circuit finds that some other branch is never taken.
    place: tuple[int, ...]
    qubit: int


class FinalitySearch:
    """It is told of all that happens, in order."""

    def __init__(self) -> None:
        self._finals: dict[int, set[Measurement]] = defaultdict(set)  # So far, by qubit.
        self._held = ChainMap[Cell, Set[Measurement]]()  # One map for each branch that has been entered.
        self._place = [0]

    @contextmanager
    def branch(self, is_sure: bool) -> Iterator[None]:
        """In a branch, a cell holds what it was given there. Afterwards it may also hold what it had."""
        self._place[-1] += 1
        self._place.append(0)
        self._held.maps.insert(0, {})
        yield
        self._place.pop()
        for cell, outcomes in self._held.maps.pop(0).items():
            self._held[cell] = outcomes if is_sure else outcomes | self.held_by(cell)

    def measure(self, qubit: int) -> Measurement:
        self._place[-1] += 1
        self._finals[qubit].add(measurement := Measurement(tuple(self._place), qubit))
        return measurement

    def hold(self, cell: Cell, outcomes: Set[Measurement]) -> None:
        self._held[cell] = outcomes

    def held_by(self, cell: Cell) -> Set[Measurement]:
        """The measurements whose outcome it may hold, of those that are final so far."""
        return {each for each in self._held.get(cell, ()) if each in self._finals[each.qubit]}

    def touch(self, qubit: int) -> None:
        self._finals.pop(qubit, None)

    def read(self, cells: Iterable[Cell]) -> None:
        for cell in cells:
            for measurement in self.held_by(cell):
                self._finals[measurement.qubit].remove(measurement)

    def finals(self) -> set[Measurement]:
        return set().union(*self._finals.values())
