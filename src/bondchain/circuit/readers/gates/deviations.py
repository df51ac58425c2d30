"""How far the definitions that were kept are from the numbers of their gates. Error bars count that.

A definition is checked deep inside blocks and modifiers, and only once however often its gate is called.
So the check notes what it finds for whoever is collecting, and a `Gate` notes its own again at each call.
A synthesis that hides a conserved count from the compiler is noted in the same way, for a warning.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np

from bondchain.circuit.readers.gates import synthesis
from bondchain.mps.basis import MOST_DISTANCE
from bondchain.mps.tensor import Array

_collecting = ContextVar["Collected | None"]("collecting", default=None)


class Collected:
    total: float = 0.0
    hides_a_count: bool = False


@contextmanager
def collected() -> Iterator[Collected]:
    """The deviations that are noted meanwhile go here alone."""
    token = _collecting.set(found := Collected())
    try:
        yield found
    finally:
        _collecting.reset(token)
        if outer := _collecting.get():
            outer.hides_a_count |= found.hides_a_count


def note(deviation: float) -> None:
    if deviation and (found := _collecting.get()):
        found.total = min(found.total + deviation, MOST_DISTANCE)


def note_synthesis(matrix: Array) -> None:
    """A wide gate may move ones between its qubits and keep their number. Its parts do not keep it."""
    if len(matrix) > 4 and (found := _collecting.get()):
        ones = np.array([state.bit_count() for state in range(len(matrix))])
        rows, columns = np.nonzero(abs(matrix) > synthesis.TOLERANCE)
        found.hides_a_count |= bool(np.array_equal(ones[rows], ones[columns]) and np.any(rows != columns))


def may_keep(found: Array, wanted: Array, probe: Array, tolerance: float = synthesis.TOLERANCE) -> bool:
    """Is what a definition makes of the probe near enough? If so, its deviation is noted.

    All of that may lie in the column of which the probe has least. Mere rounding is not noted.
    """
    distance = float(np.linalg.norm(found - wanted))
    if synthesis.NEGLIGIBLE < distance <= tolerance:
        note(distance / float(abs(probe).min()))
    return distance <= tolerance
