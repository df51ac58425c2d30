"""Telling people of an attempt that stands still, although the health check has nothing against it.

That check decides when to give an attempt up, so it spares one that has an excuse, or whose nodes are busy.
Neither makes a run get on. So one that has shown no progress for a while is paused, with the excuse for a
reason, or else with the names of the busy nodes.
"""

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.run.participants import Reports, still_loading
from bondchain.protocol.run.stalls import Stall, name_some, sick_machines_of, why_disks_are_awaited

TELL_OF_STANDSTILL_S = 10.0  # A run that does nothing may be called running for 15 s.


class Standstill:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._moved_s = roster.clock.now_s
        self._shares_done: set[tuple[str, str, float]] = set()  # Of long tasks, with their nodes and kinds.

    def observe(self, reports: Reports, has_got_on: bool) -> None:
        shares_done: set[tuple[str, str, float]] = {
            (name, task.work, task.done) for name, report in reports.items() for task in report.long_tasks
        }
        if has_got_on or any(done for _, _, done in shares_done - self._shares_done):
            self._moved_s = self._roster.clock.now_s
        self._shares_done = shares_done

    @property
    def has_lasted(self) -> bool:
        return self._roster.clock.waited_s(self._moved_s) > TELL_OF_STANDSTILL_S

    def why(self, plan: AttemptPlan, reports: Reports, excuse: Stall | None) -> Stall | None:
        roster = self._roster
        if not self.has_lasted:
            return None
        if excuse:
            return excuse
        if loaders := roster.identities(still_loading(plan, reports)):
            unable = [who.name for who in loaders if roster.is_excluded(who.machine)]
            return Stall(f"{name_some(unable)} cannot load the run's files") if unable else None
        busy = [name for name, report in reports.items() if report.busy]
        if not busy or any(self._may_get_on_unseen(name, reports) for name in reports):
            return None
        if sick := sick_machines_of(plan, roster):
            return Stall(why_disks_are_awaited(sick))
        if shared := [name for name in busy if self._has_more_runs_than_threads(name)]:
            return Stall(f"the run waits for its turn on {name_some(shared)}, which other runs share")
        return Stall(f"the work on {name_some(busy)} gets no further")

    def _may_get_on_unseen(self, name: str, reports: Reports) -> bool:
        """A site on a link counts no work, and nor does a sync, or a reading's long call of LAPACK."""
        kinds = {task.work for task in reports[name].long_tasks}
        is_reading = "reading" in kinds and not self._has_more_runs_than_threads(name)
        return is_reading or "write" in kinds or bool(self._roster.nodes[name].report.moving_backlogs)

    def _has_more_runs_than_threads(self, name: str) -> bool:
        node = self._roster.nodes[name]
        return sum(report.busy for report in node.runs.values()) > node.identity.threads
