"""The leader's side of a ladder. To everything else, a ladder is an ordinary run whose bond cap changes.

The run's inputs name the cap of the present rung, and `Saved.points` are that rung's. When the policy
(results/ladder.py) asks for another cap, one commit ends the attempt, moves those points to `Saved.rungs`,
and changes the cap. The run then gets a fresh controller, and starts from the newest checkpoint that the old
cap had not touched. The policy sees only points that are saved, so a new leader comes to the same decisions.
"""

from collections.abc import Callable
from functools import cache

import msgspec
from msgspec.structs import replace

from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.failures import FailureHistory
from bondchain.protocol.files import work_name
from bondchain.protocol.ledger import Draft, Run, Saved, SavedPoint, SavedRung
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.controller import RunController
from bondchain.protocol.run.stalls import Stall
from bondchain.protocol.tasks import JudgeLadder, Task
from bondchain.readout.point import Point
from bondchain.results.ladder import Climb, Climber, climb_given_caps, is_shared, join_rungs
from bondchain.results.result import Result
from bondchain.schemas.shards import content_of

RETRY_READ_S = 0.5
JUDGING_TIME_SHARE = 0.1  # Of the leader's time. A long series has points faster than they need judging.

ByCap = dict[int, tuple[SavedPoint, ...]]


def points_by_cap(run: Run, saved: Saved) -> ByCap:
    return {rung.max_bond: rung.points for rung in saved.rungs} | {run.max_bond: saved.points}


def ladder_result(
    run: Run, saved: Saved, ended_at: float, result_of: Callable[[SavedRung], Result]
) -> Result:
    """The result, or the best so far. With a tolerance that is the last whole rung's, as it has bars."""
    ladder, present = run.spec.ladder, _present_rung(run, saved, ended_at)
    if ladder is None:
        return result_of(present)
    climb, kept = run.climb or Climb(), {rung.max_bond: rung for rung in (*saved.rungs, present)}
    whole = [kept.get(rung.max_bond) for rung in climb.rungs if not rung.given_up]
    rungs = [rung for rung in whole if rung and rung.points and rung.points[-1].final]
    if not rungs or len(rungs) < len(whole):  # Some may have been lost, and are being made again.
        return join_rungs(ladder, Climb(), [result_of(present)])
    results = list(map(result_of, rungs))
    is_ahead = ladder.tolerance is None and present.max_bond > rungs[-1].max_bond
    if is_ahead and (so_far := result_of(present)).observables:
        results.append(so_far)
    return join_rungs(ladder, climb, results)


def _present_rung(run: Run, saved: Saved, ended_at: float) -> SavedRung:
    gates_done_at = run.gates_done_at or ended_at
    gates_s, readout_s = gates_done_at - (run.started_at or gates_done_at), ended_at - gates_done_at
    return SavedRung(run.max_bond, saved.points, run.spec.inputs.probes, gates_s, readout_s)


class Judge:
    """Asks the policy about one run, on another thread, after bringing its points to the leader's machine."""

    def __init__(
        self,
        policy: Callable[[], Climber],
        roster: Roster,
        machine: str,
        emit: Callable[[Task], None],
        patience_s: float = 30.0,
    ) -> None:
        self._policy, self._patience_s, self._asked_s = policy, patience_s, 0.0
        self._climber = cache(policy)  # Making it parses the request, which is no work for the leader's loop.
        self._machine, self._emit, self._clock = machine, emit, roster.clock
        self._roster, self.replicator = roster, Replicator(roster)
        self._stall: Stall | None = None  # Why there can be no verdict now.
        self._read: dict[str, Point] = {}  # By file. Only the task touches this and the climber.
        self._verdict: tuple[ByCap, Climb] | None = None  # And the points that it is about.
        self._asking: tuple[JudgeLadder, ByCap] | None = None
        self._not_before_s = 0.0
        self._error: Exception | None = None

    def or_successor(self) -> "Judge":
        """A read may never return. Its task owns our memory, so a new judge begins afresh, more patiently."""
        if self._asking and self._clock.now_s - self._asked_s > self._patience_s:
            return Judge(self._policy, self._roster, self._machine, self._emit, 2 * self._patience_s)
        return self

    def manage(self, controller: RunController, draft: Draft, workers: list[Worker]) -> None:
        """Go on to another rung, or else let the controller see to this one."""
        climb = self._latest_verdict(draft.run, draft.saved)
        if not (climb and _follow(draft, climb)):
            controller.decide(draft, workers, climb is not None and climb.next_cap is None, self._stall)

    def _latest_verdict(self, run: Run, saved: Saved) -> Climb | None:
        """None until one is known that still holds."""
        assert run.spec.ladder is not None
        points = points_by_cap(run, saved)
        if run.spec.ladder.tolerance is None:
            whole = {cap: own[-1].layer for cap, own in points.items() if own and own[-1].final}
            return climb_given_caps(run.spec.ladder, whole)
        if self._error:
            raise self._error
        self.replicator.begin()
        self._stall = None
        is_due = saved.is_read or self._clock.now_s >= self._not_before_s
        if is_due and not self._asking and (self._verdict is None or self._verdict[0] != points):
            self._ask(run, points)
        if self._verdict is None:
            return None
        judged, climb = self._verdict
        # More points cannot overturn a decision, but fewer can: every copy of one may have been lost.
        has_lost_none = all(points.get(cap, ())[: len(own)] == own for cap, own in judged.items())
        return climb if has_lost_none else None

    def _ask(self, run: Run, points: ByCap) -> None:
        files = {point.file for own in points.values() for point in own}
        copies = {file: work_name(run.id, content_of(file)) for file in sorted(files - self._read.keys())}
        lacking = [copy for copy in copies.values() if not self.replicator.bring(copy, self._machine)]
        if any(not self._roster.places(copy) for copy in lacking):
            self._stall = Stall("the next bond cap depends on readings whose machines are out of reach")
        if not lacking:
            files_by_cap = {cap: [point.file for point in own] for cap, own in points.items()}
            task = JudgeLadder(self._climber, files_by_cap, copies, self._read, run=run.id)
            self._asking, self._asked_s = (task, points), self._clock.now_s
            self._emit(task)

    def finish(self, task: JudgeLadder, result: Climb | Exception) -> None:
        if self._asking is None or self._asking[0] is not task:
            return  # An earlier judge asked.
        (_, points), self._asking, now_s = self._asking, None, self._clock.now_s
        if isinstance(result, Exception):
            self._not_before_s = now_s + RETRY_READ_S
            if not isinstance(result, OSError | MemoryError):
                self._error = result
        else:
            self._verdict = points, result
            self._not_before_s = self._asked_s + (now_s - self._asked_s) / JUDGING_TIME_SHARE


def _follow(draft: Draft, climb: Climb) -> bool:
    """Take note of a verdict, and move to the rung that it asks for. Say whether that is another one."""
    if climb != draft.run.climb:
        for rung in climb.rungs:
            if draft.run.climb is None or rung not in draft.run.climb.rungs:
                draft.record("rung_ended", **msgspec.to_builtins(rung))
        draft.update(climb=climb)
    cap = climb.next_cap or climb.rungs[-1].max_bond  # A ladder ends on the rung that gives its result.
    if cap == draft.run.max_bond:
        return False
    _change_rung(draft, cap)
    return True


def _change_rung(draft: Draft, cap: int) -> None:
    run, saved, inputs = draft.run, draft.saved, draft.run.spec.inputs
    rungs = {rung.max_bond: rung for rung in saved.rungs}
    earlier = rungs.pop(cap, None)
    if saved.points:
        rungs[run.max_bond] = _present_rung(run, saved, draft.wall_s)

    # A run that began alone read no probes, so a rung that does can take nothing over from it.
    points = tuple(point for point in saved.points if inputs.probes and is_shared(point.same_from_cap, cap))
    manifests = tuple(
        each for each in saved.manifests if inputs.probes and is_shared(each.same_from_cap, cap)
    )
    probes = earlier.probes if earlier else True
    if earlier and (len(earlier.points) > len(points) or not probes):
        points, manifests = earlier.points, manifests if probes else ()

    inputs = replace(inputs, truncation=replace(inputs.truncation, max_bond=cap), probes=probes)
    draft.update(
        spec=replace(run.spec, inputs=inputs), plan=None, reason="", failure_history=FailureHistory()
    )
    draft.update(started_at=None, gates_done_at=None, computed_s=0.0)
    if earlier and points and points[-1].final:  # It keeps its times.
        gates_done_at = draft.wall_s - earlier.readout_s
        draft.update(started_at=gates_done_at - earlier.gates_s, gates_done_at=gates_done_at)
    draft.update(earlier_restarts=run.restart_count, earlier_attempts=run.attempt)
    draft.save(rungs=tuple(rungs[each] for each in sorted(rungs)), points=points, manifests=manifests[:1])
    draft.record("rung", max_bond=cap, gate_index=manifests[0].gate_index if manifests else 0)
