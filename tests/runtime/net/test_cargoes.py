"""How the messages of loans cross: peers.py, encoding.py, precedence.py and slow_link.py together."""

import threading
import time
from functools import partial
from queue import SimpleQueue

import numpy as np
from bondchain.protocol.loans import Cargo, LoanAnswer, LoanList

from bondchain.runtime.net import precedence
from bondchain.runtime.net.encoding import PORTION_BYTES, FrameWriter
from bondchain.runtime.net.peers import Peers, may_hear, receive_messages
from bondchain.runtime.net.slow_link import AHEAD_S, SlowLink, Wire
from bondchain.schemas.link_speed import LinkSpeed
from tests.runtime.net.test_peers import SENDER, envelope, is_delivered, listen
from tests.trusts import trust_of

LIST = LoanList("a-0", "b-0", 1, 1, ())


def answer(*sizes: int) -> LoanAnswer:
    rng = np.random.default_rng(0)
    return LoanAnswer(
        "a-0", "b-0", 1, 1, 0, Cargo(tuple(rng.integers(0, 256, size, np.uint8) for size in sizes))
    )


def test_a_cargo_is_sent_from_where_it_lies_and_arrives_in_one_piece():
    sent, arrived = answer(16, 3 * PORTION_BYTES + 5, 7), SimpleQueue()
    assert all(map(np.shares_memory, FrameWriter().pieces(sent)[1:], sent.cargo.pieces))
    address, peers = listen(partial(receive_messages, arrived.put)), Peers(SENDER)
    for message in sent, answer(3, 4), answer():
        peers.post(address, message).flush()
        (piece,) = arrived.get(timeout=60).cargo.pieces
        assert piece.tobytes() == b"".join(each.tobytes() for each in message.cargo.pieces)


def test_a_cargo_that_is_stuck_holds_up_no_site_no_list_and_no_cargo_for_another_peer():
    arrived, is_stuck, may_read = SimpleQueue(), threading.Event(), threading.Event()

    def receive_array(stream, data, is_cargo):
        if is_cargo:
            is_stuck.set()
            may_read.wait()
        stream.receive_into(data)

    address, peers = (
        listen(partial(receive_messages, arrived.put, receive_array=receive_array)),
        Peers(SENDER),
    )
    other = listen(partial(receive_messages, arrived.put))
    peers.post(address, answer(2**26)).flush()
    assert is_stuck.wait(60)
    for to, message in (address, envelope(1, 300)), (address, LIST), (other, answer(2**22)):
        peers.post(to, message).flush()
        assert type(arrived.get(timeout=60)) is type(message)
    may_read.set()


def test_a_cargo_gives_way_to_a_larger_one_that_moves(monkeypatch):
    monkeypatch.setattr(precedence, "STUCK_AFTER_S", 60.0)
    turns, order = precedence.Precedence(), []

    def send(size_bytes):
        with turns.sending(size_bytes) as give_way:
            give_way()
            order.append(size_bytes)

    with turns.sending(2) as give_way:
        give_way()
        smaller, larger = (threading.Thread(target=send, args=[size]) for size in (1, 3))
        smaller.start()
        larger.start()
        larger.join()
        order.append(2)
    smaller.join()
    assert order == [3, 2, 1]


def test_a_guest_neither_says_nor_hears_anything_of_loans():
    guest = trust_of("a", "guest")
    assert is_delivered(SENDER, FrameWriter().pieces(LIST)) and guest.own.runs("a-0")
    assert not is_delivered(guest, FrameWriter().pieces(LIST))
    assert may_hear(trust_of("b").own, LIST) and not may_hear(trust_of("b", "guest").own, LIST)


def test_all_peers_share_a_pretended_link_on_the_way_out():
    arrived, portion_s = SimpleQueue(), 0.01
    peers, began_s = Peers(SENDER, wire=Wire(PORTION_BYTES / portion_s)), time.monotonic()
    for _ in range(4):
        peers.post(listen(partial(receive_messages, arrived.put)), answer(8 * PORTION_BYTES)).flush()
    assert all(arrived.get(timeout=60) for _ in range(4))
    assert time.monotonic() - began_s > 31 * portion_s - AHEAD_S


def test_all_peers_share_a_pretended_link_on_the_way_in():
    arrived, portion_s = SimpleQueue(), 0.01
    link, began_s = SlowLink(arrived.put, LinkSpeed(0.0, PORTION_BYTES / portion_s)), time.monotonic()
    address = listen(partial(receive_messages, link, receive_array=link.receive_array))
    for _ in range(16):
        Peers(SENDER).post(address, answer(2 * PORTION_BYTES)).flush()
    assert all(arrived.get(timeout=60) for _ in range(16))
    assert time.monotonic() - began_s > 32 * portion_s
