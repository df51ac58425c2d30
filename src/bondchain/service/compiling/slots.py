"""Sharing the compiler among researchers, so that whoever sends much waits mostly for their own circuits."""

import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

USE_HALF_LIFE_S = 60.0


class CompileSlots:
    """Who may compile. Up to `count` at once; as many again are kept for those who have nothing compiling.

    A free slot goes to the user who has least compiling, and among those to whoever has lately used least.
    """

    def __init__(self, count: int) -> None:
        self._count = count
        self._lock = threading.Lock()
        self._running: Counter[str] = Counter()
        self._waiting: dict[threading.Event, str] = {}  # The user of each, in order of arrival.
        self._used: dict[str, tuple[float, float]] = {}  # By user: seconds in slots, as of which time.

    @contextmanager
    def take(self, user: str) -> Iterator[None]:
        with self._lock:
            self._waiting[has_slot := threading.Event()] = user
            self._hand_out()
        has_slot.wait()
        began_s = time.monotonic()
        try:
            yield
        finally:
            with self._lock:
                now_s = time.monotonic()
                self._used[user] = self._recent_use_s(user, now_s) + now_s - began_s, now_s
                self._running -= Counter([user])
                self._hand_out()

    def _hand_out(self) -> None:
        now_s = time.monotonic()

        def rank(ticket: threading.Event) -> tuple[int, float]:
            user = self._waiting[ticket]
            return self._running[user], self._recent_use_s(user, now_s)

        while self._waiting:
            ticket = min(self._waiting, key=rank)
            slot_count = self._count if self._running[self._waiting[ticket]] else 2 * self._count
            if self._running.total() >= slot_count:
                return
            self._running[self._waiting.pop(ticket)] += 1
            ticket.set()

    def _recent_use_s(self, user: str, now_s: float) -> float:
        used_s, as_of_s = self._used.get(user, (0.0, now_s))
        return float(used_s * 0.5 ** ((now_s - as_of_s) / USE_HALF_LIFE_S))
