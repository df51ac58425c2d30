"""What guests can make a node or a coordinator hold."""

import socket
import threading
import tracemalloc
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from types import SimpleNamespace

import msgspec
import pytest

from bondchain.runtime.net import guests, stream
from bondchain.runtime.net.encoding import FrameWriter, decoded_sizes
from bondchain.runtime.net.guests import GuestIntake
from bondchain.runtime.net.peers import SERVICE, Inbox, receive_messages
from bondchain.runtime.net.stream import call, frame, has_hung_up
from tests.etcd_cluster import eventually
from tests.runtime.net.test_peers import COORDINATOR, contents, envelope, listen, report
from tests.trusts import trust_of

GUEST = trust_of("a", "guest")


class Host:
    def __init__(self, room_bytes=2**40, is_shared=True, is_open=True):
        self.room_bytes, self.is_shared, self.is_open = room_bytes, is_shared, is_open
        self.asked, self.arrived, self.intake = SimpleQueue(), SimpleQueue(), GuestIntake(self)
        self.address = listen(partial(receive_messages, self.arrived.put, guests=self.intake))

    def shares_a_run(self, guest):
        return self.is_shared

    def find_room(self, guest, needed_bytes):
        self.asked.put(needed_bytes)
        return needed_bytes <= self.room_bytes

    def can_open(self, envelope):
        return self.is_open

    def hear(self, *messages):
        """It returns once the host has hung up."""
        caller = call(GUEST, self.address, SERVICE, 60)
        with caller.socket, suppress(OSError):
            for piece in (piece for message in messages for piece in FrameWriter().pieces(message)):
                caller.write(piece)
            caller.socket.shutdown(socket.SHUT_WR)
            caller.receive()

    def begin(self, message):
        """All but its last bytes."""
        caller, (head, *_) = call(GUEST, self.address, SERVICE, 60), FrameWriter().pieces(message)
        caller.write(head)
        self.asked.get(timeout=60)
        return caller


def test_a_guest_that_shares_a_run_may_send_whatever_fits():
    host, large = Host(room_bytes=40 * 2**20), envelope(1, 1024)  # 32 MiB.
    host.hear(large, large, envelope(2, 1200))
    assert host.arrived.qsize() == 2 and contents(host.arrived.get()) == contents(large)


def test_many_small_packets_are_not_overlooked():
    (host := Host(room_bytes=0)).hear(*[envelope(1, 64)] * 100)
    assert 0 < host.arrived.qsize() * 2**17 <= guests.UNASKED_BYTES


def test_halves_of_packets_count_together_and_all_go_once_one_does_not_fit():
    host = Host(room_bytes=70 * 2**20)
    for caller in [host.begin(envelope(1, 1024)) for _ in range(3)]:
        with caller.socket:
            eventually(partial(has_hung_up, caller.socket))


def test_half_a_packet_goes_when_its_run_does():
    host = Host()
    with (caller := host.begin(envelope(1, 1024))).socket:
        host.is_shared = False
        host.intake.tick()
        eventually(partial(has_hung_up, caller.socket))


def test_only_so_much_may_wait_for_its_plan(monkeypatch):
    monkeypatch.setattr(guests, "HOLD_EARLY_S", 1e12)
    (host := Host(is_open=False)).hear(*[envelope(1, 512)] * 10)  # 8 MiB each.
    assert host.arrived.qsize() == 3


@pytest.mark.parametrize(
    "value",
    [
        *([], {}, {"": 0}, [[[]]], 1e300, 2**40, -200, b"ab", bytes(300), msgspec.msgpack.Ext(1, bytes(3))),
        *("ab", "\U0001f600" + "a" * 27, "\U0001f600" + "a" * 300),
    ],
    ids=lambda value: ascii(value)[:20],
)
def test_no_frame_decodes_to_more_than_it_is_charged(value):
    data = msgspec.msgpack.encode([value] * 10_000)
    tracemalloc.start()
    decoded = msgspec.msgpack.decode(data)
    size_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert len(decoded) == 10_000 and size_bytes <= sum(decoded_sizes(memoryview(data)))


def test_an_inbox_decodes_no_report_of_a_guest_that_would_swell():
    tree = msgspec.msgpack.decode(FrameWriter().pieces(report("a-0", "a", guest=True))[0][8:])
    inbox = Inbox()
    caller = call(GUEST, listen(inbox.adopt, COORDINATOR), SERVICE, 60)
    swelling = frame(msgspec.msgpack.encode(tree | {"padding": [[]] * 2**20}))
    threading.Thread(target=caller.write, args=[swelling], daemon=True).start()
    with caller.socket:
        while not has_hung_up(caller.socket):
            assert not list(inbox.receive(0.1))


def test_one_certificate_gets_only_so_many_threads(monkeypatch):
    monkeypatch.setattr(stream, "MOST_GUEST_THREADS", 3)
    served = SimpleQueue()
    address, callers = listen(lambda each: (served.put(each.peer.machine), each.receive())), []
    for trust in [GUEST] * 3 + [trust_of("other", "guest")] + [trust_of("m")] * 4:
        callers.append(call(trust, address, SERVICE, 60))
        served.get(timeout=60)
    with pytest.raises(ConnectionError):
        callers.append(call(GUEST, address, SERVICE, 60))
        callers[-1].receive()
    assert served.empty()
    for caller in callers:
        caller.socket.close()


def test_each_partner_in_a_run_adds_a_stream_to_the_limit():
    limit, served = stream.GuestLimit(2, count_partners=lambda _: 3), []

    def serve_and_call_again(caller):
        served.append(caller)
        limit.serve(serve_and_call_again, caller)

    limit.serve(serve_and_call_again, SimpleNamespace(peer=GUEST.own))
    assert len(served) == 5
