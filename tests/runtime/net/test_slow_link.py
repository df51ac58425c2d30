import time
from queue import SimpleQueue

import pytest

from bondchain.errors import BadInput
from bondchain.mps.site import zero_site
from bondchain.protocol.messages import Envelope, OldValues
from bondchain.protocol.node.link import Link, size_bytes
from bondchain.runtime.net.link_setting import VARIABLE
from bondchain.runtime.net.slow_link import slowed_if_wanted


def test_packets_keep_their_order_and_never_come_early(monkeypatch):
    payload, link, arrivals = OldValues(0, (zero_site(0, ""),)), Link(), SimpleQueue()
    monkeypatch.setenv(VARIABLE, f"{size_bytes(payload) * 8e-9 / 0.01},40")  # 10 ms each, and 20 on the way.
    deliver = slowed_if_wanted(lambda message: arrivals.put((message.packet.number, time.monotonic())))
    began_s = time.monotonic()
    for _ in range(5):
        deliver(Envelope("r1", 1, 1, "n0", 1, "n1", 1, link.send(payload, 0.0)))
    for expected in range(1, 6):
        number, arrived_s = arrivals.get(timeout=60)
        assert number == expected and arrived_s - began_s > 0.0199 + 0.01 * number


@pytest.mark.parametrize("text", ["1", "fast,2", "0,2", "1,-2", "1,nan"])
def test_a_link_that_makes_no_sense_is_refused(monkeypatch, text):
    monkeypatch.setenv(VARIABLE, text)
    with pytest.raises(BadInput, match="such as 1,2"):
        slowed_if_wanted(print)
