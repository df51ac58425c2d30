"""A drive whose formula cancels at a landmark, as (1 - cos x) / x² does at x = 0.

Right there it may fail, and close by it is only rounding. That is no pulse, and no step should follow it.
"""

import math
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from bondchain.errors import BadInput
from bondchain.hamiltonians.terms import Drive, values_of
from bondchain.mps.tensor import Array

# An *octave* goes from some distance to twice that.
FAILING_OCTAVES = range(6, 30)  # From the grain of the times on.
MOST_ANGLE = 1e-4  # By which all the rounding could turn a state.
# Beyond its last large error, rounding is still ragged in several octaves. A pulse is over, or smooth.
WATCHED_OCTAVES, RAGGED_OCTAVES, LEAST_RAGGED = 6, 4, 1e-9
_IN_OCTAVE = np.linspace(1, 2, 24)
_ORDER = 12  # Of the differences, which are tiny for a smooth tail. They magnify rounding 2^12 times at most.


def read_at_or_after(drive: Drive, size: float, times: Array, end: float) -> tuple[Array, Array]:
    """The times, each put off a little if the drive fails there, and its values."""

    def read(time: float) -> tuple[float, float]:
        for distance in (0, *(math.ulp(end) * 2**at for at in FAILING_OCTAVES)):
            with suppress(BadInput):
                return (later := min(time + distance, end)), values_of(drive, size, [later])[0]
        return time, values_of(drive, size, [time])[0]

    with suppress(BadInput):
        return times, values_of(drive, size, times.tolist())
    found = np.array(list(map(read, times.tolist())))
    return found[:, 0], found[:, 1]


def reach_of_rounding(
    errors_at: Callable[[Array], Array], mark: float, room: float, weight: float, large: float
) -> float:
    """How far from the mark its errors are `large`, if they are only rounding, and otherwise 0.

    They are read as far as `mark + room`. Times `weight`, they are energies.
    """
    count = int(math.log2(max(abs(room) / (64 * math.ulp(mark + abs(room))), 2)))
    distances = room / 2.0 ** np.arange(count, 0, -1)
    with suppress(BadInput):
        errors = abs(errors_at(mark + distances))
        if 2 * weight * errors @ abs(distances) <= MOST_ANGLE:
            beyond = distances[np.flatnonzero(errors > large).max(initial=-1) + 1 :][:WATCHED_OCTAVES]
            octaves = (errors_at(mark + each * _IN_OCTAVE) for each in beyond)
            ragged = (abs(np.diff(each, _ORDER)).max() / 2**_ORDER for each in octaves)
            if sum(LEAST_RAGGED < each < large for each in ragged) >= RAGGED_OCTAVES:
                return float(abs(beyond[0]))
    return 0.0
