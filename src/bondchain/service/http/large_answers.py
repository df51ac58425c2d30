"""Answers that may be large, such as a result of hundreds of megabytes.

A request costs its sender a hundred bytes, and its answer stays in our memory until it has been read. So each
user has only a few large answers alive, from building one to sending its last byte, and their other requests
wait without a thread. A slow reader thus holds up nobody but themselves. Building takes several times the
answer's size, so it also has a limit for all users together.

An answer may take longer than its client waits. If the next try began afresh, no try would ever be in time.
So the work belongs to an *order*, which outlasts the request. The same question from the same caller takes
over an order that was left, with its place in the queue and all that has been built.
"""

import asyncio
import io
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import IO, Any, cast

from starlette.requests import ClientDisconnect
from starlette.responses import Response, StreamingResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from bondchain.runtime.workshop import Queue
from bondchain.schemas.refusals import Busy

ALIVE_PER_USER = 2
BUILT_AT_ONCE = 4  # More than one user may have, so that there is always room for another.
ASKED_PER_USER = 256  # Alive or waiting. An order waits on even if its client has hung up.
KEPT_S = 30  # A finished answer waits so long for the next try,
KEPT_IN_A_QUEUE_S = 3  # or so long if it keeps another of its user's from beginning.
LOOK_EVERY_S = 1.0
PIECE_BYTES = 2**18

Build = Callable[[], Awaitable[Response]]
Check = Callable[[], Awaitable[None]]


class QueuedAnswer(Response):
    """Stands for the one that `write` makes. While it waits in the queue, it takes no place from others."""

    def __init__(self, queue: Queue, write: Callable[[], Response]) -> None:
        super().__init__()
        self.queue, self.write = queue, write


class AnswerInFile(StreamingResponse):
    def __init__(self, file: IO[bytes], media_type: str) -> None:
        """Takes the file over."""
        headers = {"content-length": str(file.seek(0, io.SEEK_END))}
        file.seek(0)
        super().__init__(iter(partial(file.read, PIECE_BYTES), b""), 200, headers, media_type)
        self.file = file


class _Order:
    def __init__(self, question: object) -> None:
        self.question = question  # None once nobody may take it over.
        self.has_caller = True
        self.outcome: asyncio.Future[Response | Exception] = asyncio.get_running_loop().create_future()
        self.is_over = asyncio.Event()  # Its caller has left, and it will get no other.
        self.work: asyncio.Task[None] | None = None  # The event loop alone would not keep it.


class LargeAnswers:
    def __init__(self) -> None:
        self._building = asyncio.Semaphore(BUILT_AT_ONCE)
        self._alive: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(ALIVE_PER_USER))
        self._orders: dict[str, list[_Order]] = defaultdict(list)  # By user, oldest first.

    def in_turn(
        self, user: str, build: Build, question: object = None, check: Check | None = None
    ) -> ASGIApp:
        """A response that waits for the user's turn, then builds the answer and sends it.

        Requests may have an equal `question` only if the answer to one is right for the other too.
        If `check` raises once the wait is over, nothing is sent, and the answer is left for the next try.
        """

        async def respond(scope: Scope, receive: Receive, send: Send) -> None:
            order = self._take_over(user, question) or self._new_order(user, build, question)
            try:
                answer = await _outcome_unless_disconnected(order, receive)
                if check:
                    await check()
                self._supersede(user, order)
                if isinstance(answer, Exception):
                    raise answer
                await _in_pieces(answer)(scope, receive, send)
            finally:
                order.has_caller = False
                if order.question is None:
                    order.is_over.set()

        return respond

    def _take_over(self, user: str, question: object) -> _Order | None:
        for order in self._orders[user]:
            if question is not None and not order.has_caller and order.question == question:
                order.has_caller = True
                return order
        return None

    def _new_order(self, user: str, build: Build, question: object) -> _Order:
        if len(self._orders[user]) >= ASKED_PER_USER:
            raise Busy(f"you are waiting for {ASKED_PER_USER} answers already")
        self._orders[user].append(order := _Order(question))
        order.work = asyncio.create_task(self._work(user, order, build))
        return order

    def _supersede(self, user: str, answered: _Order) -> None:
        """Nobody takes it over now, nor an older one: a series must never seem to shrink."""
        question, orders = answered.question, self._orders[user]
        for order in orders[: orders.index(answered) + 1] if question is not None else ():
            if order.question == question:
                order.question = None

    async def _work(self, user: str, order: _Order, build: Build) -> None:
        answer: Response | None = None
        try:
            async with self._alive[user]:
                order.outcome.set_result(answer := await self._build(order, build))
                await self._keep(user, order)
        except Exception as error:
            if not order.outcome.done():
                order.outcome.set_result(error)
        finally:
            order.question = None
            self._orders[user].remove(order)
            if isinstance(answer, AnswerInFile):
                answer.file.close()

    async def _build(self, order: _Order, build: Build) -> Response:
        """What has not begun is dropped if it has no caller when its turn comes."""
        async with self._building:
            if not order.has_caller:
                raise ClientDisconnect
            answer = await build()
        if not isinstance(answer, QueuedAnswer):
            return answer
        turn = answer.queue(answer.write)
        written, alone_s = asyncio.wrap_future(turn), 0.0
        while not (await asyncio.wait([written], timeout=LOOK_EVERY_S))[0]:
            alone_s = 0.0 if order.has_caller else alone_s + LOOK_EVERY_S
            if alone_s >= KEPT_IN_A_QUEUE_S and turn.cancel():
                raise ClientDisconnect
        return cast(Response, written.result())

    async def _keep(self, user: str, order: _Order) -> None:
        """Until the answer has been sent, or nobody has come for it."""
        alone_s = 0.0
        while order.has_caller or order.question is not None:
            with suppress(TimeoutError):
                await asyncio.wait_for(order.is_over.wait(), LOOK_EVERY_S)
            alone_s += 0.0 if order.has_caller else LOOK_EVERY_S
            is_in_the_way = len(self._orders[user]) > ALIVE_PER_USER
            if alone_s >= (KEPT_IN_A_QUEUE_S if is_in_the_way else KEPT_S):
                order.question = None


async def _outcome_unless_disconnected(order: _Order, receive: Receive) -> Response | Exception:
    async def disconnection() -> None:
        while (await receive())["type"] != "http.disconnect":
            pass

    watch = asyncio.ensure_future(disconnection())
    try:
        either: list[asyncio.Future[Any]] = [order.outcome, watch]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if watch.done():
            raise ClientDisconnect
        return order.outcome.result()
    finally:
        watch.cancel()


def _in_pieces(answer: Response) -> Response:
    """Sent whole, it would be copied into the connection's buffer, and the turn would end at once."""
    if isinstance(answer, StreamingResponse) or len(answer.body) <= PIECE_BYTES:
        return answer

    async def pieces(body: bytes | memoryview) -> AsyncIterator[bytes]:
        for start in range(0, len(body), PIECE_BYTES):
            yield bytes(body[start : start + PIECE_BYTES])

    return StreamingResponse(pieces(answer.body), answer.status_code, answer.headers)
