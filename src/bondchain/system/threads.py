"""Pools of threads that make do when another thread cannot be started."""

from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")


class Threads:
    """For a process of the cluster, whose callers must not wait. It makes do with the threads that it has."""

    def __init__(self, most_count: int, name: str) -> None:
        self._pool, self._has_thread = ThreadPoolExecutor(most_count, name), False

    def submit(self, function: Callable[..., object], *arguments: object) -> None:
        """Raises RuntimeError only if not even the first thread can be started."""
        try:
            self._pool.submit(function, *arguments)  # It queues the call before it starts a thread.
        except RuntimeError:
            if not self._has_thread:
                raise
        self._has_thread = True


class OptionalThreads(Executor):
    """For work in a user's process, which may have no thread to give.

    It may be at its limit on processes. And once its main thread has ended, Python's pools take no more work.
    """

    def __init__(self, most_count: int, name: str = "bondchain") -> None:
        self._pool, self._was_refused = ThreadPoolExecutor(most_count, name), False

    def offer(self, work: Callable[[], T]) -> Future[T] | None:
        """None if no thread will do the work."""
        if self._was_refused:
            return None
        future = Future[T]()
        try:
            self._pool.submit(_settle, future, work)
        except RuntimeError:  # The work may be queued all the same, and an earlier thread may have begun it.
            self._was_refused = True
            if future.cancel():
                return None
        return future

    def submit(self, fn: Callable[..., T], /, *args: Any, **kwargs: Any) -> Future[T]:
        """If no thread will do the work, the caller's does it now."""
        if (future := self.offer(work := partial(fn, *args, **kwargs))) is None:
            (future := Future[T]()).set_running_or_notify_cancel()
            try:
                future.set_result(work())
            except Exception as error:  # Ctrl-C is meant for the caller.
                future.set_exception(error)
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._pool.shutdown(wait, cancel_futures=cancel_futures)


def _settle(future: Future[T], work: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)
