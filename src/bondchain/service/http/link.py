"""The socket between a coordinator and its front (front.py), and the frames that cross it.

One socket carries all calls, each under a number. What a round of the event loop sends leaves in one write,
since after each system call the coordinator must wait for its interpreter again. Neither side ever blocks.
The buffers need no limit, as each call has at most one piece of a body under way in each direction.
"""

import asyncio
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, Generic, TypeVar

from msgspec import Struct, msgpack

from bondchain.system.shortage import packed

READ_BYTES = 2**17
SHORTAGE_PAUSE_S = 0.01
_LENGTH = struct.Struct("<Q")

Headers = list[tuple[bytes, bytes]]


class _LinkFrame(Struct, tag=True, array_like=True, gc=False):
    pass


class BeginCall(_LinkFrame):
    call: int
    ticket: int  # From when the front first knew of the call: see runtime/tickets.py.
    method: str
    path: str
    query: bytes
    headers: Headers


class BodyPiece(_LinkFrame):
    """Of a request's body or of an answer's. One that is not the last is followed by none until `Next`."""

    call: int
    data: bytes
    is_last: bool


class Next(_LinkFrame):
    """Send the next piece. The coordinator asks even for the first, so no stranger's body is read."""

    call: int


class CallGone(_LinkFrame):
    """From the front: the client has left. From the coordinator: the answer breaks off here."""

    call: int


class FrontEcho(_LinkFrame):
    """The front is alive."""


class CallTaken(_LinkFrame):
    """The coordinator has begun this call. Any other frame about the call says that too."""

    call: int


class Recognised(_LinkFrame):
    call: int
    user: str


class AnswerHead(_LinkFrame):
    call: int
    status: int
    headers: Headers


ToCoordinator = BeginCall | BodyPiece | Next | CallGone | FrontEcho
ToFront = CallTaken | Recognised | AnswerHead | BodyPiece | Next | CallGone
Incoming = TypeVar("Incoming")


class FrontLink(Generic[Incoming]):
    """Make it and use it inside the event loop. A lack of memory only delays it."""

    def __init__(
        self,
        end: socket.socket,
        kind: Any,
        handle: Callable[[Incoming], None],
        before_write: Callable[[], None] = lambda: None,
    ) -> None:
        """`handle` is given each frame, which is of this `kind`."""
        self._end, self._handle, self._before_write = end, handle, before_write
        self._decode = msgpack.Decoder(kind).decode
        self._chunk, self._received, self._unsent = b"", bytearray(), bytearray()
        self._loop, self._is_flush_due, self._is_full = asyncio.get_running_loop(), False, False
        self.is_closed = asyncio.Event()  # The other process has ended.
        end.setblocking(False)
        self._loop.add_reader(end, self._despite_shortage, self._read)

    @property
    def is_backed_up(self) -> bool:
        return bool(self._unsent)

    def send(self, frame: _LinkFrame) -> None:
        if not self._is_flush_due:
            self._loop.call_soon(self._despite_shortage, self._flush)
            self._is_flush_due = True
        data = packed(frame)
        self._unsent += _LENGTH.pack(len(data)) + data

    def send_despite_shortage(self, frame: _LinkFrame) -> None:
        """For a frame that may come late, but must come."""
        self._despite_shortage(partial(self.send, frame))

    def _despite_shortage(self, step: Callable[[], None]) -> None:
        try:
            step()
        except MemoryError:
            self._loop.call_later(SHORTAGE_PAUSE_S, self._despite_shortage, step)
        except ConnectionError:
            self._loop.remove_reader(self._end)
            self._loop.remove_writer(self._end)
            self.is_closed.set()

    def _flush(self) -> None:
        self._before_write()
        self._is_flush_due = False
        self._write()

    def _write(self) -> None:
        with suppress(BlockingIOError):
            del self._unsent[: self._end.send(self._unsent)]
        if self._unsent and not self._is_full:
            self._loop.add_writer(self._end, self._despite_shortage, self._write)
        elif self._is_full and not self._unsent:
            self._loop.remove_writer(self._end)
        self._is_full = bool(self._unsent)

    def _read(self) -> None:
        """No step loses a byte if it fails for lack of memory."""
        with suppress(BlockingIOError):
            if not self._chunk:
                self._chunk = self._end.recv(READ_BYTES)
            if not self._chunk:
                raise ConnectionResetError
        received = self._received
        received += self._chunk
        self._chunk = b""
        while len(received) >= _LENGTH.size:
            if len(received) < (stop := _LENGTH.size + _LENGTH.unpack_from(received)[0]):
                return
            self._handle(self._decode(received[_LENGTH.size : stop]))
            del received[:stop]
