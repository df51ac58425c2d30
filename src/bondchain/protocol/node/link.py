"""One end of a link that delivers each payload exactly once, over a network that promises nothing.

A payload is sent again only on evidence: the peer has seen a later transmission, but not this one. A timer
could not tell a lost site from half a gigabyte on its way. When the peer is quiet, an empty packet asks for
that evidence. A link needs no bound of its own: a site is in at most one link, and only once.
"""

from dataclasses import dataclass

from bondchain.protocol.effects import NodeContext, Send
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.messages import Envelope, OldValues, Packet, Payload, PieceMessage

ASK_AFTER_S = 0.2  # Far above a round trip; asking early only costs a small packet.
SLOWEST_BYTES_PER_S = 2e6  # A link that is at least this fast is never called silent.


@dataclass(slots=True)
class _Unacknowledged:
    payload: Payload
    sequence_number: int = 0


class Link:
    def __init__(self) -> None:
        self.sent = 0
        self.received = 0
        self.sent_at_last_move = 0
        self._unacknowledged: dict[int, _Unacknowledged] = {}
        self._also_received: set[int] = set()
        self._sequence_number = self._echo = 0
        self._owes_reply = False
        self._answered_s = self._asked_s = 0.0

    @property
    def settled(self) -> bool:
        return not self._unacknowledged

    def has_delivered(self, count: int) -> bool:
        """Has the peer acknowledged the first so many payloads?"""
        return all(number > count for number in self._unacknowledged)

    def send(self, payload: Payload, now_s: float) -> Packet:
        if self.settled:
            self._answered_s = now_s
        self.sent += 1
        self._unacknowledged[self.sent] = _Unacknowledged(payload)
        return self._transmit(self.sent)

    def receive(self, packet: Packet, now_s: float) -> tuple[Payload | None, list[Packet]]:
        """Return the packet's payload if it is new, and the packets that must be sent again."""
        self._echo = max(self._echo, packet.sequence_number)
        self._owes_reply |= packet.wants_reply
        is_new = packet.number > self.received and packet.number not in self._also_received
        if is_new:
            self._also_received.add(packet.number)
            while self.received + 1 in self._also_received:
                self.received += 1
                self._also_received.remove(self.received)

        again = []
        for number, waiting in list(self._unacknowledged.items()):
            if number <= packet.received or number in packet.also_received:
                del self._unacknowledged[number]
                self._answered_s = now_s
            elif waiting.sequence_number < packet.echo:
                again.append(self._transmit(number))
        return (packet.payload if is_new else None), again

    def tick(self, now_s: float) -> Packet | None:
        ask = not self.settled and now_s - max(self._answered_s, self._asked_s) >= ASK_AFTER_S
        if ask:
            self._asked_s = now_s
        return self._packet(0, None, ask) if ask or self._owes_reply else None

    def unanswered_s(self, now_s: float) -> float:
        """For how long the peer has acknowledged nothing, beyond the time that the bytes may need."""
        if self.settled or now_s - self._answered_s < ASK_AFTER_S:
            return 0.0
        size = sum(size_bytes(waiting.payload) for waiting in self._unacknowledged.values())
        return max(0.0, now_s - self._answered_s - size / SLOWEST_BYTES_PER_S)

    def _transmit(self, number: int) -> Packet:
        waiting = self._unacknowledged[number]
        packet = self._packet(number, waiting.payload, True)
        waiting.sequence_number = packet.sequence_number
        return packet

    def _packet(self, number: int, payload: Payload | None, wants_reply: bool) -> Packet:
        self._sequence_number += 1
        self._owes_reply = False
        also = tuple(self._also_received)
        return Packet(self._sequence_number, number, payload, wants_reply, self.received, also, self._echo)


class Links:
    """A node's links to the other participants of one attempt."""

    def __init__(self, node: NodeContext, run: str, plan: AttemptPlan) -> None:
        self._node, self._run, self._plan = node, run, plan
        self._joined = plan.participants[node.name].joined
        self.by_peer: dict[str, Link] = {}

    @property
    def are_settled(self) -> bool:
        return all(link.settled for link in self.by_peer.values())

    @property
    def has_move_arrived(self) -> bool:
        return all(link.has_delivered(link.sent_at_last_move) for link in self.by_peer.values())

    def traffic(self) -> dict[str, tuple[int, int]]:
        return {peer: (link.sent, link.received) for peer, link in self.by_peer.items()}

    def unanswered_s(self) -> dict[str, float]:
        now_s = self._node.clock.now_s
        return {peer: wait_s for peer, link in self.by_peer.items() if (wait_s := link.unanswered_s(now_s))}

    def adopt(self, plan: AttemptPlan) -> None:
        """A peer that has left loses its link. If it has joined again, it begins with a new one."""
        for peer in list(self.by_peer):
            if (
                peer not in plan.participants
                or plan.participants[peer].joined != self._plan.participants[peer].joined
            ):
                del self.by_peer[peer]
        self._plan = plan

    def note_move(self) -> None:
        """The sites that a new layout gives to other nodes have just been sent off."""
        for link in self.by_peer.values():
            link.sent_at_last_move = link.sent

    def send(self, peer: str, payload: Payload) -> None:
        self._post(peer, self._link_to(peer).send(payload, self._node.clock.now_s))

    def open(self, envelope: Envelope) -> Payload | None:
        """The envelope's payload, if it has one that is new and meant for us."""
        sender = self._plan.participants.get(envelope.sender)
        meant_for = envelope.attempt, envelope.receiver, envelope.receiver_joined
        if meant_for != (self._plan.attempt, self._node.name, self._joined):
            return None  # From before a restart: that history no longer exists.
        if sender is None or sender.joined != envelope.sender_joined:
            return None  # It left only after we had acknowledged all its payloads.
        payload, again = self._link_to(envelope.sender).receive(envelope.packet, self._node.clock.now_s)
        for packet in again:
            self._post(envelope.sender, packet)
        return payload

    def tick(self) -> None:
        for peer, link in self.by_peer.items():
            if packet := link.tick(self._node.clock.now_s):
                self._post(peer, packet)

    def _link_to(self, peer: str) -> Link:
        if peer not in self.by_peer:
            self.by_peer[peer] = Link()
        return self.by_peer[peer]

    def _post(self, peer: str, packet: Packet) -> None:
        plan, participant = self._plan, self._plan.participants[peer]
        envelope = Envelope(
            self._run,
            plan.attempt,
            plan.version,
            self._node.name,
            self._joined,
            peer,
            participant.joined,
            packet,
        )
        self._node.emit(Send(participant.address, envelope))


def size_bytes(payload: Payload) -> int:
    if isinstance(payload, OldValues):
        return sum(site.tensor.nbytes for site in payload.sites)
    if isinstance(payload, PieceMessage):
        return payload.piece.nbytes
    return sum(tracked.site.tensor.nbytes for tracked in payload.tracked_sites)
