"""How long a run has computed, counted from its first gate along the history that survives.

The clock stands still while the run is paused or waits for nodes, and a restart sets it back to its reading
in the checkpoint. So the difference between two readings is the time that it would take to do that work
again, which is what decides when a checkpoint is due and how long one is worth waiting for.
"""


class WorkClock:
    def __init__(self, computed_s: float, now_s: float) -> None:
        self.computed_s = computed_s
        self._now_s = now_s

    def advance(self, now_s: float, is_computing: bool) -> None:
        if is_computing:
            self.computed_s += now_s - self._now_s
        self._now_s = now_s
