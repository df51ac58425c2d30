"""Statuses that do not wait for a tick.

A tick holds the coordinator's lock, and on a large cluster or a starved host it can take long. So just before
it, the statuses that people have lately asked for are made, and calls that come during the tick get those.

Such a *snapshot* lasts only for that tick. Nothing else can change the leader meanwhile, not even a commit.
So an answer from it is the very one that the call would have got just before the tick, and is never stale.
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Generic, TypeVar

WATCHED_FOR_S = 3.0  # After a job was last asked about. The client and the dashboard ask every second or two.
WORTH_IT_FROM_S = 0.02  # While ticks are shorter, waiting for one costs less than preparing for it.
LONG_TICK_FADING = 0.98  # At each tick. One long tick makes the next few dozen suspect.
TIME_SHARE = 0.25  # Snapshots may make a tick longer by this share. Jobs for which no time is left must wait.
LOOK_AGAIN_S = 0.005  # A call that waits for the lock looks for a snapshot so often.

T = TypeVar("T")


class Snapshots(Generic[T]):
    def __init__(self, describe: Callable[[str], T]) -> None:
        """`describe` is given a job, and is called under the coordinator's lock."""
        self._describe = describe
        self._asked_s: dict[str, float] = {}  # By job. Any thread may add to it.
        self._taken: dict[str, T] = {}
        self._last_tick_s = self._long_tick_s = 0.0

    def get(self, job: str) -> T | None:
        """None unless a tick is under way, and the job was foreseen. It never blocks."""
        self._asked_s[job] = time.monotonic()
        return self._taken.get(job)

    def get_or_make(self, job: str, lock: threading.Lock, afresh: Callable[[], T]) -> T:
        """A snapshot, or what `afresh` gives under the coordinator's lock: whichever can be had first.

        A call that came while the snapshots were being made would otherwise wait for the whole tick.
        """
        while (snapshot := self.get(job)) is None:
            if lock.acquire(timeout=LOOK_AGAIN_S):
                try:
                    return afresh()
                finally:
                    lock.release()
        return snapshot

    @contextmanager
    def around_tick(self) -> Iterator[None]:
        watched = self._watched_jobs()
        if self._long_tick_s >= WORTH_IT_FROM_S:
            self._take(watched, until_s=time.monotonic() + TIME_SHARE * self._last_tick_s)
        began_s = time.monotonic()
        try:
            yield
        finally:
            self._taken, self._last_tick_s = {}, time.monotonic() - began_s
            self._long_tick_s = max(self._last_tick_s, LONG_TICK_FADING * self._long_tick_s)

    def _watched_jobs(self) -> list[str]:
        """Those that have been watched for longest come first."""
        for job, asked_s in self._asked_s.copy().items():
            if time.monotonic() - asked_s > WATCHED_FOR_S:
                del self._asked_s[job]
        return list(self._asked_s.copy())

    def _take(self, jobs: list[str], until_s: float) -> None:
        for job in jobs:
            with suppress(Exception):  # Whoever asks then waits for the lock, and meets the error there.
                self._taken[job] = self._describe(job)
            if time.monotonic() >= until_s:
                return
