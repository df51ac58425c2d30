"""A coordinator's queues for work whose length a user decides. Owners take turns, and work ends with its job.

Each piece of work gets a thread, which only waits for a child process. So it can be stopped at any moment.
"""

import itertools
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeVar

from bondchain.mps.watch import Stopped, Watch
from bondchain.system.threads import Threads

T = TypeVar("T")

# That of the work which this thread is doing. Whoever waits for a child raises Stopped once it is stopped.
current_watch: ContextVar[Watch | None] = ContextVar("current_watch", default=None)


class CalledOff(OSError):
    """Like any OSError, it is a reason to try again, for whoever wants the work after all."""


class Sponsor(NamedTuple):
    """The job that a piece of work is for."""

    owner: str
    is_wanted: Callable[[], bool]  # Whether the job still needs the work. It must not block.


class _Errand(NamedTuple):
    sponsor: Sponsor
    do: Callable[[], Any]
    watch: Watch
    if_stopped: Exception


class OwnersTurns:
    def __init__(self, shared_count: int, most_count: int) -> None:
        """Up to `shared_count` pieces are done at once. Places beyond are for owners with none under way."""
        self._shared_count, self._most_count = shared_count, most_count
        self._lock, self._threads = threading.Lock(), Threads(most_count, "turns")
        self._waiting: dict[Future[Any], _Errand] = {}  # In order of arrival.
        self._under_way: dict[Future[Any], _Errand] = {}
        self._turn_numbers, self._last_turn = itertools.count(1), Counter[str]()  # By owner.

    @property
    def has_waiting(self) -> bool:
        return bool(self._waiting)

    def submit(
        self,
        sponsor: Sponsor,
        do: Callable[[], T],
        watch: Watch | None = None,
        if_stopped: Exception | None = None,
    ) -> Future[T]:
        """Once the work is not wanted, `watch` is stopped, and the outcome is `if_stopped` or CalledOff.

        If no thread can be had for it, the outcome is an OSError at once.
        """
        outcome: Future[T] = Future()
        with self._lock:
            self._waiting[outcome] = _Errand(sponsor, do, watch or Watch(), if_stopped or CalledOff())
        try:
            self._threads.submit(self._work)
        except (RuntimeError, MemoryError):
            with self._lock:
                is_left = self._waiting.pop(outcome, None) is not None  # Or a thread has taken it after all.
            if is_left:
                outcome.set_exception(OSError("this coordinator is short of memory for a thread"))
        return outcome

    def stop_unwanted(self) -> None:
        """Call it often. It does not block."""
        with self._lock:
            under_way = list(self._under_way.values())
        for work in under_way:
            if not work.sponsor.is_wanted():
                work.watch.stop()

    def _work(self) -> None:
        while turn := self._next_turn():
            outcome, work = turn
            try:
                if outcome.set_running_or_notify_cancel():
                    outcome.set_result(_done(work))
            except Exception as error:
                outcome.set_exception(work.if_stopped if isinstance(error, Stopped) else error)
            finally:
                with self._lock:
                    del self._under_way[outcome]

    def _next_turn(self) -> tuple[Future[Any], _Errand] | None:
        """It goes to the owner with least under way, and among those to whoever has had none for longest."""
        with self._lock:
            counts = Counter(work.sponsor.owner for work in self._under_way.values())

            def rank(outcome: Future[Any]) -> tuple[int, int]:
                owner = self._waiting[outcome].sponsor.owner
                return counts[owner], self._last_turn[owner]

            if (chosen := min(self._waiting, key=rank, default=None)) is None:
                return None
            owner = self._waiting[chosen].sponsor.owner
            if counts.total() >= (self._shared_count if counts[owner] else self._most_count):
                return None
            self._last_turn[owner] = next(self._turn_numbers)
            self._under_way[chosen] = work = self._waiting.pop(chosen)
            return chosen, work


def _done(work: _Errand) -> Any:
    if not work.sponsor.is_wanted():
        raise Stopped
    current_watch.set(work.watch)
    return work.do()
