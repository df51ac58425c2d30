"""What a status needs from a run's files. Each thing is read once, and no status waits long for it."""

import threading
from collections.abc import Callable, Hashable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Generic, TypeVar

from bondchain.schemas.refusals import NotLeader

PATIENCE_S = 2.0  # Then status answers without it. Our client asks elsewhere after 3 s.
KEPT_READS = 1000  # Of up to 10 KB each.
PARALLEL_READS = 4

Key = TypeVar("Key", bound=Hashable)
T = TypeVar("T")


class SlowReads(Generic[Key, T]):
    def __init__(self, read: Callable[[Key], T]) -> None:
        self._read, self._lock = read, threading.Lock()
        self._readers = ThreadPoolExecutor(PARALLEL_READS, "slow-read")
        self._reads: dict[Key, Future[T]] = {}  # Oldest first.

    def get(self, key: Key) -> T | None:
        """None if it cannot be read just now. A slow read goes on, for whoever asks next."""
        with self._lock:
            read = self._reads.get(key)
            if read is None or (read.done() and read.exception()):
                read = self._reads[key] = self._readers.submit(self._read, key)
            if len(self._reads) > KEPT_READS:
                del self._reads[next(iter(self._reads))]
        try:
            return read.result(PATIENCE_S)
        except (OSError, NotLeader):
            return None
