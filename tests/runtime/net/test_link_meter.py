import threading
import time

from bondchain.runtime.net import link_meter, link_setting
from bondchain.runtime.net.stream import StreamListener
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
