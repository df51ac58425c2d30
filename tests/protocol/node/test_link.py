import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.protocol.messages import SiteBatch, TrackedSite
from bondchain.protocol.node.link import ASK_AFTER_S, SLOWEST_BYTES_PER_S, UNASKED_PAYLOAD_BYTES, Link
from bondchain.runtime.net.peers import QUEUED_PACKETS


def payload(index):
    return SiteBatch([TrackedSite(zero_site(index))])


def test_a_packet_that_arrives_twice_is_delivered_once():
    sender, receiver = Link(), Link()
    first, second = sender.send(payload(0), 0.0), sender.send(payload(1), 0.0)
    delivered = [receiver.receive(packet, 0.0)[0] for packet in (second, second, first, second, first)]
    assert delivered == [second.payload, None, first.payload, None, None]


def test_an_acknowledgement_settles_the_link_and_is_not_answered():
    sender, receiver = Link(), Link()
    receiver.receive(sender.send(payload(0), 0.0), 0.0)
    assert not sender.settled
    assert sender.receive(receiver.tick(0.0), 0.0) == (None, [])
    assert sender.settled
    assert (sender.tick(100.0), receiver.tick(100.0)) == (None, None)


def test_only_what_was_overtaken_is_sent_again_and_only_once():
    sender, receiver = Link(), Link()
    lost, arrives, _still_on_its_way = (sender.send(payload(index), 0.0) for index in range(3))
    receiver.receive(arrives, 0.0)
    reply = receiver.tick(0.0)
    assert [packet.payload for packet in sender.receive(reply, 0.0)[1]] == [lost.payload]
    assert sender.receive(reply, 0.0)[1] == []


def test_silence_brings_a_question_and_never_the_payload_again():
    sender, receiver = Link(), Link()
    lost = sender.send(payload(0), 0.0)
    assert sender.tick(ASK_AFTER_S / 2) is None
    question = sender.tick(ASK_AFTER_S)
    assert question.payload is None
    receiver.receive(question, 1.0)
    assert [packet.payload for packet in sender.receive(receiver.tick(1.0), 1.0)[1]] == [lost.payload]


def test_a_large_site_gets_time_before_its_link_is_called_silent():
    sender, tensor = Link(), np.zeros((500, 2, 500), complex)
    assert sender.unanswered_s(50.0) == 0
    sender.send(SiteBatch([TrackedSite(Site(0, BlockTensor.from_dense(tensor), np.ones(500)))]), 50.0)
    assert sender.unanswered_s(53.0) == 3  # Only its wish for room is on the wire.
    sender.receive(Link().grant(tensor.nbytes), 50.0)
    due_s = 50.0 + tensor.nbytes / SLOWEST_BYTES_PER_S
    assert (sender.unanswered_s(due_s - 1), sender.unanswered_s(due_s + 3)) == (0, 3)


def test_a_held_link_sends_no_payload_and_is_not_silent_and_later_delivers_all():
    sender, receiver = Link(), Link()
    dropped = sender.send(payload(0), 0.0).payload
    sender.is_held = True
    assert sender.send(waiting := payload(1), 0.0) is None

    def ask(now_s):
        receiver.receive(sender.tick(now_s), now_s)
        return [packet.payload for packet in sender.receive(receiver.tick(now_s), now_s)[1]]

    assert ask(10.0) == [] and not sender.unanswered_s(10.0)
    sender.is_held = False
    assert ask(11.0) == [dropped, waiting]


@pytest.mark.parametrize("bond", [100, 500])
def test_a_large_move_goes_only_as_far_as_its_receiver_has_granted(bond):
    sender, receiver, tensor = Link(), Link(), np.zeros((bond, 2, bond), complex)
    large = SiteBatch([TrackedSite(Site(0, BlockTensor.from_dense(tensor), np.ones(bond)))])
    wire = [packet for _ in range(200) if (packet := sender.send(large, 0.0))]
    arrived_bytes = granted_bytes = 0
    while wire:
        arrived_bytes += sum(tensor.nbytes for packet in wire if receiver.receive(packet, 0.0)[0])
        assert arrived_bytes <= granted_bytes + UNASKED_PAYLOAD_BYTES and not receiver.awaited_bytes
        wire = sender.receive(receiver.grant(granted_bytes := receiver.peers_wish_bytes), 0.0)[1]
    assert arrived_bytes == 200 * tensor.nbytes and sender.settled


@given(
    st.lists(st.tuples(st.sampled_from(["send", "tick", "deliver", "double", "lose"]), st.integers(0, 99)))
)
def test_every_payload_arrives_exactly_once_whatever_the_network_does(moves):
    ends, wire, sent, delivered = [Link(), Link()], [], ([], []), ([], [])

    def tick(end, now_s):
        if packet := ends[end].tick(now_s):
            wire.append((1 - end, packet))

    def deliver(end, packet, now_s):
        arrived, again = ends[end].receive(packet, now_s)
        delivered[1 - end].extend([arrived.tracked_sites[0].site.index] if arrived else [])
        wire.extend((1 - end, each) for each in again)

    for now_s, (move, choice) in enumerate(moves):
        if move == "send":
            sent[choice % 2].append(now_s)
            wire.append((1 - choice % 2, ends[choice % 2].send(payload(now_s), now_s)))
        elif move == "tick":
            tick(choice % 2, now_s)
        elif wire:
            end, packet = wire[choice % len(wire)] if move == "double" else wire.pop(choice % len(wire))
            if move != "lose":
                deliver(end, packet, now_s)
    for now_s in range(len(moves), len(moves) + 8):
        tick(now_s % 2, now_s)
        while wire:
            deliver(*wire.pop(0), now_s)
    assert tuple(map(sorted, delivered)) == sent
    assert all(end.settled for end in ends)


def test_a_move_of_very_many_payloads_never_overflows_a_peers_queue():
    sender, receiver, count, delivered = Link(), Link(), 3 * QUEUED_PACKETS, 0
    wire = [packet for _ in range(count) if (packet := sender.send(payload(0), 0.0))]
    while wire:
        assert len(wire) < QUEUED_PACKETS and not sender.has_delivered(count)
        delivered += sum(receiver.receive(packet, 0.0)[0] is not None for packet in wire)
        wire = sender.receive(receiver.tick(0.0), 0.0)[1]
    assert delivered == count and sender.settled and sender.has_delivered(count)
