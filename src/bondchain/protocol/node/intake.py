"""Finding memory for what other nodes wish to send, before their links let it go (link.py).

A wish gets memory ahead of all tasks. What it gets is *promised*: no task can take it before the payloads
have come, and they need nothing more in order to come. If a wish does not even fit with no task under way,
only sites that leave can help. Two full nodes could wait for each other's for ever, so after a few seconds
the run gives way, as it would if a task did not fit.

A guest could wish for all the memory, and send nothing. So it is promised none, and its packets are charged
as they are read (runtime/net/guests.py).
"""

import math

from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.link import UNASKED_PAYLOAD_BYTES, Links
from bondchain.protocol.tasks import FindRoomForPeer

REFUSED_FOR_S = 5.0  # While the peer waits, and this node has no payload of its own on the wire.


class Intake:
    def __init__(self, attempt: AttemptContext, links: Links) -> None:
        self._attempt, self._links, self._clock = attempt, links, attempt.node.clock
        self._sought: set[tuple[str, int]] = set()  # The peers for which a task is under way.
        self._refused_since_s: dict[tuple[str, int], float] = {}  # Infinite while that time does not count.

    def see_wish(self, peer: tuple[str, int]) -> None:
        """Room is sought before the peer has to wait for it, unless there was none the last time."""
        if (link := self._links.by_peer.get(peer)) is None or peer in self._sought:
            return
        slack_bytes = UNASKED_PAYLOAD_BYTES // (1 if peer in self._refused_since_s else 2)
        if link.ungranted_bytes <= slack_bytes:
            return
        if self._attempt.plan.participants[peer[0]].guest:
            self._links.grant(peer, link.peers_wish_bytes)
            return
        self._sought.add(peer)
        task = FindRoomForPeer(
            peer, link.peers_wish_bytes, run=self._attempt.run, memory_bytes=link.ungranted_bytes
        )
        self._attempt.node.effects.append(task)

    def can_bear_refusal(self, task: FindRoomForPeer) -> bool:
        since_s = self._refused_since_s.get(task.peer, self._clock.now_s)
        return self._clock.waited_s(since_s) < REFUSED_FOR_S

    def finish(self, task: FindRoomForPeer, is_found: bool) -> None:
        """A peer that waits keeps asking, which brings the next try."""
        peer, refused = task.peer, self._refused_since_s
        self._sought.remove(peer)
        if is_found:
            refused.pop(peer, None)
            self._links.grant(peer, task.wish_bytes)
            return
        does_peer_wait = task.memory_bytes > UNASKED_PAYLOAD_BYTES
        is_emptying = any(link.unacknowledged_bytes for link in self._links.by_peer.values())
        since_s = min(refused.get(peer, math.inf), self._clock.now_s)
        refused[peer] = since_s if does_peer_wait and not is_emptying else math.inf

    @property
    def is_waiting(self) -> bool:
        return bool(self._sought)

    @property
    def promised_bytes(self) -> int:
        participants, links = self._attempt.plan.participants, self._links.by_peer.items()
        return sum(link.awaited_bytes for (name, _), link in links if not participants[name].guest)
