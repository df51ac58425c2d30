"""Slow links on one host, for tests and benchmarks. With BONDCHAIN_LINK=1,2 in its environment, a node
gets its packets as if over a link of 1 Gbit/s with a round trip of 2 ms.

A node has one link, which all its peers share in each direction. A packet waits for its turn at the sender,
and again at the receiver. A cargo goes in portions, each of which does so, and others get in between. The
small packets of groups take their bytes from the link, but wait for no turn.
The real connection works meanwhile, as encryption does while a real link carries the bytes.
A copy of a file takes half of the link from the packets that cross meanwhile, as a second TCP stream would.
Orders, reports and disks are not slowed. The node's measurement of its link is.
"""

import threading
import time
from collections.abc import Callable
from queue import SimpleQueue
from typing import NamedTuple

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


class Booking(NamedTuple):
    begin_s: float
    crossed_s: float  # Unless copies get in between.
    copying_s: float  # What copies had taken from packets before.


class Wire:
    """One direction of a node's link, which all its peers share. Any thread may call it."""

    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s, self._lock, self._busy_until_s = bytes_per_s, threading.Lock(), 0.0
        self._copying_until_s = self._copying_s = 0.0

    @property
    def is_full(self) -> bool:
        return self._busy_until_s > time.monotonic() + AHEAD_S

    def book(self, size_bytes: int) -> Booking:
        """Put bytes in line."""
        with self._lock:
            begin_s = max(self._busy_until_s, time.monotonic())
            self._busy_until_s = begin_s + size_bytes / self._bytes_per_s
            return Booking(begin_s, self._busy_until_s, self._copying_s)

    def wait_for_turn(self, size_bytes: int) -> Booking:
        """The caller then really moves the bytes."""
        booking = self.book(size_bytes)
        _sleep_until(booking.begin_s - AHEAD_S)
        return booking

    def crossed_s(self, booking: Booking) -> float:
        """When those bytes will have crossed, as far as is known now."""
        return booking.crossed_s + self._copying_s - booking.copying_s

    def wait_until_crossed(self, booking: Booking, early_s: float = 0.0) -> float:
        """Returns when that was."""
        while (crossed_s := self.crossed_s(booking)) - early_s > time.monotonic():
            _sleep_until(crossed_s - early_s)
        return crossed_s

    def wait_for_copy(self, size_bytes: int) -> None:
        """Call it for each chunk of a file."""
        with self._lock:
            begin_s, takes_s = max(self._copying_until_s, time.monotonic()), size_bytes / self._bytes_per_s
            taken_s = min(takes_s, max(0.0, self._busy_until_s - begin_s))
            self._copying_until_s = begin_s + takes_s + taken_s
            self._busy_until_s += taken_s
            self._copying_s += taken_s
        _sleep_until(begin_s - AHEAD_S)


class _ReaderThread(threading.local):
    booked_bytes = 0  # Of its present packet,
    booking: Booking | None = None  # and the booking of its last large array.


class SlowLink:
    def __init__(self, deliver: Deliver, link: LinkSpeed) -> None:
        self._deliver, self._delay_s = deliver, link.delay_s
        self.outward, self.inward = Wire(link.bytes_per_s), Wire(link.bytes_per_s)
        self._packets: SimpleQueue[tuple[Booking | float, Message]] = SimpleQueue()
        self._of_groups: SimpleQueue[tuple[Booking | float, Message]] = SimpleQueue()
        self._lock, self._reader = threading.Lock(), _ReaderThread()
        self._crossing: dict[str, Booking] = {}  # By sender: its last packet, until that has crossed.
        start_thread("stream", self._pass_on, self._packets)
        start_thread("stream", self._pass_on, self._of_groups)

    def moving_backlogs(self) -> set[str]:
        """The senders whose sockets would show one, if the link were real."""
        with self._lock:
            now_s, crossed_s = time.monotonic(), self.inward.crossed_s
            self._crossing = {name: each for name, each in self._crossing.items() if crossed_s(each) > now_s}
            return set(self._crossing)

    def receive_array(self, stream: Stream, data: memoryview, is_cargo: bool) -> None:
        if not is_cargo:
            self._reader.booked_bytes += len(data)
            self._reader.booking = self.inward.book(len(data))
            stream.receive_into(data)
        elif len(data) <= INLINE_BYTES:  # On a real link it would slip in between the bytes of a large site.
            self.inward.book(len(data))
            stream.receive_into(data)
        else:
            for portion in portions(data):
                booking = self.inward.wait_for_turn(len(portion))
                stream.receive_into(portion)
            self.inward.wait_until_crossed(booking)

    def __call__(self, message: Message) -> None:
        if isinstance(message, Envelope) and message.lane != "sites":
            self._of_groups.put((time.monotonic(), message))
            self._reader.booked_bytes, self._reader.booking = 0, None
        elif isinstance(message, Envelope):
            payload, reader = message.packet.payload, self._reader
            rest_bytes = max(0, (size_bytes(payload) if payload else 0) - reader.booked_bytes)
            with self._lock:
                booking = self.inward.book(rest_bytes)
                if reader.booking and rest_bytes <= INLINE_BYTES:  # Those crossed first, in the frame.
                    booking = reader.booking
                self._crossing[message.sender] = booking
                self._packets.put((booking, message))
            reader.booked_bytes, reader.booking = 0, None
        else:
            self._deliver(message)

    def _pass_on(self, under_way: SimpleQueue[tuple[Booking | float, Message]]) -> None:
        while True:
            crossed, message = under_way.get()
            crossed_s = self.inward.wait_until_crossed(crossed) if isinstance(crossed, Booking) else crossed
            _sleep_until(crossed_s + self._delay_s)
            self._deliver(message)
            del message  # Or its sites would stay in memory until the next one comes.


def _sleep_until(due_s: float) -> None:
    if (wait_s := due_s - time.monotonic()) > 0:
        time.sleep(wait_s)
