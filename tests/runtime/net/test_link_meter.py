import threading
import time
from types import SimpleNamespace

import pytest

from bondchain.runtime.net import link_meter, link_setting
from bondchain.runtime.net.stream import StreamListener, call
from bondchain.schemas.link_speed import LinkSpeed
from tests.trusts import trust_of


def test_a_slow_link_is_not_taken_for_a_faster_one_and_a_bad_address_does_no_harm(monkeypatch):
    monkeypatch.setenv(link_setting.VARIABLE, "0.05,20")
    monkeypatch.setattr(link_meter, "FIRST_PAUSE_S", 0.1)
    listener = StreamListener(trust_of("m1"), "127.0.0.1", "127.0.0.1", 0)
    listener.start({link_meter.SERVICE: link_meter.answer})
    meter = link_meter.LinkMeter(trust_of("m0"))
    while meter.link is None:
        meter.tick(["nonsense", listener.address], is_busy=False)
        time.sleep(0.05)
    assert meter.link.delay_s >= 0.01 and meter.link.bytes_per_s < 2 * 0.05 * 1e9 / 8


def test_a_meter_that_is_stopped_sends_nothing_more():
    meter, sizes, has_ended = link_meter.LinkMeter(trust_of("a")), [], threading.Event()

    def stop_it(stream):
        try:
            while True:
                sizes.append(len(stream.receive(link_meter.BURST_BYTES)))
                meter.stop()
                stream.send(b".")
        finally:
            has_ended.set()

    listener = StreamListener(trust_of("b"), "127.0.0.1", "127.0.0.1", 0)
    listener.start({link_meter.SERVICE: stop_it})
    meter.tick([listener.address] * 2, is_busy=False)
    assert has_ended.wait(60) and sizes == [1]


@pytest.mark.parametrize("is_inward", [False, True])
@pytest.mark.parametrize(
    ("do_packets_crawl", "speeds", "is_lowered"),
    [(True, [1e6], True), (False, [1e6], False), (True, [1e6, 1e6, 1e9], False), (True, [2e8], False)],
    ids=["slowed", "only the bursts are slow", "a passing stall", "a shared link"],
)
def test_a_busy_link_is_called_slow_only_if_packets_and_bursts_both_keep_crawling(
    monkeypatch, is_inward, do_packets_crawl, speeds, is_lowered
):
    def speeds_with(partners, inward):
        clock.sleep(0.1)
        return [LinkSpeed(1e-4, next(found, speeds[-1]) if inward == is_inward else 1e9)]

    clock, found = SimpleNamespace(now_s=1.0), iter(speeds)
    clock.monotonic, clock.sleep = (
        lambda: clock.now_s,
        lambda for_s: setattr(clock, "now_s", clock.now_s + for_s),
    )
    monkeypatch.setattr(link_meter, "time", clock)
    monkeypatch.setattr(link_meter, "start_thread", lambda _, work, *arguments: work(*arguments))
    meter = link_meter.LinkMeter(trust_of("a"))
    meter.link, meter._speeds_with = LinkSpeed(1e-4, 1e9), speeds_with
    traffic = [
        link_meter.PacketFlow(10**5 if do_packets_crawl else 10**8, True),
        link_meter.PacketFlow(0, False),
    ]
    for _ in range(20):
        clock.sleep(0.5)
        meter.see_packets(*traffic[:: -1 if is_inward else 1])
        meter.tick(["b"], is_busy=True)
    assert meter.link.bytes_per_s == (1e6 if is_lowered else 1e9)


def test_bursts_can_be_asked_for(monkeypatch):
    monkeypatch.setenv(link_setting.VARIABLE, "0.05,20")
    listener = StreamListener(trust_of("m1"), "127.0.0.1", "127.0.0.1", 0)
    listener.start({link_meter.SERVICE: link_meter.answer})
    stream = call(trust_of("m0"), listener.address, link_meter.SERVICE, 60.0)
    with stream.socket:
        stream.send(f"send {link_meter.BURST_BYTES}".encode())
        assert len(stream.receive(link_meter.BURST_BYTES)) == link_meter.BURST_BYTES
        assert link_meter.measure(stream, is_inward=True).delay_s >= 0.01
