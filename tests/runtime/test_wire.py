import numpy as np
import zmq

from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.messages import Envelope, Packet, Traveller
from bondchain.runtime.keys import CurveKeys
from bondchain.runtime.wire import Inbox, Network, Outbox

KEYS = CurveKeys(*zmq.curve_keypair())
HOST = "127.0.0.1"


def envelope(site: Site) -> Envelope:
    return Envelope("r1", 1, 1, "n0", 1, "n1", 1, Packet(1, 1, Traveller(site), True, 0, (), 0))


def test_a_site_of_many_frames_arrives_bit_for_bit():
    inbox, rng = Inbox(Network(KEYS), HOST, HOST, 0), np.random.default_rng(0)
    site = Site(
        3,
        BlockTensor.from_dense(rng.normal(size=(200, 2, 302)).view(complex)),
        rng.random(200),
        history=2**64 - 1,
    )
    outbox = Outbox(Network(KEYS))
    outbox.send(inbox.address, envelope(site))
    arrived = inbox.receive(60).packet.parcel.site
    assert arrived.tensor.data.tobytes() == site.tensor.data.tobytes() and arrived.tensor.shape == (
        200,
        2,
        151,
    )
    assert (arrived.schmidt.tobytes(), arrived.history) == (site.schmidt.tobytes(), site.history)


def test_knowing_the_public_key_is_not_enough():
    inbox = Inbox(Network(KEYS), HOST, HOST, 0)
    with zmq.Context() as context, context.socket(zmq.PUSH) as stranger:
        stranger.curve_publickey, stranger.curve_secretkey = zmq.curve_keypair()
        stranger.curve_serverkey, stranger.linger = KEYS.public, 0
        with stranger.get_monitor_socket(zmq.EVENT_HANDSHAKE_FAILED_AUTH) as refusals:
            stranger.connect(f"tcp://{inbox.address}")
            assert refusals.poll(60_000)
