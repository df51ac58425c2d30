"""A coordinator's *front*: a second process, which holds the API's connections, and speaks TLS and HTTP.

It answers `GET /health` itself, from the coordinator's pulse.py, and hands every other call on (link.py).
So no crowd of connections takes the interpreter from the coordinator's decisions, and a coordinator that is
busy is not taken for dead. journal/sharing/the-front.md has the measurements.

The front adds no promise of its own:

- It says that the coordinator leads only until the lease that it has last heard of ends.
- It is silent while the coordinator is frozen, so that clients move on.
- It dies with the coordinator, and the coordinator ends if the front dies or freezes (relayed.py).

Only a few calls at a time wait for the coordinator to take them. The others wait here, and are forgotten if
their clients leave. Callers without a known token have a queue of their own.
"""

import asyncio
import itertools
import logging
import math
import os
import socket
import time
from contextlib import suppress
from hashlib import sha256
from typing import Any, NoReturn

import uvicorn
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from bondchain.config.keys import TlsFiles
from bondchain.runtime.tickets import next_ticket
from bondchain.schemas.answers import Health
from bondchain.service.http.connections import Connection, HttpListener
from bondchain.service.http.link import (
    AnswerHead,
    BeginCall,
    BodyPiece,
    CallGone,
    CallTaken,
    FrontEcho,
    FrontLink,
    Next,
    Recognised,
    ToFront,
)
from bondchain.service.http.pulse import PULSE_EVERY_S, Pulse
from bondchain.service.http.routing import JSON
from bondchain.system.shortage import as_json

UNTAKEN_OF_HOLDERS, UNTAKEN_OF_STRANGERS = 32, 8
FRESH_S = 5 * PULSE_EVERY_S  # A coordinator whose pulse is older counts as alive only while it computes,
UNSERVED_S = 30.0  # and none does that has come to none of our calls for so long.
ECHO_EVERY_S = 0.5
# A token that the coordinator has lately recognised protects a new connection at once. It opens nothing.
REMEMBERED_TOKENS, REMEMBERED_S = 4096, 60.0


def be_front(end: socket.socket, pulse: Pulse, tls: TlsFiles | None, allows_plain_http: bool) -> NoReturn:
    """It waits for the listening socket, which the coordinator sends first."""
    _, descriptors, _, _ = socket.recv_fds(end, 1, 1)

    async def serve(listening: socket.socket) -> None:
        front = Front(end, pulse)
        settings = uvicorn.Config(
            front.serve,
            interface="asgi3",
            ssl_certfile=tls.certificate if tls else None,
            ssl_keyfile=tls.key if tls else None,
            http="h11",
            ws="none",
            lifespan="off",
            proxy_headers=False,
            log_config=None,
            log_level=logging.ERROR,  # It warns of each malformed request, so a stranger could fill the log.
            access_log=False,
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(HttpListener(settings, allows_plain_http).serve(listening))
            await front.keep_echoing()
            os._exit(0)

    for descriptor in descriptors:
        asyncio.run(serve(socket.socket(fileno=descriptor)))
    os._exit(0)


class _FrontCall:
    def __init__(self, connection: Connection, credentials: bytes, places: asyncio.Semaphore) -> None:
        self.connection, self.credentials = connection, credentials
        self.places = places  # It has one of these until it is taken.
        self.frames = asyncio.Queue[AnswerHead | BodyPiece | Next | CallGone]()


class Front:
    def __init__(self, end: socket.socket, pulse: Pulse) -> None:
        self._link = FrontLink[ToFront](end, ToFront, self._handle)
        self._pulse = pulse
        self._calls, self._numbers = dict[int, _FrontCall](), itertools.count()
        self._of_holders = asyncio.Semaphore(UNTAKEN_OF_HOLDERS)
        self._of_strangers = asyncio.Semaphore(UNTAKEN_OF_STRANGERS)
        self._untaken: dict[int, _FrontCall] = {}  # They outlast their clients.
        self._users: dict[bytes, tuple[str, float]] = {}  # And when, by digest. The oldest comes first.
        self._introductions: dict[Connection, asyncio.Task[None]] = {}

    async def keep_echoing(self) -> None:
        """Until the coordinator has ended."""
        while not self._link.is_closed.is_set():
            with suppress(MemoryError):
                if not self._link.is_backed_up:
                    self._link.send(FrontEcho())
            await asyncio.sleep(ECHO_EVERY_S)

    async def serve(self, scope: Scope, receive: Receive, send: Send) -> None:
        connection: Connection = scope["state"]["connection"]
        shown = next((value for name, value in scope["headers"] if name == b"authorization"), b"")
        credentials = shown and sha256(shown).digest()
        user, recognised_s = self._users.get(credentials, ("", -math.inf))
        if is_known := time.monotonic() - recognised_s < REMEMBERED_S:
            connection.recognise(user)
        if (scope["method"], scope["path"], scope["query_string"]) != ("GET", "/health", b""):
            await self._relay(scope, credentials, is_known, receive, send)
            return
        if credentials and not is_known and connection not in self._introductions:
            introduction = asyncio.create_task(self._relay(scope, credentials, False, receive, None))
            introduction.add_done_callback(lambda _: self._introductions.pop(connection))
            self._introductions[connection] = introduction
        if await self._until_coordinator_lives(connection):
            health = Health(self._pulse.is_leading, self._pulse.disk_hangs)
            await Response(as_json(health), media_type=JSON)(scope, receive, send)

    async def _until_coordinator_lives(self, connection: Connection) -> bool:
        """False if the client leaves first."""
        pulse = self._pulse
        while not connection.is_lost.done():
            is_served, cpu_s = pulse.has_begun and pulse.unserved_s < UNSERVED_S, pulse.cpu_s()
            if is_served and pulse.silent_s < FRESH_S:
                return True
            await asyncio.sleep(PULSE_EVERY_S if pulse.has_begun else PULSE_EVERY_S / 20)
            if is_served and pulse.cpu_s() > cpu_s:
                return True
        return False

    async def _relay(
        self, scope: Scope, credentials: bytes, is_known: bool, receive: Receive, send: Send | None
    ) -> None:
        """Without `send`, the call is made only so that the coordinator sees its token."""
        connection: Connection = scope["state"]["connection"]
        number, ticket = next(self._numbers), connection.first_ticket or next_ticket()
        call = _FrontCall(
            connection, credentials, places := self._of_holders if is_known else self._of_strangers
        )
        begin = BeginCall(
            number, ticket, scope["method"], scope["path"], scope["query_string"], scope["headers"]
        )
        if not await _acquire_unless_lost(places, connection):
            return
        try:
            self._untaken[number] = call
            self._link.send(begin)
        except MemoryError:
            self._untaken.pop(number, None)
            places.release()
            raise
        if send is None:
            return
        self._calls[number], is_whole = call, False

        def leave(_: object) -> None:
            call.frames.put_nowait(CallGone(number))

        try:
            connection.is_lost.add_done_callback(leave)
            is_whole = await self._pass_answer_on(number, call, receive, send)
        finally:
            connection.is_lost.remove_done_callback(leave)
            del self._calls[number]
            if not is_whole:
                connection.break_off()
                self._link.send_despite_shortage(CallGone(number))

    async def _pass_answer_on(self, number: int, call: _FrontCall, receive: Receive, send: Send) -> bool:
        """Say whether all of it has been."""

        async def pass_body_on() -> None:
            with suppress(MemoryError):
                if (message := await receive())["type"] == "http.request":
                    self._link.send(BodyPiece(number, message["body"], not message["more_body"]))
                    return
            call.frames.put_nowait(CallGone(number))

        reading: asyncio.Task[None] | None = None
        try:
            while True:
                match await call.frames.get():
                    case Next():
                        reading = asyncio.create_task(pass_body_on())
                    case AnswerHead(_, status, headers):
                        await send({"type": "http.response.start", "status": status, "headers": headers})
                    case BodyPiece(_, data, is_last):
                        await send({"type": "http.response.body", "body": data, "more_body": not is_last})
                        if is_last:
                            return True
                        self._link.send(Next(number))
                    case CallGone():
                        return False
        finally:
            if reading:
                reading.cancel()

    def _handle(self, frame: ToFront) -> None:
        if untaken := self._untaken.pop(frame.call, None):
            untaken.places.release()
        if (call := untaken or self._calls.get(frame.call)) is None or isinstance(frame, CallTaken):
            return
        if isinstance(frame, Recognised):
            call.connection.recognise(frame.user)
            self._remember(call.credentials, frame.user)
            return
        if isinstance(frame, AnswerHead) and frame.status == 401:
            self._users.pop(call.credentials, None)
        call.frames.put_nowait(frame)

    def _remember(self, credentials: bytes, user: str) -> None:
        self._users.pop(credentials, None)
        self._users[credentials] = user, time.monotonic()
        if len(self._users) > REMEMBERED_TOKENS:
            del self._users[next(iter(self._users))]


async def _acquire_unless_lost(places: asyncio.Semaphore, connection: Connection) -> bool:
    if not places.locked():
        return await places.acquire()
    acquiring = asyncio.create_task(places.acquire())
    either: list[asyncio.Future[Any]] = [acquiring, connection.is_lost]
    await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
    return not acquiring.cancel()
