"""How long this process has been awake, so that a leader that is busy is not taken for one that was paused.

No thread can tell that from its own time: it also waits for the others, for the interpreter and for locks. So
a thread that does nothing else looks at the clock ten times a second. A longer step between two looks counts
only as far as the process has computed meanwhile, as in one long call that holds the interpreter.
"""

import time
from contextlib import suppress

LOOK_EVERY_S = 0.1
LONGEST_WAIT_S = 0.25  # Between two looks, if the process is not paused or starved.


class WakingTime:
    def __init__(self) -> None:
        self._last = 0.0, time.monotonic(), time.process_time()  # The total, and the two clocks just then.
        self._told_s = 0.0

    def since_last_asked_s(self) -> float:
        before_s, self._told_s = self._told_s, max(self._told_s, self._now()[0])
        return self._told_s - before_s

    def keep_looking(self) -> None:
        while True:
            time.sleep(LOOK_EVERY_S)
            with suppress(MemoryError):
                self._last = self._now()

    def _now(self) -> tuple[float, float, float]:
        (total_s, looked_s, cpu_before_s), now_s, cpu_s = self._last, time.monotonic(), time.process_time()
        return total_s + min(now_s - looked_s, LONGEST_WAIT_S + cpu_s - cpu_before_s), now_s, cpu_s
