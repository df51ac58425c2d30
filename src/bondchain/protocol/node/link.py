"""Links between nodes, which deliver each payload exactly once over a network that promises nothing.

Payloads are numbered, and so is each *transmission* of a packet. Every packet says which payloads its sender
has, and *echoes* the newest transmission that it has seen. A payload is sent again only on evidence: the peer
has seen a later transmission, but lacks this payload. A timer could not tell a lost site from half a gigabyte
on its way. When the peer is quiet, an empty packet asks for that evidence.

Only a *window* of payloads is on the wire at once, and the rest wait their turn. So a move of very many sites
neither overflows a socket's queue, nor keeps either node from answering. Nothing here limits how much may
wait: each site is in at most one link, once, and the walks of a reading take turns (readout/reading.py).

Beyond a few megabytes, a payload also waits until the peer has room for it. Packets carry their sender's
*wish* for room, and the answer is a *grant* (intake.py). So nothing large enters a link that does not answer.

While a machine under notice has last copies to send, its links are *held*: they carry only empty packets.
Payloads that are still on their way are dropped, and are later sent again like any that were lost.
"""

import math
import sys
from bisect import bisect_right
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from msgspec import Struct

from bondchain.protocol.effects import DropPackets, Send
from bondchain.protocol.groups import Carrier, Lane
from bondchain.protocol.messages import Envelope, OldValues, Packet, Payload, PieceMessage, sites_in
from bondchain.protocol.node.context import AttemptContext
from bondchain.schemas.link_speed import SLOWEST_BYTES_PER_S, LinkSpeed

ASK_AFTER_S = 0.2  # Far above a round trip; asking early only costs a small packet.
# A link that is known to be slow gets more time before it is called silent: it may be shared three ways, by
# two neighbours and a measurement. Below the least speed, a real cut would take too long to notice.
SHARERS, LEAST_BYTES_PER_S = 3, 5e4
LARGE_PAYLOAD_BYTES = 2**24  # Even a sound link may take seconds over a few of these.
WINDOW_PAYLOADS = 1024  # Encoding so many takes about one tick.
UNASKED_PAYLOAD_BYTES = 2**22  # So many may go beyond the grant. They come out of the peer's reserve.
WISH_BYTES = 2**24  # Room is asked for so many of the bytes that wait, or else for one payload.
DROP_AFTER_S = 0.5  # A small file holds a link for less, and is not worth the bytes that would be lost.

T = TypeVar("T")


class _Unacknowledged(Struct):
    payload: Payload
    size_bytes: int
    transmission: int = 0  # The last that carried it.


class Link:
    """One end of a link."""

    def __init__(self, asks_for_room: bool = True) -> None:
        self.sent = self.sent_at_last_move = 0  # How many payloads.
        self.received = 0  # All payloads up to this number have come,
        self._also_received: set[int] = set()  # and these.
        # By number, in the order of their last transmissions.
        self._unacknowledged: OrderedDict[int, _Unacknowledged] = OrderedDict()
        self._unsent: deque[Payload] = deque()  # The last few of those `sent`, while the window is full.
        # These count the bytes of all payloads so far. First ours, up to the end of each that is unsent,
        self._ends_bytes: deque[int] = deque()
        self._transmitted_bytes = self._wish_bytes = 0
        self._peers_grant_bytes = 0 if asks_for_room else sys.maxsize
        self.peers_wish_bytes = self._granted_bytes = self._arrived_bytes = 0  # and then the peer's.
        self._transmission = self._echo = 0  # Our newest, and the peer's.
        self._echoed = 0  # The newest of ours that the peer has seen.
        self.slowest_bytes_per_s = SLOWEST_BYTES_PER_S  # At this speed it is never called silent.
        self.is_held = self._owes_reply = False
        self._answered_s = self._asked_s = 0.0

    @property
    def settled(self) -> bool:
        return not (self._unacknowledged or self._unsent)

    @property
    def answered_s(self) -> float:
        """When the peer last acknowledged a payload, or when the wait for that began."""
        return self._answered_s

    @property
    def unacknowledged_bytes(self) -> int:
        return sum(waiting.size_bytes for waiting in self._unacknowledged.values())

    @property
    def unsent_bytes(self) -> int:
        return self._ends_bytes[-1] - self._transmitted_bytes if self._unsent else 0

    @property
    def ungranted_bytes(self) -> int:
        return self.peers_wish_bytes - self._granted_bytes

    @property
    def awaited_bytes(self) -> int:
        """Those that were granted to the peer, and have yet to come."""
        return max(0, self._granted_bytes - self._arrived_bytes)

    def grant(self, wish_bytes: int) -> Packet:
        self._granted_bytes = wish_bytes
        return self._packet(0, wants_reply=False)

    def has_delivered(self, count: int) -> bool:
        """Has the peer acknowledged the first so many payloads?"""
        are_all_on_the_wire = count <= self.sent - len(self._unsent)
        return are_all_on_the_wire and all(number > count for number in self._unacknowledged)

    def send(self, payload: Payload, now_s: float) -> Packet | None:
        """If the payload must wait, this gives a packet that asks for room, or None."""
        if self.settled:
            self._answered_s = now_s
        self.sent += 1
        self._ends_bytes.append(self._transmitted_bytes + self.unsent_bytes + size_bytes(payload))
        self._unsent.append(payload)
        return self._transmit_next() if self._may_transmit_next() else self._ask_for_room()

    def receive(self, packet: Packet, now_s: float) -> tuple[Payload | None, list[Packet]]:
        """Return the packet's payload if it is new, and the packets that must be sent now."""
        self._echo = max(self._echo, packet.transmission)
        if packet.echo > self._echoed:
            self._echoed = packet.echo
            if self.is_held or not self._unacknowledged:  # Then it is enough that the peer hears us.
                self._answered_s = now_s
        self.peers_wish_bytes = max(self.peers_wish_bytes, packet.wish_bytes)
        self._peers_grant_bytes = max(self._peers_grant_bytes, packet.granted_bytes)
        self._owes_reply |= packet.wants_reply
        is_new = packet.number > self.received and packet.number not in self._also_received
        if is_new:
            self._arrived_bytes += packet.payload_bytes
            self._also_received.add(packet.number)
            while self.received + 1 in self._also_received:
                self.received += 1
                self._also_received.remove(self.received)

        due, also_received, newest = [], set(packet.also_received), self._transmission
        while self._unacknowledged:
            number, waiting = next(iter(self._unacknowledged.items()))
            if number <= packet.received or number in also_received:
                del self._unacknowledged[number]
                self._answered_s = now_s
            elif waiting.transmission < min(packet.echo, newest) and not self.is_held:
                due.append(self._transmit(number))
            else:
                break  # The peer had seen nothing later than this.
        while self._unsent and self._may_transmit_next():
            due.append(self._transmit_next())
        if question := self._ask_for_room():
            due.append(question)
        return (packet.payload if is_new else None), due

    def tick(self, now_s: float) -> Packet | None:
        """An empty packet, if the peer has been quiet for too long or is waiting for our acknowledgement."""
        if not self.settled and now_s - max(self._answered_s, self._asked_s) >= ASK_AFTER_S:
            self._asked_s = now_s
            return self._packet(0, wants_reply=True)
        return self._packet(0, wants_reply=False) if self._owes_reply else None

    def unanswered_s(self, now_s: float) -> float:
        """For how long the peer has acknowledged nothing, beyond the time that the bytes may need."""
        if self.settled or now_s - self._answered_s < ASK_AFTER_S:
            return 0.0
        return max(0.0, now_s - self._answered_s - self.unacknowledged_bytes / self.slowest_bytes_per_s)

    def is_large_and_in_time(self, now_s: float) -> bool:
        """Has it many bytes left to deliver, and has it waited no longer than those may need?"""
        left_bytes = self.unacknowledged_bytes + self.unsent_bytes
        return left_bytes >= max(LARGE_PAYLOAD_BYTES, (now_s - self._answered_s) * self.slowest_bytes_per_s)

    def _may_transmit_next(self) -> bool:
        return not (self.is_held or self._lacks_room()) and len(self._unacknowledged) < WINDOW_PAYLOADS

    def _lacks_room(self) -> bool:
        return bool(self._unsent) and self._ends_bytes[0] > self._peers_grant_bytes + UNASKED_PAYLOAD_BYTES

    def _ask_for_room(self) -> Packet | None:
        is_due = self._lacks_room() and not self.is_held and self._wish_bytes < self._ends_bytes[0]
        return self._packet(0, wants_reply=True) if is_due else None

    def _transmit_next(self) -> Packet:
        number = self.sent - len(self._unsent) + 1
        start_bytes, self._transmitted_bytes = self._transmitted_bytes, self._ends_bytes.popleft()
        waiting = _Unacknowledged(self._unsent.popleft(), self._transmitted_bytes - start_bytes)
        self._unacknowledged[number] = waiting
        return self._transmit(number)

    def _transmit(self, number: int) -> Packet:
        self._unacknowledged.move_to_end(number)
        waiting = self._unacknowledged[number]
        packet = self._packet(number, wants_reply=True)
        waiting.transmission = packet.transmission
        return packet

    def _packet(self, number: int, wants_reply: bool) -> Packet:
        """With the number 0, it is empty."""
        self._transmission += 1
        self._owes_reply = False
        if self._unsent and not self.is_held:
            count = bisect_right(self._ends_bytes, self._transmitted_bytes + WISH_BYTES)
            self._wish_bytes = self._ends_bytes[max(0, count - 1)]
        waiting = self._unacknowledged.get(number)
        return Packet(
            self._transmission,
            number,
            waiting.payload if waiting else None,
            wants_reply,
            self.received,
            tuple(self._also_received),
            self._echo,
            payload_bytes=waiting.size_bytes if waiting else 0,
            wish_bytes=max(self._wish_bytes, self._transmitted_bytes),
            granted_bytes=self._granted_bytes,
        )


class Links:
    """A node's links to the other participants of one attempt, in one lane."""

    def __init__(self, attempt: AttemptContext, lane: Lane = "sites") -> None:
        self._attempt, self._clock, self._lane = attempt, attempt.node.clock, lane
        # A node can leave an attempt and join it again. The version at which it joined tells the two apart.
        self._own_end = attempt.node.name, attempt.plan.participants[attempt.node.name].joined
        self.by_peer: dict[tuple[str, int], Link] = {}
        self._are_held, self._drop_at_s = False, math.inf

    @property
    def are_settled(self) -> bool:
        return all(link.settled for link in self.by_peer.values())

    @property
    def undelivered_bytes(self) -> int:
        return sum(link.unacknowledged_bytes + link.unsent_bytes for link in self.by_peer.values())

    @property
    def are_carrying(self) -> bool:
        """Are large payloads crossing, and in good time? That is work, although no node may compute."""
        moving, now_s = self._attempt.node.moving_backlogs, self._clock.now_s
        return any(
            peer in moving and link.is_large_and_in_time(now_s) for (peer, _), link in self.by_peer.items()
        )

    @property
    def has_move_arrived(self) -> bool:
        """Have the peers received everything that was sent to them when the layout last changed?"""
        return all(link.has_delivered(link.sent_at_last_move) for link in self.by_peer.values())

    def traffic(self) -> dict[str, tuple[int, int]]:
        return {peer: (link.sent, link.received) for (peer, _), link in self.by_peer.items()}

    def unanswered_s(self) -> dict[str, float]:
        waits_s = {peer: link.unanswered_s(self._clock.now_s) for (peer, _), link in self.by_peer.items()}
        return {peer: wait_s for peer, wait_s in waits_s.items() if wait_s}

    def forget_leavers(self) -> None:
        for peer in [peer for peer in self.by_peer if not self._takes_part(*peer)]:
            del self.by_peer[peer]

    def hold(self, are_held: bool) -> None:
        if are_held != self._are_held:
            self._are_held = are_held
            self._drop_at_s = self._clock.now_s + DROP_AFTER_S if are_held else math.inf
            for link in self.by_peer.values():
                link.is_held = are_held

    def note_move(self) -> None:
        """The sites that a new layout gives to other nodes have just been sent off."""
        for link in self.by_peer.values():
            link.sent_at_last_move = link.sent

    def send(self, name: str, payload: Payload) -> None:
        peer = name, self._attempt.plan.participants[name].joined
        if packet := self._link_to(peer).send(payload, self._clock.now_s):
            self._post(peer, packet)

    def grant(self, peer: tuple[str, int], wish_bytes: int) -> None:
        if link := self.by_peer.get(peer):
            self._post(peer, link.grant(wish_bytes))

    def open(self, envelope: Envelope) -> Payload | None:
        """The envelope's payload, if it has one that is new and meant for us."""
        peer = envelope.sender, envelope.sender_joined
        receiver = envelope.receiver, envelope.receiver_joined
        plan = self._attempt.plan
        if (envelope.attempt, envelope.tag) != (plan.attempt, plan.tag) or receiver != self._own_end:
            return None  # From before a restart: that history no longer exists.
        if not self._takes_part(*peer):
            return None  # The sender has left the attempt, and we had acknowledged all its payloads by then.
        payload, due = self._link_to(peer).receive(envelope.packet, self._clock.now_s)
        for packet in due:
            self._post(peer, packet)
        return payload

    def tick(self) -> None:
        if self._clock.now_s >= self._drop_at_s:
            self._drop_what_is_on_its_way()
        slowest = slowest_bytes_per_s(self._attempt.node.link)
        for peer, link in self.by_peer.items():
            link.slowest_bytes_per_s = slowest
            if packet := link.tick(self._clock.now_s):
                self._post(peer, packet)

    def _drop_what_is_on_its_way(self) -> None:
        self._drop_at_s, participants = math.inf, self._attempt.plan.participants
        for (name, _), link in self.by_peer.items():
            if link.unacknowledged_bytes:
                self._attempt.node.effects.append(DropPackets(participants[name].address))

    def _link_to(self, peer: tuple[str, int]) -> Link:
        if (link := self.by_peer.get(peer)) is None:
            link = self.by_peer[peer] = Link(asks_for_room=self._lane == "sites")
            link.is_held = self._are_held
        return link

    def _takes_part(self, name: str, joined: int) -> bool:
        participant = self._attempt.plan.participants.get(name)
        return participant is not None and participant.joined == joined

    def _post(self, peer: tuple[str, int], packet: Packet) -> None:
        run, plan, (name, joined) = self._attempt.run, self._attempt.plan, peer
        envelope = Envelope(
            run, plan.attempt, plan.version, *self._own_end, name, joined, packet, plan.tag, self._lane
        )
        self._attempt.node.effects.append(Send(plan.participants[name].address, envelope))


def slowest_bytes_per_s(measured: LinkSpeed | None) -> float:
    """At this speed, a node's link is never called silent."""
    if measured and measured.bytes_per_s < SLOWEST_BYTES_PER_S:
        return max(LEAST_BYTES_PER_S, measured.bytes_per_s / SHARERS)
    return SLOWEST_BYTES_PER_S


def in_batches(items: Iterable[T], size_of: Callable[[T], int], batch_bytes: int) -> Iterator[list[T]]:
    """In order, with small ones put together until they have so many bytes."""
    batch, batched_bytes = list[T](), 0
    for item in items:
        batch.append(item)
        if (batched_bytes := batched_bytes + size_of(item)) >= batch_bytes:
            yield batch
            batch, batched_bytes = [], 0
    if batch:
        yield batch


def size_bytes(payload: Payload) -> int:
    if isinstance(payload, OldValues):
        return sum(site.tensor.nbytes for site in payload.sites)
    if isinstance(payload, PieceMessage):
        return sum(piece.nbytes for piece in payload.pieces)
    if isinstance(payload, Carrier):
        return payload.cargo.size_bytes
    return sum(tracked.site.tensor.data.nbytes for tracked in sites_in(payload))
