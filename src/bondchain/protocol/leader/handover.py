"""Which coordinator should lead: one that reaches the most nodes, and whose disk works and has room.

The lease proves only that a leader reaches the store. A leader that hears nothing from the nodes cannot tell
by itself whether they are down or it is cut off, so the coordinators compare. Each counts the nodes that
answer it, and posts that count, its *reachability*, in the store, which is the one place that a leader is
sure to reach. One rule then serves leader and followers alike: a coordinator that another has beaten for a
while does not lead.

The coordinator that reaches the most is never beaten, so somebody can always lead. And each handover
goes to one that reaches more, so leadership does not go round in circles while the network stays as it is.
When the nodes are really down, all count the same and nothing changes.

Submissions pass through the leader's disk. So among those that reach equally many, one whose disk is nearly
full is beaten by one that has several times its room. That order too has no circles. A slow or hung disk
counts as having no room. An error is remembered for long, so a leader probes its disk before it gives way.
It also does when a submission cannot be written, as in an idle cluster nothing else would meet the error.

A guest could answer only the followers, whoever leads. So a coordinator that has handed over for the sake of
guests alone counts no guests for a long while, unless it leads. They can then unseat each coordinator once.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.roster import DISK_TROUBLE_S, SILENT_AFTER_S, Roster
from bondchain.protocol.effects import Send
from bondchain.protocol.messages import Ping, Report
from bondchain.protocol.tasks import ProbeDisk

PING_EVERY_S = 0.4
POST_EVERY_S = 0.4
# A coordinator posts only the nodes that answered this lately, and judges itself by SILENT_AFTER_S. So by
# the time that a leader misses a node that has died, the others no longer claim it.
CLAIM_WITHIN_S = 1.5
STALE_AFTER_S = 3.0  # A post that has not been renewed for so long is of a coordinator that is gone.
BEATEN_FOR_S = 1.5  # Or half the grace period, if that is more and the candidate reaches only a few more.
# One post may be old, if the store is slow or its author has died. The third was surely made after the first
# was read.
POSTS_TO_CONVINCE = 3
AMPLE_ROOM_BYTES = 2**34  # The largest upload fits, with its copies.
ROOMIER_BY, LEAST_ROOM_BYTES = 4, 2**20  # Disks that have less than this are all equally full.
# After its disk has last failed or made it step aside, a coordinator challenges nobody for so long. Only
# leading shows whether the disk is well again, and work must resume within 30 s if the leader is cut off.
UNFIT_FOR_S = 15.0
PROBE_AFTER_S = 3.0  # Without an error. Writes that fail are tried again sooner, and prove more than a probe.
DOUBT_GUESTS_FOR_S = 3600.0
REVOCATION_SPREADS_S = 10.0  # Followers read of it within 5 s, and their older posts are then soon stale.

_HANGS = Why.HUNG_DISK, Why.READ_HANGS


class Reachability(Struct, frozen=True):
    serial: int  # Changes with every post. Clocks are never compared.
    node_count: int
    free_bytes: int = 0
    guest_count: int = 0  # Among those nodes.


class PostedReachability(Struct):
    """What the other coordinators last posted, by their names."""

    posted: dict[str, Reachability]


class SubmissionUnwritten(Struct):
    """The disk may have failed. But the submission may as well have been too large for it."""


class _Candidate(NamedTuple):
    post: Reachability
    renewed_s: float  # When we saw its post change.


class _Echo(NamedTuple):
    serial: int  # Of the ping that a node last echoed,
    at_s: float  # and when we first heard that.


class Handover:
    def __init__(self, address: str, roster: Roster) -> None:
        self.address = address  # This coordinator's.
        self._roster, self._machine, self._clock = roster, roster.own_machine, roster.clock
        self._candidates: dict[str, _Candidate] = {}
        self._echoes: dict[str, _Echo] = {}  # By node.
        self._post_serial = self._ping_serial = 0
        self._free_bytes = AMPLE_ROOM_BYTES
        self._pinged_s = -math.inf
        self._disk_errors: dict[str, int] = {}  # As each node of this machine has last counted them.
        self._disk_worked_s = self._unbeaten_s = 0.0  # When each was last so.
        self._disk_failed_s = self._probed_s = -math.inf  # The last error, and when the last probe began.
        self._is_probing = False
        self.is_disk_in_doubt = False  # Since the last tick, a submission could not be written.
        self._better_posts: Counter[str] = Counter()  # By candidate, since we were last unbeaten.
        self.better_candidate = ""  # Who would lead better than we do at this moment, and why.
        self.is_beaten = False  # That has been so for long enough to be believed.

    @property
    def is_unfit(self) -> bool:
        """The leader's disk, which submissions pass through, has long been failing, and another's works."""
        clock, since_s, grace_s = self._clock, self._disk_worked_s, self._roster.grace_s
        # A starved leader doubts most of the time that passes. But handing over early gives nothing up.
        has_lasted = clock.waited_s(since_s) > 2 * grace_s or clock.now_s - since_s > 4 * grace_s
        has_passed_probe = self._probed_s > self._disk_failed_s and not self._is_probing
        return has_lasted and not (has_passed_probe and self._may_have_healed)

    @property
    def _may_have_healed(self) -> bool:
        """Nothing speaks against the disk but errors that have ceased."""
        roster, machine = self._roster, self._machine
        answers = roster.machines.is_listed(machine) and not roster.backoff.holds(machine, *_HANGS)
        return answers and self._clock.now_s - self._disk_failed_s >= PROBE_AFTER_S

    def finish_probe(self, result: object) -> None:
        self._is_probing = False
        if isinstance(result, Exception):
            self._roster.backoff.add(self._machine, Why.DISK_FAILED, DISK_TROUBLE_S, str(result))
            self._note_disk_error()

    def _note_disk_error(self) -> None:
        self._disk_failed_s = self._clock.now_s
        self._roster.backoff.add(self._machine, Why.UNFIT_TO_LEAD, UNFIT_FOR_S)

    def reachability(self, free_bytes: int) -> Reachability:
        """What to post now, with so much room on this machine's disk."""
        roster, machine = self._roster, self._machine
        has_failing_disk = roster.backoff.holds(machine, Why.UNFIT_TO_LEAD)
        could_lead = machine in roster.machines and not has_failing_disk
        node_count = self._count_nodes(CLAIM_WITHIN_S) if could_lead else 0
        guest_count = self._count_guests(CLAIM_WITHIN_S) if could_lead else 0
        self._free_bytes = 0 if roster.backoff.holds(machine, Why.SLOW_DISK, *_HANGS) else free_bytes
        self._post_serial += 1
        return Reachability(self._post_serial, node_count, self._free_bytes, guest_count)

    def compare(self, others: PostedReachability) -> None:
        self._roster.has_candidates |= bool(others.posted)
        for name, post in others.posted.items():
            if name not in self._candidates:
                self._candidates[name] = _Candidate(post, -math.inf)  # It may have been there for days.
            elif post != self._candidates[name].post:
                self._candidates[name] = _Candidate(post, self._clock.now_s)
                self._better_posts[name] += self._is_better(post, self._own_count())

    def hear(self, report: Report) -> None:
        name, echo = report.identity.name, report.pings.get(self.address)
        is_new = name not in self._echoes or echo != self._echoes[name].serial
        could_obey = name in self._roster.nodes and not self._roster.ignores_all_leaders(name)
        if echo is not None and is_new and could_obey:
            self._echoes[name] = _Echo(echo, self._clock.now_s)
        if report.identity.machine == self._machine:
            if report.disk_errors > self._disk_errors.get(name, report.disk_errors):
                self._note_disk_error()
            self._disk_errors[name] = report.disk_errors

    def tick(self) -> Sequence[Send | ProbeDisk]:
        """Judge who should lead. A follower also pings the nodes, as it gives no orders for them to echo."""
        roster, works = self._roster, self._roster.has_working_disk
        is_disk_the_problem = roster.term and not works(self._machine) and any(map(works, roster.machines))
        if not is_disk_the_problem or self._do_reads_hang_everywhere():
            self._disk_worked_s = self._clock.now_s
        elif self.is_unfit:
            roster.backoff.add(self._machine, Why.UNFIT_TO_LEAD, UNFIT_FOR_S)
        if len(self._echoes) > len(roster.nodes):
            self._echoes = {name: echo for name, echo in self._echoes.items() if name in roster.nodes}
        self._compare_reach()
        may_have_failed, self.is_disk_in_doubt = self.is_disk_in_doubt and works(self._machine), False
        is_error_old = is_disk_the_problem and self._probed_s <= self._disk_failed_s and self._may_have_healed
        if (may_have_failed or is_error_old) and self._candidates and not self._is_probing:
            self._probed_s, self._is_probing = self._clock.now_s, True
            return [ProbeDisk()]
        return self._ping() if self._candidates and not roster.term else []

    def _do_reads_hang_everywhere(self) -> bool:
        """This disk still takes writes, and no other coordinator has a better one."""
        roster, now_s = self._roster, self._clock.now_s
        if not roster.do_reads_hang(self._machine) or roster.takes_no_writes(self._machine):
            return False
        fresh = (post for post, renewed_s in self._candidates.values() if now_s - renewed_s < STALE_AFTER_S)
        return not any(post.free_bytes for post in fresh)

    def _is_better(self, candidate: Reachability, own_count: int) -> bool:
        is_roomier = candidate.free_bytes > ROOMIER_BY * max(self._free_bytes, LEAST_ROOM_BYTES)
        wins_a_tie = is_roomier and self._free_bytes < AMPLE_ROOM_BYTES and candidate.node_count > 0
        return candidate.node_count > own_count or (candidate.node_count == own_count and wins_a_tie)

    def _compare_reach(self) -> None:
        now_s, own = self._clock.now_s, self._own_count()
        better = [
            (post.node_count, name)
            for name, (post, renewed_s) in self._candidates.items()
            if now_s - renewed_s < STALE_AFTER_S and self._is_better(post, own)
        ]
        self._roster.is_outreached = any(count > own for count, _ in better)
        if not better:
            self.better_candidate, self.is_beaten, self._unbeaten_s = "", False, now_s
            self._better_posts.clear()
            return
        most, name = max(better)
        self.better_candidate = (
            f"{name} reaches {most} nodes, and this coordinator {own}"
            if most > own
            else f"{self._machine} has a slow or nearly full disk, and {name} a better one"
        )
        is_narrow_lead = own < most < 2 * own
        patience_s = max(BEATEN_FOR_S, self._roster.grace_s / 2 if is_narrow_lead else 0.0)
        is_convinced = max(self._better_posts.values(), default=0) >= POSTS_TO_CONVINCE
        self.is_beaten = is_convinced and now_s - self._unbeaten_s > patience_s
        if self.is_beaten and self._roster.term and most > own:
            post = self._candidates[name].post
            if post.node_count - post.guest_count <= own - self._count_guests(SILENT_AFTER_S):
                self._roster.backoff.add(self._machine, Why.UNSEATED_BY_GUESTS, DOUBT_GUESTS_FOR_S)

    def _own_count(self) -> int:
        """To hold against the others' posts. Those may still count nodes that we know to be revoked."""
        roster, since_s = self._roster, self._clock.now_s - REVOCATION_SPREADS_S
        just_revoked = [name for name, node in roster.nodes.items() if node.shut_out_s > since_s]
        return len({*self._reached(SILENT_AFTER_S), *just_revoked})

    def _count_nodes(self, within_s: float) -> int:
        return len(self._reached(within_s))

    def _count_guests(self, within_s: float) -> int:
        return sum(node.guest for node in self._roster.identities(self._reached(within_s)))

    def _reached(self, within_s: float) -> list[str]:
        """Those that have shown that they hear us: by echoing a leader's orders, or a follower's pings."""
        roster, now_s = self._roster, self._clock.now_s
        if roster.term:
            return [name for name in roster.nodes if roster.silence_s(name) < within_s]
        reached = [name for name, echo in self._echoes.items() if now_s - echo.at_s < within_s]
        if roster.backoff.holds(self._machine, Why.UNSEATED_BY_GUESTS):
            return [node.name for node in roster.identities(reached) if not node.guest]
        return reached

    def _ping(self) -> list[Send]:
        nodes, now_s = self._roster.nodes, self._clock.now_s
        if now_s - self._pinged_s < PING_EVERY_S:
            return []
        self._pinged_s, self._ping_serial = now_s, self._ping_serial + 1
        heard = [name for name in nodes if self._roster.responsive(name)]
        return [Send(nodes[name].identity.address, Ping(self.address, self._ping_serial)) for name in heard]
