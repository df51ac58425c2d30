"""How long a node has computed for an attempt since its slowest site got to a layer.

The leader cannot tell that for a time in which it was paused, or in which nobody led. So each node remembers
it, and reports it for the layers of the newest checkpoint and of the pending ones (run/progress.py).
"""

import math
from bisect import bisect_left
from operator import itemgetter

# A node that has just computed, and now waits for a neighbour's site, counts as working for so long. The
# neighbour is probably computing that site. If it takes longer, the run may as well be paused.
NEIGHBOURS_TURN_S = 1.0
MOST_MARKS = 4096


class WorkClock:
    def __init__(self, now_s: float) -> None:
        self._worked_s, self._ticked_s, self._busy_s = 0.0, now_s, -math.inf
        # Layers at which the slowest site has been, in rising order, each with the last reading there.
        self._marks: list[tuple[int, float]] = []

    def tick(self, now_s: float, is_busy: bool, has_gates: bool) -> None:
        if is_busy:
            self._busy_s = now_s
        if is_busy or (has_gates and now_s - self._busy_s < NEIGHBOURS_TURN_S):
            self._worked_s += now_s - self._ticked_s
        self._ticked_s = now_s

    def see_slowest(self, layer: int) -> None:
        """It may be lower than before, since sites come and go."""
        self._marks[self._count_below(layer) :] = [(layer, self._worked_s)]
        if len(self._marks) > MOST_MARKS:  # With fewer marks, times only come out longer.
            del self._marks[: MOST_MARKS // 2 : 2]

    def since_s(self, layer: int) -> float:
        """Since the slowest site was last seen below this layer."""
        count = self._count_below(layer)
        return self._worked_s - (self._marks[count - 1][1] if count else 0.0)

    def _count_below(self, layer: int) -> int:
        return bisect_left(self._marks, layer, key=itemgetter(0))
