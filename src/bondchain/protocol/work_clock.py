"""How long a run has computed, counted from its first gate along the history that survives.

The clock stands still while the run is paused or waits for nodes, and a restart sets it back to its reading
in the checkpoint. So the difference between two readings is the time that it would take to do that work
again, which is what decides when a checkpoint is due and how long one is worth waiting for.
"""

from collections import deque

PACE_WINDOW_S = 5.0


class WorkClock:
    def __init__(self, computed_s: float, now_s: float) -> None:
        self.computed_s = computed_s
        self._now_s = now_s
        self._arrivals: deque[tuple[float, int]] = (
            deque()
        )  # The reading when the slowest site got to a layer.

    @property
    def layers_per_s(self) -> float:
        """The slowest site's pace in the last few seconds, or in its last layer if that took longer."""
        (since_s, first), (_, last) = self._arrivals[0], self._arrivals[-1]
        return max(1, last - first) / max(self.computed_s - since_s, 0.1)

    def advance(self, now_s: float, is_computing: bool, slowest_layer: int) -> None:
        if is_computing:
            self.computed_s += now_s - self._now_s
        self._now_s = now_s
        arrivals = self._arrivals
        if not arrivals or slowest_layer > arrivals[-1][1]:
            arrivals.append((self.computed_s, slowest_layer))
        while len(arrivals) > 2 and self.computed_s - arrivals[1][0] > PACE_WINDOW_S:
            arrivals.popleft()
