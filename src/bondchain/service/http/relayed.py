"""The coordinator's side of its front (front.py): starting that, and answering the calls which it hands on.

The two processes are one coordinator. If the front dies or freezes, the coordinator ends, and its supervisor
starts both again. Otherwise it would keep the lease while nobody can reach it.
"""

import asyncio
import gc
import logging
import os
import signal
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

import psutil
from starlette.types import ASGIApp, Message

from bondchain.config.keys import TlsFiles
from bondchain.service.http.connections import name_a_shortage
from bondchain.service.http.front import ECHO_EVERY_S, be_front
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
    ToCoordinator,
    ToFront,
)
from bondchain.service.http.pulse import PULSE_EVERY_S, Pulse
from bondchain.system import children
from bondchain.system.supervisor import crash_on_error, start_thread

FROZEN_S = 2.0  # A silent front has frozen once it has neither run nor waited for a core for so long.
STUCK_S = 60.0  # One that is silent for so long is given up whatever it does.
_DISCONNECT = {"type": "http.disconnect"}

Vitals = Callable[[], tuple[float, bool]]  # Gives the arguments of `Pulse.beat`. It must not block.

log = logging.getLogger(__name__)
log.addFilter(name_a_shortage)


class FrontProcess:
    def __init__(self, tls: TlsFiles | None, allows_plain_http: bool) -> None:
        """Forks it, so that it need import nothing. Call it on the main thread, before there is any other."""
        (self._end, its_end), own_pid = socket.socketpair(), os.getpid()
        self._pulse = Pulse()
        if not (pid := os.fork()):
            self._end.close()
            crash_on_error(_become_front)(
                own_pid, partial(be_front, its_end, self._pulse, tls, allows_plain_http)
            )
        its_end.close()
        self._pid, self._calls = pid, dict[int, "_RelayedCall"]()
        self._silent_s = self._still_s = 0.0

    def listen(self, listening: socket.socket) -> None:
        """We keep the socket too. The port is then ours for as long as either process lives."""
        self._listening = listening
        socket.send_fds(self._end, [b"."], [listening.fileno()])

    async def serve(self, app: ASGIApp, vitals: Vitals) -> NoReturn:
        """It counts its own rounds rather than reading a clock, so a pause of both is blamed on neither."""

        def beat() -> None:
            self._pulse.beat(*vitals())

        def keep_beating() -> None:
            """On a thread of its own, as one round of this event loop can take seconds on a starved host."""
            while True:
                with suppress(MemoryError):
                    beat()
                time.sleep(PULSE_EVERY_S)

        # With a beat before each write, `/health` is never behind an answer that a client has had.
        self._app, self._link = app, FrontLink[ToCoordinator](self._end, ToCoordinator, self._handle, beat)
        start_thread("pulse", keep_beating)
        while not (self._link.is_closed.is_set() or self._has_frozen()):
            with suppress(MemoryError):
                self._pulse.note_serving()
                await asyncio.sleep(PULSE_EVERY_S)
                self._silent_s += PULSE_EVERY_S
        fate = "ended" if self._link.is_closed.is_set() else "frozen"
        log.error("the process that holds the API's connections has %s, so this coordinator ends too", fate)
        os.kill(self._pid, signal.SIGKILL)
        os._exit(1)

    def _has_frozen(self) -> bool:
        """Call it once a round. One look proves nothing, as a starved front may have spoken just now."""
        if self._silent_s < 2 * ECHO_EVERY_S:
            self._still_s = 0.0
        else:
            with suppress(psutil.Error, OSError, MemoryError):
                self._still_s += PULSE_EVERY_S * (psutil.Process(self._pid).status() != psutil.STATUS_RUNNING)
        return self._still_s >= FROZEN_S or self._silent_s >= STUCK_S

    def _handle(self, frame: ToCoordinator) -> None:
        self._silent_s = 0.0
        if isinstance(frame, BeginCall):
            self._calls[frame.call] = call = _RelayedCall(frame, self._link.send)
            call.task = asyncio.create_task(self._answer(call))
        elif not isinstance(frame, FrontEcho) and (known := self._calls.get(frame.call)):
            known.hear(frame)

    async def _answer(self, call: "_RelayedCall") -> None:
        number = call.begin.call
        try:
            # After the application's first step, which recognises most tokens.
            asyncio.get_running_loop().call_soon(self._link.send_despite_shortage, CallTaken(number))
            await self._app(call.scope(), call.receive, call.send)
        except Exception:
            log.exception("Exception in ASGI application")
        finally:
            del self._calls[number]
            if not call.is_over:
                self._link.send_despite_shortage(CallGone(number))


def _become_front(parent_pid: int, serve: Callable[[], NoReturn]) -> NoReturn:
    """It keeps the files that it has inherited. By one of them the supervisor sees when it has ended too."""
    children.die_with_parent(parent_pid)
    gc.freeze()  # A collection would touch, and so copy, every page that the two share.
    serve()


class _RelayedCall:
    """An endpoint finds it as `request.state.connection`."""

    def __init__(self, begin: BeginCall, tell: Callable[[ToFront], None]) -> None:
        self.begin, self.ticket, self._tell = begin, begin.ticket, tell
        self.task: asyncio.Task[None] | None = None  # The event loop alone would not keep it.
        self.is_over = False  # The answer is whole, or the client has left.
        self._piece: BodyPiece | None = None  # Of the request's body.
        self._has_asked = self._has_whole_body = self._is_piece_under_way = False
        self._news = asyncio.Event()

    def scope(self) -> dict[str, object]:
        return {
            "type": "http",
            "asgi": {"version": "3.0", "spec_version": "2.3"},
            "method": self.begin.method,
            "path": self.begin.path,
            "query_string": self.begin.query,
            "headers": self.begin.headers,
            "state": {"connection": self},
        }

    def recognise(self, user: str) -> None:
        """It has shown a valid token of this user."""
        self._tell(Recognised(self.begin.call, user))

    def hear(self, frame: BodyPiece | Next | CallGone) -> None:
        if isinstance(frame, BodyPiece):
            self._piece = frame
        elif isinstance(frame, Next):
            self._is_piece_under_way = False
        else:
            self.is_over = True
        self._wake()

    async def receive(self) -> Message:
        """A body that has all arrived is still given, even if its client has left since."""
        if not (self._has_asked or self._has_whole_body or self.is_over):
            self._tell(Next(self.begin.call))
            self._has_asked = True
        await self._until(lambda: self.is_over or self._piece is not None)
        if (piece := self._piece) is None:
            return _DISCONNECT
        self._piece, self._has_asked, self._has_whole_body = None, False, piece.is_last
        return {"type": "http.request", "body": piece.data, "more_body": not piece.is_last}

    async def send(self, message: Message) -> None:
        await self._until(lambda: self.is_over or not self._is_piece_under_way)
        if self.is_over:
            return
        if message["type"] == "http.response.start":
            self._tell(AnswerHead(self.begin.call, message["status"], message["headers"]))
            return
        self._tell(BodyPiece(self.begin.call, message["body"], is_last := not message.get("more_body")))
        self._is_piece_under_way, self.is_over = True, is_last
        self._wake()

    async def _until(self, has_happened: Callable[[], bool]) -> None:
        while not has_happened():
            await self._news.wait()

    def _wake(self) -> None:
        self._news.set()
        self._news.clear()
