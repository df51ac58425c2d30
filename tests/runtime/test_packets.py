import threading
from functools import partial
from queue import Empty, SimpleQueue

import numpy as np

from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.messages import Envelope, Packet, Traveller
from bondchain.runtime.packets import SERVICE, Peers, receive_packets
from bondchain.runtime.stream import Listener, Stream

HOST, SECRET = "127.0.0.1", b"the cluster's key"


def envelope(stamp: int, bond: int) -> Envelope:
    rng = np.random.default_rng(stamp)
    site = Site(
        3, BlockTensor.from_dense(rng.normal(size=(bond, 2, 2 * bond)).view(complex)), rng.random(bond)
    )
    return Envelope("r1", 1, 1, "n0", 1, "n1", 1, Packet(stamp, stamp, Traveller(site), True, 0, (), 0))


def contents(message: Envelope) -> tuple:
    site = message.packet.parcel.site
    return message.packet.stamp, site.tensor.shape, site.tensor.data.tobytes(), site.schmidt.tobytes()


def listen(service) -> str:
    listener = Listener(SECRET, HOST, HOST, 0)
    listener.start({SERVICE: service})
    return listener.address


def test_a_peer_that_does_not_read_blocks_no_sender_and_later_gets_all_in_order():
    arrived, may_read = SimpleQueue(), threading.Event()

    def deliver(message: Envelope) -> None:
        arrived.put(message)
        may_read.wait()

    address, peers = listen(partial(receive_packets, deliver)), Peers(SECRET)
    sent = [envelope(stamp, bond) for stamp, bond in enumerate([2, 700, 1, 64, 65, 300, 700, 3])]
    peers.post(address, sent[0]).flush()
    assert contents(arrived.get(timeout=60)) == contents(sent[0])
    for message in sent[1:]:  # Far more than the sockets hold.
        peers.post(address, message).flush()
    may_read.set()
    assert [contents(arrived.get(timeout=60)) for _ in sent[1:]] == [contents(each) for each in sent[1:]]


def test_after_a_connection_breaks_in_a_packet_later_ones_arrive_whole():
    arrived, first_call = SimpleQueue(), threading.Lock()

    def service(stream: Stream) -> None:
        if first_call.acquire(blocking=False):
            stream.receive()
        else:
            receive_packets(arrived.put, stream)

    address, peers, later = listen(service), Peers(SECRET), envelope(2, 100)
    peers.post(address, envelope(1, 700)).flush()
    for _ in range(600):  # As a link would.
        peers.post(address, later).flush()
        try:
            assert contents(arrived.get(timeout=0.1)) == contents(later)
            return
        except Empty:
            pass
    raise AssertionError("nothing arrived")
