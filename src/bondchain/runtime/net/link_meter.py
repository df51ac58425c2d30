"""Measuring a node's link, so that the balancer knows it before a run begins.

The leader names two nodes on other machines. We send each a few tiny frames and a few large bursts, over the
same kind of stream as sites take, and time its answers. Other traffic, or a partner's bad link, can only slow
them down. So the fastest of each kind counts.

While the node's own runs use the link, a worse figure is no sign of a worse link. That takes two signs: their
packets *crawl* in or out, and for some seconds so do bursts in that direction, with both partners.
"""

import math
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple

from bondchain.runtime.net.link_setting import wanted_link
from bondchain.runtime.net.precedence import INWARD
from bondchain.runtime.net.stream import Stream, Trust, call, received_bytes
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.system.supervisor import start_thread

SERVICE = b"echo"
PATIENCE_S = 5.0
ROUND_TRIPS, BURST_BYTES = 5, 2**20
# TCP starts slowly, so the first two say little. But on a link that hardly works, one takes long enough.
BURSTS_BYTES, LONG_BURST_S = (BURST_BYTES // 8, BURST_BYTES, BURST_BYTES), 0.7
SLOW_START_ROUND_TRIPS = 8
_REQUESTS = {f"send {size_bytes}".encode(): size_bytes for size_bytes in BURSTS_BYTES}
MOST_GUEST_STREAMS = 8  # Of one certificate. Each holds a burst.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 2.0, 30.0  # Between measurements. A node's first moments are busy ones.
CRAWLING_SHARE = 1 / 16  # Of the link's speed. A stream that shares a sound link gets more.
CRAWLS_FOR_S, PROVEN_AFTER_S = 1.0, 3.0  # Packets, and then bursts. A host may stall a machine for a moment.
CRAWLING_PAUSE_S = 5.0  # A slow peer makes packets crawl too, and may do so for long.


class PacketFlow(NamedTuple):
    """Of a node's packets in one direction."""

    size_bytes: int  # That have crossed since this was last counted.
    is_waiting: bool  # More have yet to.


class InwardStreams:
    """Counts the bytes that come on the streams of packets, each of which has a thread."""

    def __init__(self) -> None:
        self._counted_bytes: dict[socket.socket, int] = {}
        self._lock = threading.Lock()

    @contextmanager
    def counting(self, stream: Stream) -> Iterator[None]:
        with self._lock:
            self._counted_bytes[stream.socket] = 0
        try:
            yield
        finally:
            with self._lock:
                del self._counted_bytes[stream.socket]

    def traffic(self) -> PacketFlow:
        size_bytes = 0
        with self._lock:
            for connection, before in self._counted_bytes.items():
                with suppress(OSError):
                    self._counted_bytes[connection] = received_bytes(connection)
                size_bytes += self._counted_bytes[connection] - before
        return PacketFlow(size_bytes, INWARD.is_in_use)


ARRIVALS = InwardStreams()  # A process has one link.


def answer(stream: Stream) -> None:
    """The other node's side: a byte for each frame, or a burst if that is asked for."""
    stream.set_patience(PATIENCE_S)
    slow_link, began_s = wanted_link(), 0.0

    def note_first_bytes(_: int) -> None:
        nonlocal began_s
        began_s = time.monotonic()

    while True:
        frame = stream.receive(BURST_BYTES, note_first_bytes)
        reply = bytes(_REQUESTS.get(bytes(frame[:16]), 1))
        if slow_link:
            crossing_s = began_s + max(len(frame), len(reply)) / slow_link.bytes_per_s - time.monotonic()
            time.sleep(2 * slow_link.delay_s + max(0.0, crossing_s))
        stream.send(reply)


def measure(stream: Stream, is_inward: bool = False) -> LinkSpeed:
    def answered_after_s(frame: bytes) -> float:
        began_s = time.perf_counter()
        stream.send(frame)
        stream.receive(BURST_BYTES)
        return time.perf_counter() - began_s

    round_trip_s, bytes_per_s = min(answered_after_s(b".") for _ in range(ROUND_TRIPS)), 0.0
    for size_bytes in BURSTS_BYTES:
        try:
            burst_s = answered_after_s(f"send {size_bytes}".encode() if is_inward else bytes(size_bytes))
        except TimeoutError:  # The link is no faster than this.
            burst_s = PATIENCE_S
        is_long = burst_s >= min(PATIENCE_S, LONG_BURST_S + SLOW_START_ROUND_TRIPS * round_trip_s)
        if is_long or size_bytes == BURST_BYTES:
            sending_s = max(burst_s - round_trip_s, burst_s / 20)  # Any less would be lost in the noise.
            bytes_per_s = max(bytes_per_s, size_bytes / sending_s)
        if is_long:
            break
    return LinkSpeed(round_trip_s / 2, bytes_per_s)


class _Crawl:
    """For how long the packets in one direction have waited, and crossed at next to no speed."""

    def __init__(self) -> None:
        self._since_s, self._size_bytes = math.inf, 0

    def see(self, traffic: PacketFlow, crawl_bytes_per_s: float) -> None:
        now_s, self._size_bytes = time.monotonic(), self._size_bytes + traffic.size_bytes
        if not (traffic.is_waiting and self._size_bytes < crawl_bytes_per_s * (now_s - self._since_s)):
            self._since_s, self._size_bytes = now_s if traffic.is_waiting else math.inf, 0

    @property
    def has_lasted(self) -> bool:
        return time.monotonic() - self._since_s >= CRAWLS_FOR_S


class LinkMeter:
    def __init__(self, trust: Trust) -> None:
        self._trust = trust
        self.link: LinkSpeed | None = None
        self._due_s, self._pause_s = 0.0, FIRST_PAUSE_S
        self._ended_s = -math.inf  # When the last measurement did. Infinite while one is under way.
        self._outward, self._inward = _Crawl(), _Crawl()
        self._is_inward = False  # Of bursts: the direction in which the link was last found to have slowed.
        self._is_stopped, self._sockets = False, set[socket.socket]()

    def stop(self) -> None:
        """For good, and at once. A machine under notice needs all of its link."""
        self._is_stopped = True
        for each in self._sockets.copy():
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def see_packets(self, outward: PacketFlow, inward: PacketFlow) -> None:
        """Call it about twice a second."""
        self._outward.see(outward, self._crawl_bytes_per_s)
        self._inward.see(inward, self._crawl_bytes_per_s)

    def tick(self, partners: Sequence[str], is_busy: bool) -> None:
        """Begin a measurement against these addresses, if one is due. It never waits."""
        now_s, is_crawling = time.monotonic(), self._outward.has_lasted or self._inward.has_lasted
        is_due = now_s >= self._due_s or (is_crawling and now_s >= self._ended_s + CRAWLING_PAUSE_S)
        if partners and is_due and self._ended_s < math.inf and not self._is_stopped:
            self._due_s, self._ended_s = now_s + self._pause_s, math.inf
            self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)
            is_inward = not self._outward.has_lasted if is_crawling else self._is_inward
            try:
                start_thread("stream", self._measure, partners, is_busy, is_crawling, is_inward)
            except RuntimeError:  # There is no room for a thread just now.
                self._ended_s = now_s

    @property
    def _crawl_bytes_per_s(self) -> float:
        return CRAWLING_SHARE * self.link.bytes_per_s if self.link else 0.0

    def _measure(self, partners: Sequence[str], is_busy: bool, is_crawling: bool, is_inward: bool) -> None:
        began_s, found = time.monotonic(), self._speeds_with(partners, is_inward)

        def has_slowed() -> bool:
            best = max((each.bytes_per_s for each in found), default=math.inf)
            return is_crawling and best < self._crawl_bytes_per_s and not self._is_stopped

        while has_slowed() and time.monotonic() - began_s < PROVEN_AFTER_S:
            time.sleep(PROVEN_AFTER_S / 10)
            found += self._speeds_with(partners, is_inward)
        if has_slowed():  # If that passes, it should soon be known.
            self._due_s, self._pause_s = time.monotonic() + FIRST_PAUSE_S, 2 * FIRST_PAUSE_S
            self._is_inward = is_inward
        elif self.link and is_inward != self._is_inward:
            found = []  # The figure is of the other direction.
        elif self.link and is_busy:
            found.append(self.link)
        if found and not self._is_stopped:
            shortest_delay_s = min(each.delay_s for each in found)
            self.link = LinkSpeed(shortest_delay_s, max(each.bytes_per_s for each in found))
        self._ended_s = time.monotonic()

    def _speeds_with(self, partners: Sequence[str], is_inward: bool) -> list[LinkSpeed]:
        found = []
        for address in partners:
            with suppress(OSError, MemoryError, ValueError, OverflowError):  # The address may be nonsense.
                stream = call(self._trust, address, SERVICE, PATIENCE_S)
                self._sockets.add(stream.socket)
                try:
                    if self._is_stopped:
                        break
                    found.append(measure(stream, is_inward))
                finally:
                    self._sockets.remove(stream.socket)
                    stream.socket.close()
        return found
