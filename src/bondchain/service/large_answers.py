"""Taking turns at answers that may be large, such as a result of hundreds of megabytes.

A request costs its sender a hundred bytes, and its answer stays in our memory until it has been read. So each
user has only a few such answers alive, from building one to sending its last byte, and their other requests
wait without a thread. A slow reader thus holds up nobody but themselves. Building takes several times the
answer's size, so it also has a limit for all users together.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response, StreamingResponse
from starlette.types import ASGIApp, Receive, Scope, Send

from bondchain.service.refusals import Busy

ALIVE_PER_USER = 2
BUILT_AT_ONCE = 4  # More than one user may have, so that there is always room for another.
ASKED_PER_USER = 256  # Alive or waiting. A request waits on even if its client has hung up.
PIECE_BYTES = 2**18


class LargeAnswers:
    def __init__(self) -> None:
        self._building = asyncio.Semaphore(BUILT_AT_ONCE)
        self._alive: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(ALIVE_PER_USER))
        self._asked: Counter[str] = Counter()

    def in_turn(self, user: str, request: Request, build: Callable[[], Awaitable[Response]]) -> ASGIApp:
        """A response that waits for the user's turn, then builds the answer and sends it."""

        async def respond(scope: Scope, receive: Receive, send: Send) -> None:
            async with self._turn(user):
                async with self._building:
                    if await request.is_disconnected():
                        raise ClientDisconnect
                    answer = await build()
                await _in_pieces(answer)(scope, receive, send)

        return respond

    @asynccontextmanager
    async def _turn(self, user: str) -> AsyncIterator[None]:
        if self._asked[user] >= ASKED_PER_USER:
            raise Busy(f"you are waiting for {ASKED_PER_USER} answers already")
        self._asked[user] += 1
        try:
            async with self._alive[user]:
                yield
        finally:
            self._asked[user] -= 1


def _in_pieces(answer: Response) -> Response:
    """Sent whole, it would be copied into the connection's buffer, and the turn would end at once."""
    if isinstance(answer, StreamingResponse) or len(answer.body) <= PIECE_BYTES:
        return answer

    async def pieces(body: bytes | memoryview) -> AsyncIterator[bytes]:
        for start in range(0, len(body), PIECE_BYTES):
            yield bytes(body[start : start + PIECE_BYTES])

    return StreamingResponse(pieces(answer.body), answer.status_code, answer.headers)
