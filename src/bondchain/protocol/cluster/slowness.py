"""Telling a starved machine, or a slow disk, from the others.

How long gates take says little, since that depends on the gates. So a node measures the two things directly:
the share of a core that its tasks get while it has any, and how long its disk takes to sync. The leader
calls a machine slow if it is bad in itself and also far worse than most others. When all are
equally crowded there is nowhere better to go.
"""

from collections import deque
from collections.abc import Iterable
from statistics import median

STARVED_BELOW = 1 / 4  # Of one core.
SLOW_SYNC_S = 0.2  # Saving a file takes about five syncs. A spinning disk needs 0.01 to 0.05 s for one.
WORSE_BY = 4.0  # Than the median of the other machines' nodes.
WINDOW_S = 1.5  # A share is taken over so much work, and is reported for as long.
AVOID_SLOW_S = 30.0  # After the last sign of it. A machine that is avoided gives few signs.


class CoreShare:
    """The share of one core that a node's tasks got, all together, while it had any.

    Threads that wait for each other are no sign of starvation, so one whole core counts as enough.
    The window slides, so that work from before the starvation hides it for as short a time as possible.
    """

    def __init__(self) -> None:
        self._window: deque[tuple[float, float]] = deque()  # The time wanted and got, in each tick.
        self._share, self._measured_s = 1.0, -WINDOW_S

    def add(self, now_s: float, wanted_s: float, got_s: float) -> None:
        window = self._window
        window.append((wanted_s, got_s))
        all_wanted_s = sum(wanted for wanted, _ in window)
        while all_wanted_s - window[0][0] >= WINDOW_S:
            all_wanted_s -= window.popleft()[0]
        if all_wanted_s >= WINDOW_S and got_s:  # If it got nothing, a task hangs, which is another matter.
            self._share = min(1.0, sum(got for _, got in window) / all_wanted_s)
            self._measured_s = now_s

    def recent(self, now_s: float) -> float | None:
        return self._share if now_s - self._measured_s < WINDOW_S else None


def is_starved(core_share: float, others: Iterable[float]) -> bool:
    return core_share < STARVED_BELOW and core_share * WORSE_BY < median([*others] or [0.0])


def is_slow_disk(sync_s: float, others: Iterable[float]) -> bool:
    return sync_s >= SLOW_SYNC_S and sync_s > WORSE_BY * median([*others] or [0.0])
