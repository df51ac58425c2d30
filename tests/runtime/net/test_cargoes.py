"""How the packets of groups cross: peers.py, encoding.py, precedence.py and slow_link.py together."""

import threading
import time
from functools import partial
from queue import SimpleQueue

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.protocol.groups import Blocks, Cargo, Knock
from bondchain.runtime.net import encoding, precedence
from bondchain.runtime.net.encoding import PORTION_BYTES, FrameWriter, portions_of
from bondchain.runtime.net.peers import SERVICE, Peers, may_hear, receive_messages
from bondchain.runtime.net.slow_link import AHEAD_S, SlowLink, Wire
from bondchain.runtime.net.stream import call
from bondchain.schemas.link_speed import LinkSpeed
from tests.runtime.net.test_peers import SENDER, envelope, is_delivered, listen
from tests.trusts import trust_of


def on_lane(lane, payload):
    plain = envelope(1, 1)
    return replace(plain, lane=lane, packet=replace(plain.packet, payload=payload))


KNOCK = on_lane("parts", Knock())


def blocks(*pieces, lane="blocks"):
    arrays = [np.zeros(each, np.uint8) if isinstance(each, int) else each for each in pieces]
    return on_lane(lane, Blocks(0, (), Cargo(arrays)))


@pytest.mark.parametrize("lane", ["blocks", "gathers"])
def test_pieces_of_any_size_and_stride_arrive_with_their_shapes(lane):
    rng, arrived = np.random.default_rng(0), SimpleQueue()
    matrix, wide = (
        rng.normal(size=(700, 600)).view(complex),
        rng.random((3, 2**20), np.float32).view(np.complex64),
    )
    pieces = [
        matrix[:, 5:290],
        wide[:, 1:-1],
        matrix.ravel(),
        wide[0, :3],
        *(matrix[:200, :at] for at in (0, 99)),
    ]
    address, peers = listen(partial(receive_messages, arrived.put)), Peers(SENDER)
    for sent in pieces * 2, pieces[3:4], []:
        peers.post(address, blocks(*sent, lane=lane)).flush()
        for own, found in zip(sent, arrived.get(timeout=60).packet.payload.cargo.pieces, strict=True):
            assert found.dtype == own.dtype and np.array_equal(found, own)


def test_a_large_piece_is_sent_from_where_it_lies_and_no_cargo_is_copied_when_it_is_posted():
    piece = np.zeros(3 * PORTION_BYTES + 5, np.uint8)
    assert all(np.shares_memory(portion, piece) for portion in portions_of(Cargo([piece])))
    assert sum(map(len, FrameWriter().pieces(blocks(piece[::2], 1000)))) < 500


def test_a_cargo_that_is_stuck_holds_up_no_site_no_small_packet_and_no_cargo_for_another_peer():
    arrived, is_stuck, may_read = SimpleQueue(), threading.Event(), threading.Event()

    def receive_array(stream, data, is_cargo):
        if is_cargo:
            is_stuck.set()
            may_read.wait()
        stream.receive_into(data)

    address = listen(partial(receive_messages, arrived.put, receive_array=receive_array))
    other, peers = listen(partial(receive_messages, arrived.put)), Peers(SENDER)
    peers.post(address, blocks(2**26)).flush()
    assert is_stuck.wait(60)
    for to, message in (address, envelope(1, 300)), (address, KNOCK), (other, blocks(2**22)):
        peers.post(to, message).flush()
        assert arrived.get(timeout=60).lane == message.lane
    may_read.set()


def test_a_cargo_gives_way_only_to_a_more_urgent_one_that_moves(monkeypatch):
    monkeypatch.setattr(precedence, "STUCK_AFTER_S", 60.0)
    turns, order = precedence.Precedence(), []

    def send(urgency):
        with turns.sending(urgency) as give_way:
            give_way()
            order.append(urgency)

    with turns.sending(2) as give_way:
        give_way()
        later, *others = (threading.Thread(target=send, args=[urgency]) for urgency in (1, 3, 2, 2))
        later.start()
        for thread in others:
            thread.start()
            thread.join(30)
        order.append("over")
    later.join()
    assert order == [3, 2, 2, "over", 1]


def test_a_cargo_whose_sender_has_fallen_silent_holds_up_no_copy(monkeypatch):
    monkeypatch.setattr(encoding, "INWARD", inward := precedence.RightOfWay())
    stream = call(SENDER, listen(partial(receive_messages, print)), SERVICE)
    with stream.socket:
        for piece in *FrameWriter().pieces(blocks(2**22)), memoryview(bytes(1000)):
            stream.write(piece)
        deadline_s = time.monotonic() + 60
        while not (inward._crossings and inward._is_free()):
            assert time.monotonic() < deadline_s
            time.sleep(0.01)
        monkeypatch.setattr(encoding, "STALLED_AFTER_S", 60.0)
        assert not inward._is_free()


def test_a_guest_neither_says_nor_hears_anything_in_the_lanes_of_groups():
    guest = trust_of("a", "guest")
    assert is_delivered(SENDER, FrameWriter().pieces(KNOCK)) and guest.own.runs("a-0")
    assert not is_delivered(guest, FrameWriter().pieces(KNOCK))
    assert may_hear(trust_of("b").own, KNOCK) and not may_hear(trust_of("b", "guest").own, KNOCK)


def test_all_peers_share_a_pretended_link_on_the_way_out():
    arrived, portion_s = SimpleQueue(), 0.01
    peers, began_s = Peers(SENDER, wire=Wire(PORTION_BYTES / portion_s)), time.monotonic()
    for _ in range(4):
        peers.post(listen(partial(receive_messages, arrived.put)), blocks(8 * PORTION_BYTES)).flush()
    assert all(arrived.get(timeout=60) for _ in range(4))
    assert time.monotonic() - began_s > 31 * portion_s - AHEAD_S


def test_all_peers_share_a_pretended_link_on_the_way_in():
    arrived, portion_s = SimpleQueue(), 0.01
    link, began_s = SlowLink(arrived.put, LinkSpeed(0.0, PORTION_BYTES / portion_s)), time.monotonic()
    address = listen(partial(receive_messages, link, receive_array=link.receive_array))
    for _ in range(16):
        Peers(SENDER).post(address, blocks(2 * PORTION_BYTES)).flush()
    assert all(arrived.get(timeout=60) for _ in range(16))
    assert time.monotonic() - began_s > 32 * portion_s
