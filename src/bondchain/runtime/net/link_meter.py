"""Measuring a node's link, so that the balancer knows it before a run begins.

The leader names two nodes on other machines. We send each a few tiny frames and two large bursts, over the
same kind of stream as sites take, and time its answers. Other traffic, or a partner's bad link, can only slow
them down. So the fastest of each kind counts.
"""

import socket
import time
from collections.abc import Sequence
from contextlib import suppress

from bondchain.runtime.net.link_setting import wanted_link
from bondchain.runtime.net.stream import Stream, Trust, call
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.system.supervisor import start_thread

SERVICE = b"echo"
PATIENCE_S = 5.0
ROUND_TRIPS, BURSTS = 5, 2  # TCP starts slowly, so the first burst says little.
BURST_BYTES = 2**20
MOST_GUEST_STREAMS = 8  # Of one certificate. Each holds a burst.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 2.0, 30.0  # Between measurements. A node's first moments are busy ones.


def answer(stream: Stream) -> None:
    """The other node's side: a byte for each frame."""
    stream.set_patience(PATIENCE_S)
    slow_link, began_s = wanted_link(), 0.0

    def note_first_bytes(_: int) -> None:
        nonlocal began_s
        began_s = time.monotonic()

    while True:
        size_bytes = len(stream.receive(BURST_BYTES, note_first_bytes))
        if slow_link:
            crossing_s = began_s + size_bytes / slow_link.bytes_per_s - time.monotonic()
            time.sleep(2 * slow_link.delay_s + max(0.0, crossing_s))
        stream.send(b".")


def measure(stream: Stream) -> LinkSpeed:
    def answered_after_s(frame: bytes) -> float:
        began_s = time.perf_counter()
        stream.send(frame)
        stream.receive()
        return time.perf_counter() - began_s

    round_trip_s = min(answered_after_s(b".") for _ in range(ROUND_TRIPS))
    burst_s = min(answered_after_s(bytes(BURST_BYTES)) for _ in range(BURSTS))
    sending_s = max(burst_s - round_trip_s, burst_s / 20)  # Any less would be lost in the noise.
    return LinkSpeed(round_trip_s / 2, BURST_BYTES / sending_s)


class LinkMeter:
    def __init__(self, trust: Trust) -> None:
        self._trust = trust
        self.link: LinkSpeed | None = None
        self._due_s, self._pause_s = 0.0, FIRST_PAUSE_S
        self._is_stopped, self._sockets = False, set[socket.socket]()

    def stop(self) -> None:
        """For good, and at once. A machine under notice needs all of its link."""
        self._is_stopped = True
        for each in self._sockets.copy():
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def tick(self, partners: Sequence[str], is_busy: bool) -> None:
        """Begin a measurement against these addresses, if one is due. It never waits."""
        if partners and not self._is_stopped and time.monotonic() >= self._due_s:
            self._due_s = time.monotonic() + self._pause_s
            self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)
            with suppress(RuntimeError):  # There is no room for a thread just now.
                start_thread("stream", self._measure, partners, is_busy)

    def _measure(self, partners: Sequence[str], is_busy: bool) -> None:
        # While our own runs use the link, a worse figure is no sign of a worse link.
        found = [self.link] if self.link and is_busy else []
        for address in partners:
            with suppress(OSError, MemoryError, ValueError, OverflowError):  # The address may be nonsense.
                stream = call(self._trust, address, SERVICE, PATIENCE_S)
                self._sockets.add(stream.socket)
                try:
                    if self._is_stopped:
                        return
                    found.append(measure(stream))
                finally:
                    self._sockets.remove(stream.socket)
                    stream.socket.close()
        if found:
            shortest_delay_s = min(each.delay_s for each in found)
            self.link = LinkSpeed(shortest_delay_s, max(each.bytes_per_s for each in found))
