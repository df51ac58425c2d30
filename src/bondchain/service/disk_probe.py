"""Noticing that the disk which takes submissions hangs.

A submission that waits for the disk looks like one that compiles, and its thread cannot be called back. So
while any submission lasts, another thread writes a small file beside it again and again: a *probe*. If that
does not end, clients are told so, and in the end they are refused. Only a stall far longer than that of a
busy disk may refuse them, as a long compilation is lost with it.

Probes are timed like the coordinator's other writes, so it hands over long before that, if another can lead.
"""

import asyncio
import math
import os
import tempfile
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from bondchain.runtime.hang_timer import HangTimer

PROBE_EVERY_S = 1.0
TELL_AFTER_S = 2.0
REFUSE_AFTER_S = 60.0

T = TypeVar("T")


class DiskProbe:
    def __init__(self, folder: Path, threads: Executor, timer: HangTimer) -> None:
        self._folder, self._threads, self._timer = folder, threads, timer
        self._stalled_since_s = math.inf  # When the first probe began since any has ended.
        self._probed_s = -math.inf  # When the last began.
        self._given_up: set[asyncio.Task[Any]] = set()  # The event loop alone would not keep them.

    @property
    def seems_to_hang(self) -> bool:
        return self._stalled_s > TELL_AFTER_S

    async def guard(self, work: Callable[[asyncio.Event], Coroutine[Any, Any, T]]) -> T:
        """Do the work, or raise TimeoutError. The work then goes on, to clean up, and its event is set."""
        if self.seems_to_hang:
            self._check()
        task = asyncio.create_task(work(is_given_up := asyncio.Event()))
        try:
            while not (await asyncio.wait([task], timeout=PROBE_EVERY_S))[0]:
                self._check()
        except BaseException:
            is_given_up.set()
            self._given_up.add(task)
            task.add_done_callback(self._forget)
            raise
        return task.result()

    @property
    def _stalled_s(self) -> float:
        return time.monotonic() - self._stalled_since_s

    def _check(self) -> None:
        """A probe that hangs is followed by another now and then, in case only it is stuck."""
        now_s, has_ended = time.monotonic(), self._stalled_since_s == math.inf
        if now_s - self._probed_s >= (PROBE_EVERY_S if has_ended else REFUSE_AFTER_S / 2):
            self._probed_s, self._stalled_since_s = now_s, min(self._stalled_since_s, now_s)
            with suppress(RuntimeError):  # With no room for a new thread, it waits for an old one.
                self._threads.submit(self._probe)
        if self._stalled_s > REFUSE_AFTER_S:
            raise TimeoutError(f"it has not answered for {self._stalled_s:.0f} s")

    def _probe(self) -> None:
        """A disk that fails does not hang. Whoever writes to it hears of that."""
        try:
            with suppress(OSError), self._timer.timing():
                self._folder.mkdir(exist_ok=True)  # The first submission may hang in making it.
                with tempfile.TemporaryFile(buffering=0, dir=self._folder) as file:
                    file.write(b"probe")
                    os.fsync(file.fileno())
        finally:
            self._stalled_since_s = math.inf

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._given_up.discard(task)
        if not task.cancelled():
            task.exception()  # Nobody is left to tell.
