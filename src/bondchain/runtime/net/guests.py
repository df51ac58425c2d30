"""What guests may take of a node's memory.

A guest's message is *charged* for each part of it before that is read or decoded. All the messages that are
being read may take a few megabytes. Beyond that, a guest must take part in a run on this node, and the node
must have the room. If it has not, that run gives way, as it would if one of its tasks did not fit.

Guests choose their own names, so whatever is counted here goes by their certificate.
"""

import socket
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from bondchain.config.certificates import Holder
from bondchain.protocol.messages import Envelope, Message
from bondchain.protocol.node.node import HOLD_EARLY_S
from bondchain.runtime.net.stream import Stream

UNASKED_BYTES = 2**22  # Guests may have so much under way, and send so much, before the room is measured.
EARLY_BYTES = 2**25  # Of the packets that wait for their plan. The link sends those beyond it again.


class GuestHost(Protocol):
    """The node. Any thread may ask it."""

    def shares_a_run(self, guest: Holder) -> bool: ...

    def find_room(self, guest: Holder, needed_bytes: int) -> bool:
        """If there is none, a run of this guest's gives way."""

    def can_open(self, envelope: Envelope) -> bool: ...


class NoRuns:
    """A host on which no guest takes part in anything."""

    def shares_a_run(self, guest: Holder) -> bool:
        return False

    def find_room(self, guest: Holder, needed_bytes: int) -> bool:
        return False

    def can_open(self, envelope: Envelope) -> bool:
        return False


class GuestIntake:
    def __init__(self, host: GuestHost) -> None:
        self._host, self._lock = host, threading.Lock()
        self._under_way: dict[Stream, int] = {}  # What each message that is being read has been charged.
        self._unmeasured_bytes = 0  # Charged since the room was last measured.
        self._early_bytes, self._early_since_s = 0, 0.0

    def receive(
        self, stream: Stream, next_message: Callable[[], Message], deliver: Callable[[Message], object]
    ) -> None:
        """Deliver one message, whose reader calls `charge`. Raises OSError if the stream must end."""
        try:
            message = next_message()
            if not isinstance(message, Envelope) or self._host.can_open(message) or self._may_wait(stream):
                deliver(message)
        finally:
            with self._lock:
                self._under_way.pop(stream, None)

    def charge(self, stream: Stream, size_bytes: int) -> None:
        """Raises ConnectionError if the message may not take so many more bytes."""
        guest, is_partner = stream.peer.with_its_group, self._host.shares_a_run(stream.peer)
        with self._lock:
            needed_bytes = sum(self._under_way.values()) + size_bytes
            if not is_partner and needed_bytes > UNASKED_BYTES:
                raise ConnectionError(f"{guest.machine} takes part in no run here")
            self._under_way[stream] = self._under_way.get(stream, 0) + size_bytes
            self._unmeasured_bytes += size_bytes
            if not is_partner or self._unmeasured_bytes <= UNASKED_BYTES:
                return
            self._unmeasured_bytes = 0
            greediest = self._taken_bytes().most_common(1)[0][0]
        if not self._host.find_room(greediest, needed_bytes):
            self._hang_up_on(greediest)
            if greediest == guest:
                raise ConnectionError("there is no room for its message")

    def tick(self) -> None:
        """A guest whose run has left the node must not go on holding memory with half a message."""
        with self._lock:
            taken_bytes = self._taken_bytes()
        for guest, size_bytes in taken_bytes.items():
            if size_bytes > UNASKED_BYTES and not self._host.shares_a_run(guest):
                self._hang_up_on(guest)

    def _taken_bytes(self) -> Counter[Holder]:
        taken_bytes = Counter[Holder]()
        for stream, size_bytes in self._under_way.items():
            taken_bytes[stream.peer.with_its_group] += size_bytes
        return taken_bytes

    def _hang_up_on(self, guest: Holder) -> None:
        with self._lock:  # No socket is closed while its stream is among these.
            for stream in (stream for stream in self._under_way if stream.peer.with_its_group == guest):
                with suppress(OSError):
                    stream.socket.shutdown(socket.SHUT_RDWR)

    def _may_wait(self, stream: Stream) -> bool:
        with self._lock:
            if time.monotonic() - self._early_since_s > HOLD_EARLY_S:
                self._early_bytes, self._early_since_s = 0, time.monotonic()
            if has_room := self._early_bytes + self._under_way[stream] <= EARLY_BYTES:
                self._early_bytes += self._under_way[stream]
            return has_room
