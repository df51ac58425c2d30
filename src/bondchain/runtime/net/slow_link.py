"""Slow links on one host, for tests and benchmarks. With BONDCHAIN_LINK=1,2 in its environment, a node
gets its packets as if over a link of 1 Gbit/s with a round trip of 2 ms.

All packets to one node share its link, one after another. The times are added to those that the real
connection takes. Orders, reports and copies of files are not slowed. The node's measurement of its link is.
"""

import math
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue

from bondchain.errors import BadInput
from bondchain.protocol.messages import Envelope, Message
from bondchain.protocol.node.link import size_bytes
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.system.supervisor import start_thread

# This shows on one host how a run would fare on separate machines: 1,2 measured as 0.88 Gbit/s and 2.4 ms. It
# is off because it only slows a run. Turn it on for tests and benchmarks, and never for real work. Journal:
# journal/balancing/measured-links.md.
VARIABLE = "BONDCHAIN_LINK"

Deliver = Callable[[Message], object]


def slowed_if_wanted(deliver: Deliver) -> Deliver:
    link = wanted_link()
    return SlowLink(deliver, link) if link else deliver


def wanted_link() -> LinkSpeed | None:
    if not (text := os.environ.get(VARIABLE)):
        return None
    with suppress(ValueError):
        gbit_per_s, round_trip_ms = map(float, text.split(","))
        if gbit_per_s > 0 and 0 <= round_trip_ms < math.inf:
            return LinkSpeed(round_trip_ms / 2000, gbit_per_s * 1e9 / 8)
    raise BadInput(f"{VARIABLE} cannot be {text!r}.", "give Gbit/s and a round trip in ms, such as 1,2.")


class SlowLink:
    def __init__(self, deliver: Deliver, link: LinkSpeed) -> None:
        self._deliver, self._link = deliver, link
        self._under_way: SimpleQueue[tuple[float, Message]] = SimpleQueue()
        self._lock, self._busy_until_s = threading.Lock(), 0.0
        self._crossed_at_s: dict[str, float] = {}  # By sender: when its last packet will have crossed.
        start_thread("stream", self._pass_on)

    def moving_backlogs(self) -> set[str]:
        """The senders whose sockets would show one, if the link were real."""
        with self._lock:
            return {sender for sender, at_s in self._crossed_at_s.items() if at_s > time.monotonic()}

    def __call__(self, message: Message) -> None:
        if not isinstance(message, Envelope):
            self._deliver(message)
            return
        payload = message.packet.payload
        with self._lock:
            sending_s = size_bytes(payload) / self._link.bytes_per_s if payload else 0.0
            self._busy_until_s = max(self._busy_until_s, time.monotonic()) + sending_s
            self._crossed_at_s[message.sender] = self._busy_until_s
            self._under_way.put((self._busy_until_s + self._link.delay_s, message))

    def _pass_on(self) -> None:
        while True:
            due_s, message = self._under_way.get()
            time.sleep(max(0.0, due_s - time.monotonic()))
            self._deliver(message)
            del message  # Or its sites would stay in memory until the next one comes.
