"""Which coordinator should lead: one that reaches the most nodes, and whose disk works.

The lease proves only that a leader reaches the store. A leader that hears nothing from the nodes cannot tell
by itself whether they are down or it is cut off, so the coordinators compare. Each counts the nodes that
answer it, and posts that *standing* in the store, which is the one place that a leader is sure to reach. One
rule then serves leader and followers alike: a coordinator that another has outmatched for a while does not
lead.

The coordinator that reaches the most is never outmatched, so somebody can always lead. And each hand-over
goes to one that reaches more, so leadership does not go round in circles while the network stays as it is.
When the nodes are really down, all count the same and nothing changes.
"""

import math
from collections import Counter
from dataclasses import dataclass

from msgspec import Struct

from bondchain.protocol.effects import Send
from bondchain.protocol.messages import Probe, Report
from bondchain.protocol.roster import SILENT_AFTER_S, Roster

PROBE_EVERY_S = 0.4
POST_EVERY_S = 0.4
# A coordinator posts only the nodes that answered this lately, and judges itself by SILENT_AFTER_S. So by
# the time that a leader misses a node that has died, the others no longer claim it.
CLAIM_WITHIN_S = 1.5
STALE_AFTER_S = 3.0  # A standing that has not been renewed for so long is of a coordinator that is gone.
OUTMATCHED_FOR_S = (
    1.5  # If the rival reaches twice as many. Otherwise half the grace period, if that is more.
)
# One post may be old, if the store is slow or its author has died. The third was surely made after the first
# was read.
POSTS_TO_CONVINCE = 3
UNFIT_FOR_S = 300.0  # One whose disk made it step aside challenges nobody for so long.


class Standing(Struct, frozen=True):
    serial: int  # Changes with every post. Clocks are never compared.
    node_count: int


@dataclass
class Standings:
    """What the other coordinators last posted, by their names."""

    posted: dict[str, Standing]


class Succession:
    def __init__(self, address: str, machine: str, roster: Roster) -> None:
        self._address, self._machine, self._roster, self._clock = address, machine, roster, roster.clock
        self._rivals: dict[str, tuple[Standing, float]] = {}  # And when each was seen to be renewed.
        self._echoes: dict[str, tuple[int, float]] = {}  # By node: the probe that it last echoed, and when.
        self._post_serial = self._probe_serial = 0
        self._probed_s = self._unfit_s = -math.inf
        self._disk_worked_s = self._held_own_s = 0.0
        self._better_posts: Counter[str] = Counter()  # By rival, since we last held our own.
        self.is_outmatched = False
        self.better_rival = ""  # Who reaches more nodes than we do at this moment, and how many.

    @property
    def is_unfit(self) -> bool:
        """The leader's disk, which submissions pass through, has long been failing, and another's works."""
        return self._clock.waited_s(self._disk_worked_s) > 2 * self._roster.grace_s

    def standing(self) -> Standing:
        """What to post now."""
        own, now_s = self._roster.machines.get(self._machine), self._clock.now_s
        would_serve = own and own.disk_failed_until_s <= now_s and now_s - self._unfit_s > UNFIT_FOR_S
        self._post_serial += 1
        return Standing(self._post_serial, self._count_nodes(CLAIM_WITHIN_S) if would_serve else 0)

    def compare(self, standings: Standings) -> None:
        self._roster.has_rivals |= bool(standings.posted)
        for name, standing in standings.posted.items():
            if name not in self._rivals:
                self._rivals[name] = standing, -math.inf  # It may have been there for days.
            elif standing != self._rivals[name][0]:
                self._rivals[name] = standing, self._clock.now_s
                self._better_posts[name] += standing.node_count > self._count_nodes(SILENT_AFTER_S)

    def hear(self, report: Report) -> None:
        name, echo = report.identity.name, report.probes.get(self._address)
        if echo is not None and (name not in self._echoes or echo != self._echoes[name][0]):
            self._echoes[name] = echo, self._clock.now_s

    def tick(self) -> list[Send]:
        roster, now_s = self._roster, self._clock.now_s
        works = roster.has_working_disk
        if not roster.term or works(self._machine) or not any(map(works, roster.machines)):
            self._disk_worked_s = now_s
        elif self.is_unfit:
            self._unfit_s = now_s
        self._compare_reach()
        return self._probe() if self._rivals and not roster.term else []

    def _compare_reach(self) -> None:
        now_s = self._clock.now_s
        fresh = [
            (standing.node_count, name)
            for name, (standing, renewed_s) in self._rivals.items()
            if now_s - renewed_s < STALE_AFTER_S
        ]
        (most, name), own = max(fresh, default=(0, "")), self._count_nodes(SILENT_AFTER_S)
        if most <= own:
            self.better_rival, self.is_outmatched, self._held_own_s = "", False, now_s
            self._better_posts.clear()
            return
        self.better_rival = f"{name} reaches {most} nodes, and this coordinator {own}"
        patience_s = OUTMATCHED_FOR_S if most >= 2 * own else max(OUTMATCHED_FOR_S, self._roster.grace_s / 2)
        is_convinced = max(self._better_posts.values(), default=0) >= POSTS_TO_CONVINCE
        self.is_outmatched = is_convinced and now_s - self._held_own_s > patience_s

    def _count_nodes(self, within_s: float) -> int:
        """Those that have shown that they hear us, as well as we hear them: by its orders, for a leader."""
        roster, now_s = self._roster, self._clock.now_s
        if roster.term:
            return sum(roster.silence_s(name) < within_s for name in roster.nodes)
        return sum(now_s - echoed_s < within_s for _, echoed_s in self._echoes.values())

    def _probe(self) -> list[Send]:
        nodes, now_s = self._roster.nodes, self._clock.now_s
        if now_s - self._probed_s < PROBE_EVERY_S:
            return []
        self._probed_s, self._probe_serial = now_s, self._probe_serial + 1
        heard = [name for name in nodes if self._roster.responsive(name)]
        self._echoes = {name: echo for name, echo in self._echoes.items() if name in nodes}
        return [
            Send(nodes[name].identity.address, Probe(self._address, self._probe_serial)) for name in heard
        ]
