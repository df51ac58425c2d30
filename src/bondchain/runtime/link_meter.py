"""Measuring a node's link, so that the balancer knows it before a run begins.

The leader names a node on another machine. We send that node a few tiny frames and a few large bursts, over
the same kind of stream as sites take, and time its answers. Whatever else goes on can only slow them down,
so the fastest of each kind counts.
"""

import threading
import time
from contextlib import suppress

from bondchain.protocol.crossing import LinkSpeed
from bondchain.runtime.slow_link import wanted_link
from bondchain.runtime.stream import Stream, Trust, call
from bondchain.runtime.supervisor import crash_on_error

SERVICE = b"echo"
PATIENCE_S = 5.0
ROUND_TRIPS, BURSTS = 5, 3  # TCP starts slowly, so the first burst says little.
BURST_BYTES = 2**20
FIRST_PAUSE_S, LONGEST_PAUSE_S = 2.0, 300.0  # It doubles. A node's first moments are busy ones.


def answer(stream: Stream) -> None:
    """The other node's side: a byte for each frame."""
    stream.set_patience(PATIENCE_S)
    slow_link = wanted_link()
    while True:
        size_bytes = len(stream.receive(BURST_BYTES))
        if slow_link:
            time.sleep(2 * slow_link.delay_s + size_bytes / slow_link.bytes_per_s)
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

    def tick(self, address: str, is_busy: bool) -> None:
        """Begin a measurement against this address, if one is due. It never waits."""
        if address and time.monotonic() >= self._due_s:
            self._due_s = time.monotonic() + self._pause_s
            self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)
            with suppress(RuntimeError):  # There is no room for a thread just now.
                arguments = address, is_busy
                threading.Thread(
                    None, crash_on_error(self._measure), "stream", arguments, daemon=True
                ).start()

    def _measure(self, address: str, is_busy: bool) -> None:
        with suppress(OSError, MemoryError, ValueError, OverflowError):  # The address may be nonsense.
            stream = call(self._trust, address, SERVICE, PATIENCE_S)
            with stream.socket:
                new, old = measure(stream), self.link
            if old and is_busy:  # Our own runs were on the link, so it is no sign of a worse one.
                new = LinkSpeed(min(new.delay_s, old.delay_s), max(new.bytes_per_s, old.bytes_per_s))
            self.link = new
