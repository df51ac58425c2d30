"""A pool of threads that makes do with those that it has, if there is no memory for another."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor


class Threads:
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
