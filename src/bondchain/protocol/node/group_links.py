"""The links on which a node speaks with groups: one to each peer for each lane but that of sites.

None of them asks for room. A reader has found that before it fetches (fetching.py), and the rest is small or
is in an owner's books (spread_gates.py).

A cargo may wait for minutes behind more urgent ones for other peers, so its link's silence alone means
nothing. Meanwhile the sender *knocks* on the lane of parts, which tells whether the peer is cut off. But a
link may pass knocks and drop all large packets. So cargoes count as unanswered once nothing leaves the node.
Those that do leave have the time that a site of their bytes would have (link.py), but all of them together.
"""

import math
from collections import Counter, deque

from bondchain.protocol.groups import CARGO_LANES, Carrier, Compute, Gather, GroupPayload, Knock, Lane
from bondchain.protocol.messages import Envelope
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.link import Link, Links, slowest_bytes_per_s

TICK_EVERY_S = 0.1  # Nothing waits for an acknowledgement here, so several payloads can share one.
LATE_AFTER_S = 1.0  # So a shorter silence is nothing to report.
STILL_AFTER_S = 2.5  # Cargoes of which none has moved for so long begin to count as unanswered.
KNOCK_EVERY_S = 0.5  # Cargoes are acknowledged, and asked about, only so often too.


class GroupLinks:
    def __init__(self, attempt: AttemptContext) -> None:
        self._attempt, self._node = attempt, attempt.node
        self.lanes = {lane: Links(attempt, lane) for lane in ("parts", *CARGO_LANES)}
        self.inbox: deque[tuple[str, GroupPayload]] = deque()  # With the sender, which may be this node.
        # By name and the version at which it joined: the payloads that bring work. Only those can keep a
        # node from leaving, and none is sent to one that the layout does not name.
        self._sent, self._received = Counter[tuple[str, int]](), Counter[tuple[str, int]]()
        self._tick_s = self._knock_s = 0.0
        self._moved_s = self._node.clock.now_s  # When any bytes were last seen to leave this node.
        # By link, how many cargoes it had been given at some moment. And by when those are due.
        self._timed: dict[Link, int] = {}
        self._due_s = math.inf

    def send(self, name: str, payload: GroupPayload, lane: Lane = "parts") -> None:
        """What is left to say to a node that has gone concerns only tries that were dropped."""
        if name == self._node.name:
            self.inbox.append((name, payload))
        elif participant := self._attempt.plan.participants.get(name):
            self._sent[name, participant.joined] += isinstance(payload, Compute | Gather)
            self.lanes[lane].send(name, payload)
            if isinstance(payload, Carrier):  # It may overtake those that are timed.
                self._due_s += payload.cargo.size_bytes / slowest_bytes_per_s(self._node.link)

    def open(self, envelope: Envelope) -> None:
        if isinstance(payload := self.lanes[envelope.lane].open(envelope), GroupPayload):
            self._received[envelope.sender, envelope.sender_joined] += isinstance(payload, Compute | Gather)
            self.inbox.append((envelope.sender, payload))

    def tick(self) -> None:
        now_s, parts = self._node.clock.now_s, self.lanes["parts"]
        if self._node.moving_backlogs:
            self._moved_s = now_s
        if now_s < self._tick_s:
            return
        self._tick_s = now_s + TICK_EVERY_S
        parts.tick()
        if now_s >= self._knock_s:
            self._knock_s = now_s + KNOCK_EVERY_S
            for peer in self._awaiting_cargoes():
                if peer not in parts.by_peer or parts.by_peer[peer].settled:
                    parts.send(peer[0], Knock())
            for lane in CARGO_LANES:
                self.lanes[lane].tick()
            self._time_cargoes()

    def _time_cargoes(self) -> None:
        links = [link for lane in CARGO_LANES for link in self.lanes[lane].by_peer.values()]
        if any(not (link.is_held or link.has_delivered(self._timed.get(link, 0))) for link in links):
            return
        self._timed = {link: link.sent for link in links if not link.settled}
        size_bytes = sum(self.lanes[lane].undelivered_bytes for lane in CARGO_LANES)
        self._due_s = self._node.clock.now_s + size_bytes / slowest_bytes_per_s(self._node.link)

    def hold(self, are_held: bool) -> None:
        for lane in CARGO_LANES:
            self.lanes[lane].hold(are_held)

    def forget_leavers(self) -> None:
        for links in self.lanes.values():
            links.forget_leavers()

    def close(self) -> None:
        self.inbox.clear()
        self._timed = {}
        for links in self.lanes.values():
            links.by_peer.clear()

    @property
    def are_settled(self) -> bool:
        return not self.inbox and all(links.are_settled for links in self.lanes.values())

    @property
    def are_carrying(self) -> bool:
        """Are cargoes crossing, and in good time?"""
        is_in_time = self._node.clock.now_s <= self._due_s + LATE_AFTER_S
        return is_in_time and any(name in self._node.moving_backlogs for name, _ in self._awaiting_cargoes())

    def is_answering(self, name: str) -> bool:
        link = self.lanes["parts"].by_peer.get((name, self._attempt.plan.participants[name].joined))
        return link is None or not link.unanswered_s(self._node.clock.now_s)

    def add_to(self, traffic: dict[str, tuple[int, int]], unanswered_s: dict[str, float]) -> None:
        parts = self.lanes["parts"]
        for peer in parts.by_peer:
            sent, received = traffic.get(peer[0], (0, 0))
            traffic[peer[0]] = sent + self._sent[peer], received + self._received[peer]
        for name, wait_s in (*parts.unanswered_s().items(), *self._overdue_cargoes().items()):
            if wait_s > LATE_AFTER_S:
                unanswered_s[name] = max(wait_s, unanswered_s.get(name, 0.0))

    def _overdue_cargoes(self) -> dict[str, float]:
        """By peer: for how long. One whose cargoes may only wait for their turn must not seem cut off."""
        clock, moving = self._node.clock, self._node.moving_backlogs
        links = (link for lane in CARGO_LANES for link in self.lanes[lane].by_peer.values())
        moved_s = max([self._moved_s, *(link.answered_s for link in links)])
        late_s = clock.now_s - self._due_s
        unseen_s = max(clock.waited_s(moved_s) - STILL_AFTER_S, min(late_s, 2 * LATE_AFTER_S))
        return {name: late_s if name in moving else unseen_s for name, _ in self._awaiting_cargoes()}

    def _awaiting_cargoes(self) -> list[tuple[str, int]]:
        links = (each for lane in CARGO_LANES for each in self.lanes[lane].by_peer.items())
        return [peer for peer, link in links if not link.settled]
