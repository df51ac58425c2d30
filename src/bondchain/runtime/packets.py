"""Packets between nodes, each peer's over a stream of its own.

A site at a cut is on the critical path, so the thread that made it also sends it, as far as the socket has
room: no other thread has to be woken and given a core first. Nothing that could block is done that way.
Connecting, and waiting for room, are left to a thread that each peer has.

Packets to one peer arrive in order or not at all. Those that a broken connection takes along are dropped,
and the link sends them again (protocol/link.py).
"""

import logging
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress

from bondchain.protocol.messages import Envelope, Message
from bondchain.runtime.frames import MALFORMED, FrameReader, FrameWriter
from bondchain.runtime.stream import Stream, call
from bondchain.runtime.supervisor import crash_on_error

SERVICE = b"packets"
QUEUED_PACKETS = 8192  # More than the sites that a migration sends at once.
CLOSE_IDLE_AFTER_S = 30.0  # A peer costs a thread at both ends, and most are needed for one migration only.

log = logging.getLogger(__name__)


def receive_packets(deliver: Callable[[Message], object], stream: Stream) -> None:
    reader = FrameReader(stream)
    while True:
        try:
            message = reader.read(stream.receive())
        except MALFORMED as error:
            log.warning("dropped a malformed message: %s", error)
            return  # Nothing tells where the next one begins.
        deliver(message)
        del message  # Or its site would stay in memory until the next one comes.


class Peer:
    def __init__(self, secret: bytes, address: str) -> None:
        self._secret, self._address = secret, address
        self.queue: deque[list[memoryview]] = deque(maxlen=QUEUED_PACKETS)  # Of each packet's frames.
        self._has_work, self._is_closed = threading.Event(), False
        self._sending = threading.Lock()  # Guards the rest.
        self._stream: Stream | None = None
        self._frames: Iterator[memoryview] = iter(())  # What is left of the packet under way,
        self._unsent = memoryview(b"")  # and of its frame under way.
        threading.Thread(target=crash_on_error(self._run), name="stream", daemon=True).start()

    def flush(self) -> None:
        """Send what is queued. Any thread may call it, and it never waits."""
        if self._sending.acquire(blocking=False):
            try:
                if self._stream and not _has_hung_up(self._stream):
                    self._send_queue(self._stream, socket.MSG_DONTWAIT)
                    return
                self._disconnect()
            except BlockingIOError:
                pass
            except OSError:
                self._disconnect()
            finally:
                self._sending.release()
        self._has_work.set()

    def close(self) -> None:
        self._is_closed = True
        self._has_work.set()

    def _run(self) -> None:
        while self._has_work.wait() and not self._is_closed:
            self._has_work.clear()
            with self._sending:
                try:
                    self._stream = self._stream or call(self._secret, self._address, SERVICE)
                    self._send_queue(self._stream, 0)
                except (OSError, MemoryError):
                    self._disconnect()
                    self.queue.clear()
        with self._sending:
            self._disconnect()

    def _send_queue(self, stream: Stream, flags: int) -> None:
        while True:
            if self._unsent:
                self._unsent = self._unsent[stream.socket.send(self._unsent, flags) :]
            elif frame := next(self._frames, None):
                self._unsent = stream.seal(frame)
            elif self.queue:
                self._frames = iter(self.queue.popleft())
            else:
                return

    def _disconnect(self) -> None:
        if self._stream:
            self._stream.socket.close()
        self._stream, self._frames, self._unsent = None, iter(()), memoryview(b"")


def _has_hung_up(stream: Stream) -> bool:
    """A peer that was restarted is called again at once. Writing first would lose a packet."""
    with suppress(BlockingIOError):
        stream.socket.recv(1, socket.MSG_DONTWAIT)
        return True
    return False


class Peers:
    """Call it from one thread at a time."""

    def __init__(self, secret: bytes) -> None:
        self._secret, self._writer = secret, FrameWriter()
        self._peers: dict[str, Peer] = {}
        self._used: set[str] = set()
        self._swept_s = time.monotonic()

    def post(self, address: str, envelope: Envelope) -> Peer | None:
        """Queue a packet, and return the peer to flush. Packets leave in the order of these calls."""
        try:
            peer = self._peers.get(address) or self._peers.setdefault(address, Peer(self._secret, address))
        except RuntimeError:
            return None  # There is no room for a thread just now.
        self._used.add(address)
        peer.queue.append(self._writer.frames(envelope))
        return peer

    def close_idle(self) -> None:
        if time.monotonic() - self._swept_s > CLOSE_IDLE_AFTER_S:
            for address in self._peers.keys() - self._used:
                self._peers.pop(address).close()
            self._used, self._swept_s = set(), time.monotonic()
