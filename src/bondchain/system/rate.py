"""How fast something has lately been going. Every estimate of a speed or of the time left uses this.

It reads no clock, so the caller chooses what a second is: wall time, CPU time, or time spent computing.
"""

from collections import deque
from typing import NamedTuple


class _Sample(NamedTuple):
    at_s: float
    total: float


class MovingRate:
    """The growth per second of a running total, such as the number of gates done.

    The rate is taken over the last `window_s`, or over the total's last step if that took longer. It fades
    while the total stands still. If the total falls, as after a restart, the measurement begins again.
    """

    def __init__(self, window_s: float) -> None:
        self.window_s = window_s
        self._steps: deque[_Sample] = deque()  # Each value of the total, and when it was first seen.
        self._now_s = 0.0

    def add(self, now_s: float, total: float) -> None:
        steps, self._now_s = self._steps, now_s
        if steps and total < steps[-1].total:
            steps.clear()
        if not steps or total > steps[-1].total:
            steps.append(_Sample(now_s, total))
        while len(steps) > 2 and now_s - steps[1].at_s > self.window_s:
            steps.popleft()

    @property
    def span_s(self) -> float:
        """The time over which the rate is taken."""
        return self._now_s - self._steps[0].at_s if self._steps else 0.0

    @property
    def growth(self) -> float:
        """How much the total has grown in that time."""
        return self._steps[-1].total - self._steps[0].total if self._steps else 0.0

    @property
    def per_s(self) -> float:
        """0 until the total has been seen to grow."""
        return self.growth / self.span_s if self.span_s > 0 else 0.0

    def time_for_s(self, amount: float) -> float | None:
        """How long so much more would take. None if it is too early to say."""
        return amount / self.per_s if self.per_s else None
