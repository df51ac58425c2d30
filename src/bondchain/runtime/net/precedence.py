"""In which order sites, cargoes and the copies of checkpoints use a node's one link.

A cargo gives way to any that is more urgent, for as long as that keeps moving. Those of one layer's gates are
equally urgent, and go side by side, since one stream often fills only half of a link.

A gate waits for each site and cargo, and nothing waits for a checkpoint. So its copies give way to both. They
never stand still, or a link that is always busy would keep the run from being saved.
"""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

STUCK_AFTER_S = 0.02  # A cargo whose last portion was taken so long ago holds up no other.
# Of all the copies that give way in one direction. The leader calls a copy late at a tenth of this.
COPY_BYTES_PER_S_BESIDE_SITES = 25e6
LONGEST_WAIT_S = 1.0  # Of one chunk, however many copies there are. A fetcher gives up after five.


class Precedence:
    def __init__(self) -> None:
        self._has_ended = threading.Condition()
        self._moved_s: dict[tuple[float, int], float] = {}  # By the urgency and the thread of each cargo.

    @contextmanager
    def sending(self, urgency: float) -> Iterator[Callable[[], None]]:
        """Gives a function to call before each portion, which waits until that may go."""
        key = urgency, threading.get_ident()

        def give_way() -> None:
            with self._has_ended:
                while (wait_s := self._more_urgent_moved_s(urgency) + STUCK_AFTER_S - time.monotonic()) > 0:
                    self._has_ended.wait(wait_s)
                self._moved_s[key] = time.monotonic()

        try:
            yield give_way
        finally:
            with self._has_ended:
                self._moved_s.pop(key, None)
                self._has_ended.notify_all()

    def _more_urgent_moved_s(self, urgency: float) -> float:
        return max((at_s for (other, _), at_s in self._moved_s.items() if other > urgency), default=-math.inf)


class RightOfWay:
    """One direction of the link. Any thread may use it."""

    def __init__(self) -> None:
        self._has_ended = threading.Condition()
        self._crossings: list[Callable[[], bool]] = []
        self._next_chunk_s = -math.inf

    @contextmanager
    def crossing(self, is_moving: Callable[[], bool] = lambda: True) -> Iterator[None]:
        """For as long as a site or a cargo waits for the link. If its sender dies, that takes minutes."""
        with self._has_ended:
            self._crossings.append(is_moving)
        try:
            yield
        finally:
            with self._has_ended:
                self._crossings.remove(is_moving)
                if self._is_free():
                    self._next_chunk_s = -math.inf
                    self._has_ended.notify_all()

    def give_way(self, size_bytes: int) -> None:
        """Call it for each chunk of a copy. It waits until no site crosses, or until the chunk's turn."""
        with self._has_ended:
            if not self._is_free():
                now_s, takes_s = time.monotonic(), size_bytes / COPY_BYTES_PER_S_BESIDE_SITES
                self._next_chunk_s = max(now_s, self._next_chunk_s) + takes_s
                self._has_ended.wait_for(self._is_free, min(self._next_chunk_s - now_s, LONGEST_WAIT_S))

    @property
    def is_in_use(self) -> bool:
        with self._has_ended:
            return not self._is_free()

    def _is_free(self) -> bool:
        return not any(is_moving() for is_moving in self._crossings)


OUTWARD, INWARD = RightOfWay(), RightOfWay()  # A process has one link.
