"""Slow links on one host, for tests and benchmarks. With BONDCHAIN_LINK=1,2 in its environment, a node
gets its packets as if over a link of 1 Gbit/s with a round trip of 2 ms.

A node has one link, which all its peers share in each direction. A packet waits for its turn at the sender,
and again at the receiver. A loan's cargo goes in portions, each of which does so, and others get in between.
The real connection works meanwhile, as encryption does while a real link carries the bytes.
Orders, reports and copies of files are not slowed. The node's measurement of its link is.
"""

import math
import threading
import time
from collections.abc import Callable
from queue import SimpleQueue

from bondchain.protocol.loans import LoanMessage
from bondchain.protocol.messages import Envelope, Message
from bondchain.protocol.node.link import size_bytes
from bondchain.runtime.net.encoding import INLINE_BYTES, portions
from bondchain.runtime.net.link_setting import wanted_link
from bondchain.runtime.net.stream import Stream
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.system.supervisor import start_thread

AHEAD_S = 0.002  # Bytes may be handed over so long before their turn, as to a socket's buffer.

Deliver = Callable[[Message], object]


def slowed_if_wanted(deliver: Deliver) -> Deliver:
    link = wanted_link()
    return SlowLink(deliver, link) if link else deliver


class Wire:
    """One direction of a node's link, which all its peers share. Any thread may call it."""

    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s, self._lock, self._busy_until_s = bytes_per_s, threading.Lock(), 0.0

    @property
    def is_full(self) -> bool:
        return self._busy_until_s > time.monotonic() + AHEAD_S

    def book(self, size_bytes: int, since_s: float = math.inf) -> tuple[float, float]:
        """Put bytes in line, and say when they begin to cross, and when they have."""
        with self._lock:
            begin_s = max(self._busy_until_s, min(since_s, time.monotonic()))
            self._busy_until_s = begin_s + size_bytes / self._bytes_per_s
            return begin_s, self._busy_until_s

    def wait_for_turn(self, size_bytes: int) -> float:
        """The caller then really moves the bytes. Returns when they will have crossed."""
        begin_s, crossed_s = self.book(size_bytes)
        _sleep_until(begin_s - AHEAD_S)
        return crossed_s


class _ReaderThread(threading.local):
    began_s = math.inf  # When the first large array of its present packet began to come.


class SlowLink:
    def __init__(self, deliver: Deliver, link: LinkSpeed) -> None:
        self._deliver, self._delay_s = deliver, link.delay_s
        self.outward, self._inward = Wire(link.bytes_per_s), Wire(link.bytes_per_s)
        self._packets: SimpleQueue[tuple[float, Message]] = SimpleQueue()
        self._loans: SimpleQueue[tuple[float, Message]] = SimpleQueue()
        self._lock, self._reader = threading.Lock(), _ReaderThread()
        self._crossed_at_s: dict[str, float] = {}  # By sender: when its last packet will have crossed.
        start_thread("stream", self._pass_on, self._packets)
        start_thread("stream", self._pass_on, self._loans)

    def moving_backlogs(self) -> set[str]:
        """The senders whose sockets would show one, if the link were real."""
        with self._lock:
            return {sender for sender, at_s in self._crossed_at_s.items() if at_s > time.monotonic()}

    def receive_array(self, stream: Stream, data: memoryview, is_cargo: bool) -> None:
        if not is_cargo:
            self._reader.began_s = min(self._reader.began_s, time.monotonic())
            stream.receive_into(data)
        elif len(data) <= INLINE_BYTES:  # On a real link it would slip in between the bytes of a large site.
            self._inward.book(len(data))
            stream.receive_into(data)
        else:
            for portion in portions(data):
                crossed_s = self._inward.wait_for_turn(len(portion))
                stream.receive_into(portion)
            _sleep_until(crossed_s)

    def __call__(self, message: Message) -> None:
        if isinstance(message, Envelope):
            payload = message.packet.payload
            began_s, self._reader.began_s = self._reader.began_s, math.inf
            with self._lock:
                _, crossed_s = self._inward.book(size_bytes(payload) if payload else 0, began_s)
                self._crossed_at_s[message.sender] = crossed_s
                self._packets.put((crossed_s + self._delay_s, message))
        elif isinstance(message, LoanMessage):
            self._loans.put((time.monotonic() + self._delay_s, message))
        else:
            self._deliver(message)

    def _pass_on(self, under_way: SimpleQueue[tuple[float, Message]]) -> None:
        while True:
            due_s, message = under_way.get()
            _sleep_until(due_s)
            self._deliver(message)
            del message  # Or its sites would stay in memory until the next one comes.


def _sleep_until(due_s: float) -> None:
    if (wait_s := due_s - time.monotonic()) > 0:
        time.sleep(wait_s)
