"""Telling the coordinators of a read that has stopped a node altogether.

A node reads its programs a page at a time, some of them while it holds its lock. If such a read hangs, the
node makes no more reports. So a thread with streams of its own repeats the last one, with the read's age.
That report answers no new orders, so the node still counts as silent.
"""

import time
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from bondchain.protocol.cluster.slowness import WAITING_READ_S
from bondchain.protocol.messages import Report
from bondchain.runtime.hang_timer import ReadTimer
from bondchain.runtime.net.peers import Peers

LOOK_EVERY_S = 0.5


class HangAlarm:
    def __init__(self, reads: ReadTimer, peers: Peers, coordinators: Sequence[str]) -> None:
        self._reads, self._peers, self._coordinators = reads, peers, coordinators
        self._report: Report | None = None
        self._reported_s = 0.0

    def see_report(self, report: Report) -> None:
        self._report, self._reported_s = report, time.monotonic()

    def run(self) -> None:
        while True:
            time.sleep(LOOK_EVERY_S)
            with suppress(MemoryError):
                self._look()

    def _look(self) -> None:
        hung_s = self._reads.hung_read_s()
        if self._report and min(hung_s, time.monotonic() - self._reported_s) >= WAITING_READ_S:
            for address in self._coordinators:
                if peer := self._peers.post(address, replace(self._report, hung_read_s=hung_s)):
                    peer.flush()
