"""In which order the cargoes that a node sends to different peers use its one link.

TCP would share the link evenly, so all would arrive late, and the largest last. But that one has the most
work waiting for it. So each cargo gives way to any larger one, for as long as that keeps moving.
"""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

STUCK_AFTER_S = 0.02  # A cargo whose last portion was taken so long ago holds up no other.


class Precedence:
    def __init__(self) -> None:
        self._has_ended = threading.Condition()
        self._moved_s: dict[tuple[int, int], float] = {}  # By the size and the thread of each cargo.

    @contextmanager
    def sending(self, size_bytes: int) -> Iterator[Callable[[], None]]:
        """Gives a function to call before each portion, which waits until that may go."""
        key = size_bytes, threading.get_ident()

        def give_way() -> None:
            with self._has_ended:
                while (wait_s := self._larger_moved_s(key) + STUCK_AFTER_S - time.monotonic()) > 0:
                    self._has_ended.wait(wait_s)
                self._moved_s[key] = time.monotonic()

        try:
            yield give_way
        finally:
            with self._has_ended:
                self._moved_s.pop(key, None)
                self._has_ended.notify_all()

    def _larger_moved_s(self, key: tuple[int, int]) -> float:
        return max((moved_s for other, moved_s in self._moved_s.items() if other > key), default=-math.inf)
