"""Serving more requests than a busy coordinator can answer at once.

If all are served at once, or in order, each takes as long as all together. Clients with a time limit then all
give up and ask again, so the crowd never shrinks, and all our work is for clients that have left. There is a
remedy for each of the three things that cost most. journal/sharing/crowds.md has the measurements.

- `Arrivals`. TLS handshakes cannot be made cheaper. They go to whoever came last, and not to those who have
  left. Some clients are then in time, and keep their connections.
- `Batches`. Statuses share a turn on a thread and a read of the store, so a larger crowd costs less a head.
- large_answers.py. Users take turns at answers that may be large, and asking again wastes no work.
"""

import asyncio
import socket
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import islice
from time import monotonic
from typing import Generic, NamedTuple, TypeVar

from starlette.concurrency import run_in_threadpool

OVERDUE_S = 5.0  # A client that has waited this long is patient, and is passed over no more.
KEYS_PER_BATCH = 32

Key = TypeVar("Key")
T = TypeVar("T")


class _Arrival(NamedTuple):
    link: socket.socket
    address: str
    since_s: float


class Arrivals:
    """The connections to a listening socket that have had no attention yet.

    The kernel hands them out oldest first, so up to `capacity` of them are taken from it and wait here.
    """

    def __init__(self, listening: socket.socket, capacity: int) -> None:
        listening.setblocking(False)
        self._listening, self._capacity = listening, capacity
        self._waiting = deque[_Arrival]()  # Oldest first.

    async def next(self) -> tuple[socket.socket, str]:
        """The newest connection, unless the oldest is overdue, and its client's address."""
        while not self._waiting:
            try:
                link, address = await asyncio.get_running_loop().sock_accept(self._listening)
                self._waiting.append(_Arrival(link, address[0], monotonic()))
            except OSError:  # The client has gone already, or the process is out of files for now.
                await asyncio.sleep(0.01)
        with suppress(OSError):  # The same, or the kernel has no more.
            while len(self._waiting) < self._capacity:
                link, address = self._listening.accept()
                self._waiting.append(_Arrival(link, address[0], monotonic()))
        is_overdue = monotonic() - self._waiting[0].since_s > OVERDUE_S
        chosen = self._waiting.popleft() if is_overdue else self._waiting.pop()
        return chosen.link, chosen.address


class Batches(Generic[Key, T]):
    """Look-ups that cost far less together than singly. Those that come during one make up the next."""

    def __init__(self, look_up: Callable[[list[Key]], Mapping[Key, T | Exception]]) -> None:
        """`look_up` may block, and returns for each key a value, or an exception to raise."""
        self._look_up = look_up
        self._asked: dict[Key, asyncio.Future[T]] = {}
        self._worker: asyncio.Task[None] | None = None

    async def get(self, key: Key) -> T:
        answer = self._asked.setdefault(key, asyncio.get_running_loop().create_future())
        if self._worker is None or self._worker.done():
            self._worker = asyncio.create_task(self._work())
        return await asyncio.shield(answer)  # Others may wait for it too.

    async def _work(self) -> None:
        while self._asked:
            batch = {key: self._asked.pop(key) for key in list(islice(self._asked, KEYS_PER_BATCH))}
            try:
                found = await run_in_threadpool(self._look_up, list(batch))
            except Exception as error:
                found = dict.fromkeys(batch, error)
            for key, answer in batch.items():
                if isinstance(value := found[key], Exception):
                    answer.set_exception(value)
                else:
                    answer.set_result(value)
