"""Serving a crowd that asks faster than a busy coordinator can answer.

If all are served at once, or in order, each takes as long as the whole crowd. Clients with a time limit then
all give up and ask again, so the crowd never shrinks, and all our work is for clients that have left. So TLS
handshakes, which cannot be made cheaper, go to whoever came last, and not to those who have left: some are
then in time, and keep their connections. Statuses share their turn on a thread and their read of the store,
so a larger crowd costs less a head.
journal/crowds.md has the measurements.
"""

import asyncio
import select
import socket
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import islice
from time import monotonic
from typing import Generic, TypeVar

from starlette.concurrency import run_in_threadpool

OVERDUE_S = 5.0  # A client that has waited this long is patient, and is passed over no more.
KEYS_PER_BATCH = 32

Key = TypeVar("Key")
T = TypeVar("T")


class Arrivals:
    """The connections to a listening socket that have had no attention yet.

    The kernel hands them out oldest first, so up to `capacity` of them are taken from it and wait here.
    """

    def __init__(self, listening: socket.socket, capacity: int) -> None:
        listening.setblocking(False)
        self._listening, self._capacity = listening, capacity
        self._waiting = deque[tuple[float, socket.socket, str]]()  # Oldest first: when it came, and whence.

    async def next(self) -> tuple[socket.socket, str]:
        """The newest connection, unless the oldest is overdue, and its client's address."""
        while not self._waiting:
            try:
                link, address = await asyncio.get_running_loop().sock_accept(self._listening)
                self._waiting.append((monotonic(), link, address[0]))
            except OSError:  # The client has gone already, or the process is out of files for now.
                await asyncio.sleep(0.01)
        with suppress(OSError):  # The same, or the kernel has no more.
            while len(self._waiting) < self._capacity:
                link, address = self._listening.accept()
                self._waiting.append((monotonic(), link, address[0]))
        is_overdue = monotonic() - self._waiting[0][0] > OVERDUE_S
        return (self._waiting.popleft() if is_overdue else self._waiting.pop())[1:]


def has_hung_up(link: socket.socket) -> bool:
    """Also if what its client sent before is still unread."""
    events = select.poll()
    events.register(link, select.POLLRDHUP)
    return bool(events.poll(0))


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
