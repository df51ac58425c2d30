"""Noticing that a disk takes no writes, although it may still be read. A frozen file system does that.

Single calls are timed, and never a whole transfer, whose time may as well be the sender's fault.
"""

import io
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

SLOWEST_DISK_BYTES_PER_S = 5e6
LONGEST_STEP_S = 1.0  # Between two looks. If it was longer, the process itself stood still.


class HangTimer:
    """Times the calls that change a disk. Any thread may make them."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._under_way: dict[object, tuple[float, int]] = {}  # When each began, and its bytes.
        self._synced_s = self._looked_s = time.monotonic()
        self._hung_s = 0.0

    @contextmanager
    def timing(self, size_bytes: int = 0) -> Iterator[None]:
        with self._lock:
            self._under_way[key := object()] = time.monotonic(), size_bytes
        try:
            yield
        finally:
            with self._lock:
                del self._under_way[key]

    def see_synced_file(self) -> None:
        """The disk gets on, so the calls that wait may only have been behind this one."""
        self._synced_s = time.monotonic()

    def hung_write_s(self) -> float:
        """How long a call has waited beyond what a slow disk needs for all under way. Ask at each tick."""
        with self._lock:
            now_s, calls = time.monotonic(), list(self._under_way.values())
        since_s = max(self._synced_s, min((began_s for began_s, _ in calls), default=now_s))
        overdue_s = now_s - since_s - sum(size for _, size in calls) / SLOWEST_DISK_BYTES_PER_S
        step_s, self._looked_s = min(now_s - self._looked_s, LONGEST_STEP_S), now_s
        self._hung_s = max(0.0, min(overdue_s, self._hung_s + step_s))
        return self._hung_s


class TimedFile(io.BufferedRandom):
    def __init__(self, raw: io.RawIOBase, timer: HangTimer) -> None:
        self._timer = timer
        super().__init__(raw)

    def write(self, data: Any, /) -> int:
        with self._timer.timing(memoryview(data).nbytes):
            return super().write(data)

    def flush(self) -> None:
        with self._timer.timing():
            super().flush()

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self.flush()  # Or the buffer would be written untimed, by this call or by a read after it.
        return super().seek(offset, whence)
