"""How long a node's gates have taken. The node reports this, and placement/speeds.py works out its speed.

Gates are counted by *size class*. Those of one class are expected to cost about the same, and those of the
next four times as much.
"""

import math
from typing import Annotated

from msgspec import Meta

CLASS_COSTS_S = [4e-6 * 4**size_class for size_class in range(11)]  # What mps/cost.py expects of each.

Finite = Annotated[float, Meta(ge=-1e18, le=1e18)]  # A report with any other number is dropped unread.
# For each size class, three sums over a node's gates: their modelled cost, wall time and CPU time.
Timings = Annotated[
    tuple[tuple[Finite, Finite, Finite], ...],
    Meta(min_length=len(CLASS_COSTS_S), max_length=len(CLASS_COSTS_S)),
]
MODELLED, WALL, CPU = range(3)  # The places of those sums.
NO_TIMINGS: Timings = ((0.0, 0.0, 0.0),) * len(CLASS_COSTS_S)


class Stopwatch:
    """A node's timings since it started."""

    def __init__(self) -> None:
        self._sums = list(NO_TIMINGS)

    def add(self, gate_cost_s: float, modelled_s: float, wall_s: float, cpu_s: float) -> None:
        """Count a task that has run one or more gates, each of about `gate_cost_s`."""
        nearest_class = round(math.log(gate_cost_s / CLASS_COSTS_S[0], 4))
        size_class = min(max(nearest_class, 0), len(self._sums) - 1)
        old = self._sums[size_class]
        self._sums[size_class] = old[MODELLED] + modelled_s, old[WALL] + wall_s, old[CPU] + cpu_s

    @property
    def timings(self) -> Timings:
        return tuple(self._sums)

    @property
    def busy_s(self) -> float:
        return max(sum(each[WALL] for each in self._sums), sum(each[CPU] for each in self._sums))
