"""Noticing that a run crawls because of its links. It does get on, so it is not paused, but status warns."""

import math

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.run.participants import Reports
from bondchain.schemas.link_speed import SLOWEST_BYTES_PER_S

LATELY_S = 10.0


class LinkWaits:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._attempt, self._seen_s = 0, 0.0
        self._share = 0.0  # Of the recent past, that went on waiting for links.

    def observe(self, attempt: int, reports: Reports) -> None:
        now_s = self._roster.clock.now_s
        if attempt != self._attempt:
            self._attempt, self._seen_s, self._share = attempt, now_s, 0.0
        keep, self._seen_s = math.exp(-min(1.0, now_s - self._seen_s) / LATELY_S), now_s
        self._share = keep * self._share + (1 - keep) * self._waits_now(reports)

    def warning(self, attempt: int) -> str:
        if attempt != self._attempt or self._share <= 0.5:
            return ""
        return (
            "the run mostly waits for the links between its nodes, which are slow or lose packets. "
            "`bondchain machine list --json` shows their speeds"
        )

    def _waits_now(self, reports: Reports) -> bool:
        """Small payloads are answered in time even on a slow link, and show only by keeping nodes idle."""
        roster = self._roster
        for name, report in reports.items():
            if any(peer in reports and roster.responsive(peer) for peer in report.unanswered_s):
                return True
            link = roster.nodes[name].report.link
            if link and link.bytes_per_s < SLOWEST_BYTES_PER_S:
                idle = (peer for peer in report.traffic if peer in reports and not reports[peer].busy)
                if any(reports[peer].received_from(name) < report.sent_to(peer) for peer in idle):
                    return True
        return False
