"""Waiting for a job to be confirmed or to end. Hundreds may wait, so it takes no thread and no lock."""

import asyncio
import time
from collections.abc import Container
from contextlib import suppress
from weakref import WeakValueDictionary

from bondchain.protocol.ledger import Changes, Phase, runs_changed_by
from bondchain.runtime.coordinator import CoordinatorProcess

DOUBT_EVERY_S = 0.5  # A leader that is deposed commits nothing, so nothing else would wake its waiters.


class Phases:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._changed: WeakValueDictionary[str, asyncio.Event] = WeakValueDictionary()
        self._loop: asyncio.AbstractEventLoop | None = None
        process.on_commit = self._on_commit

    async def outlast(self, job: str, phases: Container[Phase], within_s: float) -> Phase | None:
        """The job's phase once it is none of these, or the time is up; None if there is no such job."""
        self._loop, deadline_s = asyncio.get_running_loop(), time.monotonic() + within_s
        while True:
            changed = self._changed.setdefault(job, asyncio.Event())
            try:
                phase = self._process.term().ledger.job(job).phase
            except KeyError:
                return None
            left_s = deadline_s - time.monotonic()
            if phase not in phases or left_s <= 0:
                return phase
            with suppress(TimeoutError):
                async with asyncio.timeout(min(left_s, DOUBT_EVERY_S)):
                    await changed.wait()

    def _on_commit(self, changes: Changes) -> None:
        def wake() -> None:
            for name in runs_changed_by(changes):
                if changed := self._changed.pop(name, None):
                    changed.set()

        if self._loop:
            self._loop.call_soon_threadsafe(wake)
