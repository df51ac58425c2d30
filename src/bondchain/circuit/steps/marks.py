"""The marked places of a circuit. A *place* is a number of gates that come before it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.circuit.operations import NONE, Operations, Repeat
from bondchain.mps.tensor import Array

_NO_PLACES = np.empty(0, np.intp)


class Marks(NamedTuple):
    """Each array has rising places. The first two are the user's, and adding.py fills in the rest."""

    barriers: Array
    loop_ends: Array  # Between the passes of a loop that holds all of the circuit's two-qubit gates.
    step_ends: Array = _NO_PLACES  # No gate may cross these.
    points: Array = _NO_PLACES  # Those of them, or of the barriers, at which the state is read.
    # These two say what the points stand for, as in the program's header.
    every_layers: int | None = None
    every_barriers: int = 1
    ends_between_points: bool = False
    is_only_a_kick: bool = False


def take_marks(operations: Operations, repeats: Sequence[Repeat]) -> tuple[Operations, Marks]:
    """The gates without the barriers, and the user's marks among them."""
    is_barrier = operations.rows[:, 0] == NONE
    barrier_rows, end_rows = np.flatnonzero(is_barrier), _loop_ends(operations.rows, repeats)
    barriers, loop_ends = (rows - np.searchsorted(barrier_rows, rows) for rows in (barrier_rows, end_rows))
    if len(barriers):
        operations = Operations(operations.rows.compress(~is_barrier, axis=0), operations.matrices)
    return operations, Marks(barriers, loop_ends)


def _loop_ends(rows: Array, repeats: Sequence[Repeat]) -> Array:
    """A loop with two-qubit gates outside it may be out of step, as when it stands between two half steps."""
    if repeats and len(pairs := np.flatnonzero(rows[:, 1] != NONE)):
        for start, stop, pass_count, inner_ends in repeats:
            if start <= pairs[0] and pairs[-1] < stop:
                even_ends = start + (stop - start) // pass_count * np.arange(1, pass_count)
                return np.array(inner_ends) if inner_ends else even_ends
    return _NO_PLACES
