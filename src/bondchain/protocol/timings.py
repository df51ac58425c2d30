"""How long a node's gates have taken. The node reports this, and placement/speeds.py works out its speed.

Gates are counted by *size class*. Those of one class are expected to cost about the same, and those of the
next four times as much.
"""

import math
from collections import deque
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

WINDOW_S = 1.5  # A node's share of a core is taken over so much work, and is reported for as long.
LONGEST_TICK_S = WINDOW_S / 3  # A longer one counts only for so much, or one pause would fill the window.
OLDEST_TICK_S = 30.0  # A node that is avoided gets little work, which must not keep its old ticks in use.
LEAST_PACED_GATE_S, LEAST_PACED_S = 2e-4, 1.0  # Smaller gates, or less work, say little of a core's speed.


def pace_of(timings: Timings) -> float | None:
    """A node's CPU seconds for a modelled one, in the largest gates that it has had enough of."""
    for cost_s, sums in zip(reversed(CLASS_COSTS_S), reversed(timings), strict=True):
        if cost_s >= LEAST_PACED_GATE_S and min(sums[MODELLED], sums[CPU]) >= LEAST_PACED_S:
            return sums[CPU] / sums[MODELLED]
    return None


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


class CoreShare:
    """The share of one core that a node's tasks got, all together, while it had any.

    Threads that wait for each other are no sign of starvation, so one whole core counts as enough.
    The window slides, so that work from before the starvation hides it for as short a time as possible.
    """

    def __init__(self) -> None:
        self._window: deque[tuple[float, float, float]] = deque()  # Each tick's time wanted and got, and end.
        self._share, self._measured_s = 1.0, -WINDOW_S

    def add(self, now_s: float, wanted_s: float, got_s: float) -> None:
        window = self._window
        weight = LONGEST_TICK_S / max(wanted_s, LONGEST_TICK_S)
        window.append((weight * wanted_s, weight * got_s, now_s))
        all_wanted_s = sum(wanted for wanted, _, _ in window)
        while all_wanted_s - window[0][0] >= WINDOW_S or now_s - window[0][2] > OLDEST_TICK_S:
            all_wanted_s -= window.popleft()[0]
        if all_wanted_s >= WINDOW_S and got_s:  # If it got nothing, a task hangs, which is another matter.
            self._share = min(1.0, sum(got for _, got, _ in window) / all_wanted_s)
            self._measured_s = now_s

    def recent(self, now_s: float) -> float | None:
        return self._share if now_s - self._measured_s < WINDOW_S else None
