"""Accepting the API's connections, so that nobody can hold them all or hold one for ever.

Refusing newcomers at a limit would let whoever came first shut everybody else out. So a newcomer is always
accepted, and a full pool drops the oldest connection of whoever holds the most. There are two pools. A
connection begins among the *unknown callers*, who are told apart by address, and moves to the *token
holders*, who are told apart by name, with its first valid token. No number of unknown callers can displace a
token holder.

uvicorn speaks HTTP on each connection, but we accept them: its own limit refuses newcomers, and cannot see a
connection that never finishes its TLS handshake.
"""

import asyncio
import logging
import resource
import socket
import traceback
from asyncio.sslproto import SSLProtocol
from collections.abc import Iterator
from contextlib import suppress

import uvicorn
from uvicorn.protocols.http.h11_impl import H11Protocol
from uvicorn.server import ServerState

from bondchain.runtime.net.stream import has_hung_up
from bondchain.runtime.tickets import next_ticket
from bondchain.service.http.limits import Arrivals
from bondchain.system.memory import is_shortage

TLS_BUFFER_BYTES = 2**15  # For each connection. asyncio would take eight times that, even for a silent one.
TLS_HANDSHAKE = b"\x16"  # The first byte of one. No request of HTTP begins so.
MOST_UNKNOWN_CALLERS = 512
MOST_TOKEN_HOLDERS = 2048
UNKNOWN_CALLER_PATIENCE_S = 10  # For the handshake and the head of a request, or for reading an answer.
TOKEN_HOLDER_PATIENCE_S = 60  # The same, and for each step of a long upload or download.
UPLOAD_STEP_BYTES = 2**16  # So the slowest upload that is waited for sends 1 KiB a second.
# The event loop needs so many rounds to answer a newcomer's hello. If more newcomers were let in meanwhile,
# each of those rounds would take as long as a whole handshake, for them and for everybody else.
ROUNDS_TO_GREET = 4
SHORTAGE_PAUSE_S = 0.01


def name_a_shortage(record: logging.LogRecord) -> bool:
    """asyncio and uvicorn drop a connection that finds no memory, and would log that as they do a bug."""
    error = record.exc_info[1] if record.exc_info else None
    while isinstance(error, Exception) and not is_shortage(error):
        error = error.__cause__  # Starlette wraps one that comes in the middle of an answer.
    if isinstance(error, Exception):
        record.msg, record.args, record.exc_info = "a connection was dropped for lack of memory", (), None
    return True


class Pool:
    """A bounded set of connections, grouped by who holds them."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self._by_holder: dict[str, dict[Connection, None]] = {}  # Each holder's, oldest first.
        self._holder_of: dict[Connection, str] = {}

    def __iter__(self) -> Iterator["Connection"]:
        return iter(list(self._holder_of))

    def add(self, connection: "Connection", holder: str) -> None:
        self.discard(connection)
        if len(self._holder_of) >= self.capacity:
            largest = max(self._by_holder.values(), key=len)
            oldest = next(iter(largest))
            self.discard(oldest)
            oldest.drop()
        self._by_holder.setdefault(holder, {})[connection] = None
        self._holder_of[connection] = holder

    def discard(self, connection: "Connection") -> None:
        if (holder := self._holder_of.pop(connection, None)) is not None:
            del self._by_holder[holder][connection]
            if not self._by_holder[holder]:
                del self._by_holder[holder]


class HttpListener:
    """Serves one listening socket with the application and the certificate that `settings` names."""

    def __init__(self, settings: uvicorn.Config, allows_plain_http: bool = False) -> None:
        """With a certificate and `allows_plain_http`, each client chooses by its first byte."""
        settings.load()
        self.needs_tls = bool(settings.ssl) and not allows_plain_http
        SSLProtocol.max_size = TLS_BUFFER_BYTES
        for name in "asyncio", "uvicorn.error":
            logging.getLogger(name).addFilter(name_a_shortage)
        self.settings, self.uvicorn_state = settings, ServerState()
        most_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)  # Most are left for nodes and the store.
        self.unknown_callers = Pool(min(MOST_UNKNOWN_CALLERS, most_files // 8))
        self.token_holders = Pool(min(MOST_TOKEN_HOLDERS, most_files // 4))

    async def serve(self, listening: socket.socket) -> None:
        # Without TLS there is no handshake to waste. One connection waits at a time, so all stay in order.
        arrivals = Arrivals(listening, self.unknown_callers.capacity if self.needs_tls else 1)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._drop_slow_clients())
            while True:
                try:
                    await self._admit(*await arrivals.next(), tasks)
                except MemoryError:  # The newcomer's socket is closed as it is let go of.
                    await asyncio.sleep(SHORTAGE_PAUSE_S)

    async def _admit(self, link: socket.socket, address: str, tasks: asyncio.TaskGroup) -> None:
        if self.needs_tls and has_hung_up(link):  # It could never finish a handshake.
            link.close()
            await asyncio.sleep(0)
            return
        connection = Connection(self, link)
        self.unknown_callers.add(connection, address)
        tasks.create_task(connection.begin())
        for _ in range(ROUNDS_TO_GREET):
            await asyncio.sleep(0)

    async def _drop_slow_clients(self) -> None:
        """It counts its own rounds rather than reading a clock, so a pause of ours is blamed on nobody."""
        pools = {self.unknown_callers: UNKNOWN_CALLER_PATIENCE_S, self.token_holders: TOKEN_HOLDER_PATIENCE_S}
        while True:
            await asyncio.sleep(1)
            for pool, patience_s in pools.items():
                for connection in pool:
                    connection.waited_s = connection.waited_s + 1 if connection.waits_for_client() else 0
                    if connection.waited_s > patience_s:
                        connection.drop()


class Connection(H11Protocol):
    """One client's connection. The application finds it as `connection` in its scope's state."""

    def __init__(self, listener: HttpListener, link: socket.socket) -> None:
        super().__init__(listener.settings, listener.uvicorn_state, {"connection": self})
        self.waited_s = 0  # Since the client last made progress.
        self.first_ticket: int | None = next_ticket()  # Its first request began when it was opened.
        self.is_lost: asyncio.Future[None] = self.loop.create_future()
        self._listener, self._link = listener, link
        self._has_token, self._is_gone = False, False
        self._received_bytes = 0  # Since the client last made progress.

    async def begin(self) -> None:
        try:
            self._link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            tls = self.config.ssl
            if tls and not self._listener.needs_tls and await self._first_byte() != TLS_HANDSHAKE:
                tls = None
            await self.loop.connect_accepted_socket(lambda: self, self._link, ssl=tls)
        except OSError as error:  # The handshake failed, or we dropped it.
            traceback.clear_frames(error.__traceback__)  # Or its buffers would wait for the collector.
            self._leave_pools()
        except MemoryError:  # The client tries again.
            self.drop()

    async def _first_byte(self) -> bytes:
        """It is left to be read. Empty if the client has hung up, or we have dropped it."""
        while True:
            with suppress(BlockingIOError):
                return self._link.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            is_readable = asyncio.Event()
            self.loop.add_reader(self._link, is_readable.set)
            try:
                await is_readable.wait()
            finally:
                self.loop.remove_reader(self._link)

    def recognise(self, user: str) -> None:
        """It has shown a valid token of this user."""
        if not self._is_gone:
            self._has_token = True
            self._listener.unknown_callers.discard(self)
            self._listener.token_holders.add(self, user)

    def waits_for_client(self) -> bool:
        """Whether it is the client's turn: to send a request, to send more of its body, or to read."""
        if self.cycle is None or self.cycle.response_complete or self.flow.write_paused:
            return True
        return self.cycle.more_body and not self.flow.read_paused

    def drop(self) -> None:
        self._leave_pools()
        with suppress(OSError):
            self._link.shutdown(socket.SHUT_RDWR)  # It ends a handshake, which has no transport of ours yet.
        if self.transport is not None:
            self.transport.abort()

    def break_off(self) -> None:
        """Close it in place of the rest of an answer."""
        self.cycle.disconnected = True
        self.transport.close()

    def _leave_pools(self) -> None:
        self._is_gone = True
        self._listener.unknown_callers.discard(self)
        self._listener.token_holders.discard(self)

    def _note_progress(self) -> None:
        self.waited_s = self._received_bytes = 0

    # What asyncio and uvicorn call.

    def data_received(self, data: bytes) -> None:
        self._received_bytes += len(data)
        if self._has_token and self._received_bytes >= UPLOAD_STEP_BYTES:
            self._note_progress()
        super().data_received(data)

    def resume_writing(self) -> None:
        self._note_progress()
        super().resume_writing()

    def on_response_complete(self) -> None:
        self.first_ticket = None
        self._note_progress()
        super().on_response_complete()

    def connection_lost(self, exc: Exception | None) -> None:
        self._leave_pools()
        super().connection_lost(exc)
        self.is_lost.set_result(None)

    def send_400_response(self, msg: str) -> None:
        """uvicorn answers a malformed body itself, and would let the endpoint answer a second time."""
        if self.cycle:
            self.cycle.disconnected = True
        if self.cycle and self.cycle.response_started and self.cycle.more_body:
            self.transport.close()  # The request has had its answer already.
        else:
            super().send_400_response(msg)
