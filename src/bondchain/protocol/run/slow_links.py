"""Noticing that a run crawls because of its links, and telling a slow link from one that is cut.

While the run gets on it is not paused, but status warns. The balancer moves off a node whose link has been
measured to be far worse than the others'. If that takes much longer than a restart would, the run restarts.

A sender cannot tell by itself why it has no answer. Its payload may take long to cross, and so may the
acknowledgement, or that may wait behind a large payload that goes the other way. The leader hears from both
ends, and so knows whether anything still crosses: a payload has arrived, or a backlog of bytes has got on.
"""

import math
from collections import Counter
from collections.abc import Iterator

from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.placement.crossing import is_far_worse, typical_link
from bondchain.protocol.run.participants import Reports
from bondchain.protocol.run.stalls import name_some
from bondchain.schemas.link_speed import SLOWEST_BYTES_PER_S, LinkSpeed

LATELY_S = 10.0
HEARD_WITHIN_S = 1.0  # What has crossed just before a cut may be reported so much later.
LEAVING_CROSSINGS = 3  # Of a node's share of the state: it finishes its gates, and then hands on their sites.


class LinkWaits:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._attempt, self._seen_s = 0, 0.0
        self._share = 0.0  # Of the recent past, that went on waiting for links.
        self._last_reports: Reports = {}
        self._crossed_s: dict[frozenset[str], float] = {}  # When anything last did, between two nodes.
        self._links: dict[str, LinkSpeed] = {}  # By participant, as they were last measured,
        self.slow: dict[str, LinkSpeed] = {}  # and those that are far worse than most.
        self._leaving: list[str] = []  # Those of them that the layout no longer names.
        self._crawling_s: dict[str, tuple[float, float]] = {}  # From and to when bytes have held those up.
        self._unanswered = Counter[str]()  # By node: how many links with it were overdue, when any last was.

    def observe(self, plan: AttemptPlan, reports: Reports) -> None:
        now_s, attempt = self._roster.clock.now_s, plan.attempt
        if attempt != self._attempt:
            self._attempt, self._seen_s, self._share = attempt, now_s, 0.0
            self._last_reports, self._crossed_s = {}, {}
            self._crawling_s, self._unanswered = {}, Counter()
        self._note_crossings(reports)
        self._note_slow_links(plan, reports)
        keep, self._seen_s = math.exp(-min(1.0, now_s - self._seen_s) / LATELY_S), now_s
        self._share = keep * self._share + (1 - keep) * self._waits_now(reports)

    def is_only_slow(self, sender: str, receiver: str, reports: Reports) -> bool:
        """Has anything crossed between the two lately, and since the sender began to wait for an answer?"""
        waited_s = reports[sender].unanswered_s[receiver]
        return self.quiet_s(sender, receiver) < min(SILENT_AFTER_S, waited_s - HEARD_WITHIN_S)

    def quiet_s(self, one: str, other: str) -> float:
        """For how long nothing has been seen to cross between these nodes."""
        return self._roster.clock.now_s - self._crossed_s.get(frozenset((one, other)), -math.inf)

    def too_slow_to_leave(self, share_bytes: float, restart_s: float) -> dict[str, float]:
        """The leavers that would hold the run up for longer than a restart, each with when it began to.

        A figure may be wrong. So unless its packets are overdue, a leaver must have taken that long already.
        """
        return {
            name: since_s
            for name, (since_s, until_s) in self._crawling_s.items()
            if until_s - since_s > (self._roster.grace_s if self._is_overdue(name) else restart_s)
            and LEAVING_CROSSINGS * share_bytes / self.slow[name].bytes_per_s > restart_s
        }

    def warning(self, attempt: int) -> str:
        if attempt != self._attempt:
            return ""
        if names := sorted(self.slow if self._share > 0.5 else self._leaving):
            return f"the run waits for the link of {name_some(names)}, which is slow: {self.slow[names[0]]}"
        if self._share <= 0.5:
            return ""
        ends = [name for name, count in self._unanswered.items() if count == max(self._unanswered.values())]
        where = f", above all with {name_some(sorted(ends))}" if 0 < len(ends) <= 2 else ""
        return (
            f"the run mostly waits for the links between its nodes, which are slow or lose packets{where}. "
            "`bondchain machine list --json` shows their speeds"
        )

    def _note_slow_links(self, plan: AttemptPlan, reports: Reports) -> None:
        if ends := [
            end for name, each in reports.items() for peer in each.unanswered_s for end in (name, peer)
        ]:
            self._unanswered = Counter(ends)
        links = {name: link for name in reports if (link := self._roster.nodes[name].report.link)}
        if links != self._links:
            self._links, typical = links, typical_link(links.values())
            self.slow = {name: link for name, link in links.items() if is_far_worse(link, typical)}
        self._leaving = [name for name in self.slow if plan.participants[name].left is not None]
        now_s, before, self._crawling_s = self._roster.clock.now_s, self._crawling_s, {}
        for name in self._leaving:
            since_s, until_s = before.get(name, (now_s, -math.inf))
            if any(name in link for link in self._links_in_use(reports)):
                self._crawling_s[name] = since_s, now_s
            elif now_s - until_s <= 2 * HEARD_WITHIN_S:
                self._crawling_s[name] = since_s, until_s

    def _is_overdue(self, name: str) -> bool:
        return any(name in link for link in self._links_in_use(self._last_reports, only_overdue=True))

    def _links_in_use(self, reports: Reports, only_overdue: bool = False) -> Iterator[tuple[str, str]]:
        """Of nodes that answer, with bytes under way. A leaver may as well be waiting for a long gate."""
        roster = self._roster
        for sender, report in reports.items():
            moving = () if only_overdue else roster.nodes[sender].report.moving_backlogs
            for peer in reports.keys() & {*report.unanswered_s, *moving}:
                if roster.responsive(sender) and roster.responsive(peer):
                    yield sender, peer

    def _note_crossings(self, reports: Reports) -> None:
        roster = self._roster
        for name, report in reports.items():
            if (last := self._last_reports.get(name, report)) is report:
                continue
            peers = [peer for peer in report.traffic if report.received_from(peer) > last.received_from(peer)]
            for peer in reports.keys() & {*peers, *roster.nodes[name].report.moving_backlogs}:
                self._crossed_s[frozenset((peer, name))] = roster.clock.now_s
            for peer in reports.keys() & peers:
                if peer not in report.unanswered_s and name not in reports[peer].unanswered_s:
                    roster.links.see_working(roster.machine_of(name), roster.machine_of(peer))
        self._last_reports = reports

    def _waits_now(self, reports: Reports) -> bool:
        """Small payloads are answered in time even on a slow link, and show only by keeping nodes idle."""
        roster = self._roster
        # Among many nodes that compute, some always wait for an answer.
        do_most_work = 2 * sum(each.busy and not each.unanswered_s for each in reports.values()) > len(
            reports
        )
        for name, report in () if do_most_work else reports.items():
            if any(peer in reports and roster.responsive(peer) for peer in report.unanswered_s):
                return True
            link = roster.nodes[name].report.link
            if link and link.bytes_per_s < SLOWEST_BYTES_PER_S:
                idle = (peer for peer in report.traffic if peer in reports and not reports[peer].busy)
                if any(reports[peer].received_from(name) < report.sent_to(peer) for peer in idle):
                    return True
        return False
