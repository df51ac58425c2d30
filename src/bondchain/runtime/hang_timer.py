"""Noticing that a disk hangs. A frozen file system takes no writes, although it can still be read. A failing
disk, or a network's, may give no older file, although it takes writes and gives those back from the cache.

Single calls are timed, and never a whole transfer, whose time may as well be the sender's fault.
"""

import io
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from bondchain.protocol.cluster.slowness import HUNG_READ_S

SLOWEST_DISK_BYTES_PER_S = 5e6
LONGEST_STEP_S = 1.0  # Between two looks. If it was longer, the process itself stood still.
READ_BYTES = 2**20  # In one call at most, so that none takes long on a sound disk.


class ReadHangs(TimeoutError):
    """It says nothing against the file's bytes."""


class _Overdue:
    """How long a call has been overdue, counting only the time in which the process ran."""

    def __init__(self) -> None:
        self._looked_s, self._hung_s = time.monotonic(), 0.0

    def look(self, now_s: float, since_s: float, queued_bytes: int) -> float:
        overdue_s = now_s - since_s - queued_bytes / SLOWEST_DISK_BYTES_PER_S
        step_s, self._looked_s = min(now_s - self._looked_s, LONGEST_STEP_S), now_s
        self._hung_s = max(0.0, min(overdue_s, self._hung_s + step_s))
        return self._hung_s


class HangTimer:
    """Times the calls that change a disk. Any thread may make them."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._under_way: dict[object, tuple[float, int]] = {}  # When each began, and its bytes.
        self._synced_s, self._overdue = time.monotonic(), _Overdue()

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
        return self._overdue.look(now_s, since_s, sum(size for _, size in calls))

    def queued_bytes(self) -> int:
        with self._lock:
            return sum(size for _, size in self._under_way.values())


class _Read(NamedTuple):
    began_s: float
    name: str  # Of the file.


class ReadTimer:
    """Times the calls that read a disk. Any thread may make them, and any may ask.

    A read may have to wait behind all the `changes` that are under way. But that other calls get on does not
    excuse it: they may be served from the cache.
    """

    def __init__(self, changes: HangTimer) -> None:
        self._changes, self._lock, self._overdue = changes, threading.Lock(), _Overdue()
        self._under_way: dict[object, _Read] = {}  # The oldest comes first.

    @contextmanager
    def timing(self, name: str) -> Iterator[None]:
        with self._lock:
            self._under_way[key := object()] = _Read(time.monotonic(), name)
        try:
            yield
        finally:
            with self._lock:
                del self._under_way[key]

    def hung_read_s(self) -> float:
        """How long a read has been overdue. Ask at each tick."""
        with self._lock:
            now_s = time.monotonic()
            since_s = next((each.began_s for each in self._under_way.values()), now_s)
            return self._overdue.look(now_s, since_s, self._changes.queued_bytes())

    def check(self, name: str) -> None:
        """Raises ReadHangs if a read of this very file does."""
        with self._lock:
            long_ago_s = time.monotonic() - HUNG_READ_S
            is_old = any(
                each.name == name and each.began_s <= long_ago_s for each in self._under_way.values()
            )
        if is_old and self.hung_read_s() >= HUNG_READ_S:
            raise ReadHangs(f"a read of {name} has waited for over {HUNG_READ_S:g} s")


class TimedReads(io.RawIOBase):
    def __init__(self, raw: io.RawIOBase, name: str, timer: ReadTimer) -> None:
        """Takes `raw` over."""
        self._raw, self._name, self._timer = raw, name, timer

    def readinto(self, buffer: Any, /) -> int | None:
        with self._timer.timing(self._name):
            return self._raw.readinto(memoryview(buffer)[:READ_BYTES])

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        return self._raw.seek(offset, whence)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def close(self) -> None:
        self._raw.close()
        super().close()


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
