"""Policies: which members a job has, and how their results become one.

A *job* is one submission, one place in the queue and one result. A *member* is one run of one program, with
settings that never change. A member is known by a number, whose meaning is up to the policy: in a ladder
it stands for the rung's settings, and in a list it is the place. A *policy* is two pure functions:

    next(points so far)   ->  the members that the job needs, and whether that is the last word
    combine(results)      ->  the job's result

The reference (reference/loop.py) runs those members one after another, and a cluster's leader
(protocol/leader/jobs.py) side by side. Both ask the same policy, so they give the same bits. Further points
must never overturn a decision, because a leader may ask late, and a new leader asks again from the beginning.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.arithmetic import Scope
from bondchain.results.assembly import result_of_list
from bondchain.results.error_bars import ladder_with_error_bars, not_converged_warning
from bondchain.results.ladder import (
    LONGER_STEP,
    Climb,
    Ladder,
    SavedRungs,
    describe_rung,
    fineness,
    truncation_of_rung,
)
from bondchain.results.members import SMALL_MEMBERS, ListOutline, cap_and_circuit, rung_number
from bondchain.results.mixture import average, by_circuit
from bondchain.results.result import Result, Rung
from bondchain.results.time_steps import for_truncation, with_step_errors
from bondchain.results.tolerance import Judged, RungSearch, judge, met_until, rung_of, why_not_met

LARGE_MEMBERS_AT_ONCE = 32  # Of a list. More would only wait in the queue.
PLAIN_MEMBER = 0  # A finished run that has been given more caps. It lacks probes, and so is no rung.

T = TypeVar("T")
PointsByMember = Mapping[int, Sequence[Point]]  # In the order in which each member read them.


class Decision(Struct, frozen=True):
    members: tuple[int, ...]  # Those that the result needs, whether finished or not. Any other may stop.
    is_final: bool = False  # They have all read their last point, and no more will be needed.
    climb: Climb | None = None  # What people are told of a ladder.
    # For each circuit of a list whose rungs are runs: what its own policy has decided.
    of_circuits: dict[int, "Decision"] = {}

    @property
    def main(self) -> int:
        """The member that stands for the job: it begins first, status shows it, and its state is kept."""
        return self.members[0]


class Retreat(NamedTuple):
    """How a job goes on without a member that has outgrown the memory."""

    policy: "Policy"  # It no longer asks for that member. The ledger keeps its `saved`.
    decision: Decision  # What stands until it is asked.


class Policy(ABC):
    needs_probes = False  # Its members must also read what error bars need.
    reads_values = False  # If not, `next` looks only at the `layer` and `final` of each last point.
    scope = Scope.GATES  # What its result depends on,
    scope_of_work = Scope.GATES  # and what the work that its members save does.

    def __init__(self, truncation: Truncation, saved: SavedRungs | None = None) -> None:
        self._truncation, self.saved = truncation, saved or SavedRungs()

    def truncation_of(self, member: int) -> Truncation:
        return truncation_of_rung(self._truncation, member)

    def of_circuits(self) -> Mapping[int, "Policy"]:
        """Of a list: the policies of those circuits whose rungs are runs."""
        return {}

    def study(self, header: Header, request: Request) -> None:  # noqa: B027
        """A policy that reads values is told what they are about, before it is given any points."""

    @abstractmethod
    def next(self, points: PointsByMember) -> Decision: ...

    def take_over(self, decision: Decision, ladder: Ladder | None, points: PointsByMember) -> Decision:
        """What stands of a decision for another ladder, until `next` is asked. The points lack values."""
        return self.next(points)

    def without_memory(self, decision: Decision, member: int, finished: Decision | None) -> Retreat | None:
        """None if the job has no result without this member, or no better one than it had `finished`."""
        return None

    def shown(self, decision: Decision, finished: Collection[int]) -> list[int]:
        """The members whose results `combine` takes, given those that have read their last point."""
        return list(decision.members)

    @abstractmethod
    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        """The job's result, or the best so far. `results` are those of the `shown` members, so far."""


def policy_for(ladder: Ladder | None, truncation: Truncation, saved: SavedRungs | None = None) -> Policy:
    if ladder is None:
        return PlainRun(truncation)
    if ladder.has_longer_step:
        return WithLongerStep(ladder, truncation, saved)
    return GivenCaps(ladder, truncation) if ladder.tolerance is None else Tolerance(ladder, truncation, saved)


class PlainRun(Policy):
    def next(self, points: PointsByMember) -> Decision:
        member = PLAIN_MEMBER if PLAIN_MEMBER in points else self._truncation.max_bond
        return Decision((member,), is_final=_is_finished(points, member))

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        return results[decision.main]


class _LadderPolicy(Policy):
    needs_probes = True
    scope = Scope.RESULTS

    def __init__(self, ladder: Ladder, truncation: Truncation, saved: SavedRungs | None = None) -> None:
        super().__init__(truncation, saved)
        self._ladder = ladder

    def _join(self, climb: Climb, rungs: Sequence[Result]) -> Result:
        """The largest cap's result, with all of them in its `ladder`. They ascend by cap."""
        is_missed = climb.tolerance_met is False
        warnings = [why_not_met(self._ladder, climb, rungs[-1])] if is_missed else []
        rungs = [replace(each, probes=[]) for each in rungs]
        asked, last = rungs[-1].settings.request, rungs[-1]
        of_bars = not_converged_warning(last, last.not_converged_from) * (self._ladder.trust == "estimate")
        if climb.tolerance_met and (asked.bra_digest or asked.density_matrices or asked.charge_distributions):
            warnings.append(
                "The tolerance covers only observables and tables. For matrix elements, density matrices and "
                "distributions of a charge, compare the caps in the result's ladder."
            )
        return replace(
            rungs[-1],
            ladder=tuple(rungs) if len(rungs) > 1 else (),
            rungs=climb.rungs,
            tolerance=self._ladder.tolerance,
            bond_limit=self._ladder.max_bond if self._ladder.tolerance else None,
            trust=self._ladder.trust,
            tolerance_met=climb.tolerance_met,
            warnings=[each for each in last.warnings if each not in of_bars] + warnings,
        )


class GivenCaps(_LadderPolicy):
    """All the caps at once. The largest takes longest, so it is the first to begin."""

    def next(self, points: PointsByMember) -> Decision:
        caps = self._ladder.caps
        ended = tuple(Rung(cap, points[cap][-1].layer) for cap in caps if _is_finished(points, cap))
        unfinished = [cap for cap in caps if not _is_finished(points, cap)]
        return Decision(caps[::-1], not unfinished, Climb(ended, max(unfinished, default=None)))

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        with_values = [result for result in results.values() if result.observables]
        rungs = ladder_with_error_bars(with_values or list(results.values())[:1])
        return self._join(decision.climb or Climb(), rungs)


class Tolerance(_LadderPolicy):
    """One rung after another, each chosen from the results of those before it."""

    reads_values = True
    scope_of_work = Scope.RESULTS

    def study(self, header: Header, request: Request) -> None:
        self._search = RungSearch(self._ladder, self.saved, header, self._truncation, request)

    def next(self, points: PointsByMember) -> Decision:
        first, *_ = self.saved.rungs or [self._ladder.first_rung]
        return _decision_for(self._search.climb(points) if points else Climb().trying(first))

    def take_over(self, decision: Decision, ladder: Ladder | None, points: PointsByMember) -> Decision:
        """The rungs stand, but not the verdict. That of the estimates does if only the trust has changed."""
        before, trust = decision.climb or Climb(), self._ladder.trust
        climb = Climb(before.rungs)
        if ladder and replace(ladder, trust=trust) == self._ladder:
            climb = replace(
                climb, estimate_met_at=before.estimate_met_at, estimate_met_by=before.estimate_met_by
            )
        if climb.estimate_met_at and trust == "estimate":
            return _decision_for(replace(climb, rungs=climb.up_to_estimate, tolerance_met=True))
        return Decision(decision.members, False, climb.trying(before.rung_under_way))

    def without_memory(self, decision: Decision, member: int, finished: Decision | None) -> Retreat | None:
        climb = decision.climb or Climb()
        if member != climb.rung_under_way or not climb.whole_rungs:
            return None
        if finished and not _may_replace(climb, finished.climb or Climb()):
            return None
        saved = SavedRungs(tuple(climb.whole_rungs), len(climb.whole_rungs), lacks_memory=True)
        last_word = _decision_for(replace(climb.trying(None), tolerance_met=False, lacked_memory=True))
        return Retreat(Tolerance(self._ladder, self._truncation, saved), last_word)

    def shown(self, decision: Decision, finished: Collection[int]) -> list[int]:
        """After an extension or a loss, the climb may not have come to the finest rung that is finished."""
        judged = set(finished).intersection((decision.climb or Climb()).whole_rungs)
        reached = max(map(fineness, judged), default=fineness(0))
        finer = [] if decision.is_final else [each for each in finished if fineness(each) > reached]
        return list(dict.fromkeys([*decision.members, *finer]))

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        """The best so far is the finest whole rung, since that has bars."""
        climb = decision.climb or Climb()
        # A rung whose points were lost is being run again, and has no digest until it has finished.
        whole = sorted((member for member, result in results.items() if result.state_digest), key=fineness)
        if not whole:
            return self._join(Climb(), [replace(results[max(results, key=fineness)], probes=[])])
        own = [results[member] for member in whole]
        judged = [self._judged(whole[:count], own[:count]) for count in range(1, len(own))] + [judge(own)]
        today = tuple(rung_of(member, each, own) for member, each in zip(whole, judged, strict=True))
        if whole != climb.whole_rungs:
            climb = Climb(today)
        elif climb.tolerance_met and not judged[-1].misses[self._ladder.trust].error < (
            self._ladder.tolerance or 0
        ):
            # The stored verdict was reached by the bars of its day, and those of this result are today's.
            climb = Climb((*climb.rungs[:-1], today[-1]), tolerance_met=False)
        last, ladder = judged[-1].result, self._ladder
        until = met_until(last, ladder.tolerance or 0, ladder.trust, judged[-1].by_point)
        last = replace(last, tolerance_met_until=until)
        return self._join(climb, [*(each.result for each in judged[:-1]), last])

    def _judged(self, members: Sequence[int], results: Sequence[Result]) -> Judged:
        """A policy that has only been asked to combine has no search."""
        search: RungSearch | None = getattr(self, "_search", None)
        return (search and search.recall(members, results[-1])) or judge(results)


class WithLongerStep(_LadderPolicy):
    """Any ladder of a Hamiltonian, and the *twin* of its finest rung, which has twice the time step.

    A twin has somewhat wider bonds. If that of a climb outgrows the memory, the rung before gets one instead.
    """

    def __init__(self, ladder: Ladder, truncation: Truncation, saved: SavedRungs | None) -> None:
        super().__init__(ladder, truncation, saved)
        self._inner = policy_for(for_truncation(ladder), truncation, saved)
        self.reads_values, self.scope_of_work = self._inner.reads_values, self._inner.scope_of_work

    def truncation_of(self, member: int) -> Truncation:
        own = self._inner.truncation_of(member % LONGER_STEP)
        return replace(own, has_longer_step=True) if member >= LONGER_STEP else own

    def study(self, header: Header, request: Request) -> None:
        self._inner.study(header, request)

    def next(self, points: PointsByMember) -> Decision:
        return self._with_longer(self._inner.next(_of_usual_step(points)), points)

    def take_over(self, decision: Decision, ladder: Ladder | None, points: PointsByMember) -> Decision:
        before = self._without_longer(decision), ladder and for_truncation(ladder), _of_usual_step(points)
        return self._with_longer(self._inner.take_over(*before), points)

    def without_memory(self, decision: Decision, member: int, finished: Decision | None) -> Retreat | None:
        usual, outgrown = self._without_longer(decision), self.saved.outgrown_twins or ()
        if member == _twin_in(decision) and self._ladder.tolerance:
            saved = replace(self.saved, outgrown_twins=(*outgrown, member - LONGER_STEP))
        elif retreat := self._inner.without_memory(usual, member, finished):
            saved, usual = retreat.policy.saved, retreat.decision
        else:
            return None
        policy = WithLongerStep(self._ladder, self._truncation, saved)
        decision = policy._with_longer(usual, {})
        would_lose_bars = finished and _twin_in(finished) and not _twin_in(decision)
        return None if would_lose_bars else Retreat(policy, decision)

    def shown(self, decision: Decision, finished: Collection[int]) -> list[int]:
        usual = [each for each in finished if each < LONGER_STEP]
        return list(
            dict.fromkeys([*self._inner.shown(self._without_longer(decision), usual), *decision.members])
        )

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        usual = _of_usual_step(results)
        whole = self._inner.combine(self._without_longer(decision), usual)
        twin = _twin_in(decision)
        whole = with_step_errors(whole, self._ladder, results.get(twin), results.get(twin - LONGER_STEP))
        if not (self.saved.outgrown_twins and decision.is_final and whole.error_bars):
            return whole
        warning = f"With twice the time step, {describe_rung(whole.rungs[-1])} outgrew the memory. So "
        if checked := [rung for rung in whole.rungs if LONGER_STEP + rung.member == twin]:
            warning += f"the step's error is that at {describe_rung(checked[0])}."
        else:
            warning += "the step's error is unknown, and no value has a bar."
        return replace(whole, tolerance_met=bool(whole.tolerance_met), warnings=[*whole.warnings, warning])

    def _with_longer(self, decision: Decision, points: PointsByMember) -> Decision:
        """Only the end of a climb tells which rung is its finest."""
        if self._ladder.tolerance and not decision.is_final:
            return decision
        outgrown = self.saved.outgrown_twins or ()
        twins = [LONGER_STEP + rung for rung in decision.members if rung not in outgrown][:1]
        is_final = decision.is_final and all(_is_finished(points, twin) for twin in twins)
        return replace(decision, members=(*decision.members, *twins), is_final=is_final)

    def _without_longer(self, decision: Decision) -> Decision:
        members = tuple(each for each in decision.members if each < LONGER_STEP)
        has_climbed = self._ladder.tolerance is not None and members != decision.members
        return replace(decision, members=members, is_final=decision.is_final or has_climbed)


def _twin_in(decision: Decision) -> int:
    """Its number, or 0 if there is none."""
    return next((member for member in decision.members if member >= LONGER_STEP), 0)


def _of_usual_step(by_member: Mapping[int, T]) -> dict[int, T]:
    return {member: each for member, each in by_member.items() if member < LONGER_STEP}


def rungs_to_keep(decision: Decision, limit: int, finished: Decision | None = None) -> SavedRungs:
    """For a climb that is asked for less: those of its finished result, and any finer within its limit."""
    climb, kept = decision.climb or Climb(), (finished.climb or Climb()).whole_rungs if finished else []

    def is_finer(number: int) -> bool:
        return fineness(number) > fineness(kept[-1] if kept else 0)

    finer = [rung for rung in climb.rungs if not rung.given_up and is_finer(rung.member)]
    fitting = list(takewhile(lambda rung: (rung.widest or rung.max_bond) <= limit, finer))
    kept += [rung.member for rung in fitting]
    begun = climb.rung_under_way or 0
    goes_on = fitting == finer and is_finer(begun) and (climb.next_cap or 0) <= limit
    return SavedRungs((*kept, *[begun] * goes_on), len(kept))


def _may_replace(climb: Climb, finished: Climb) -> bool:
    """Is a climb that ends here better than the finished one? An equal one is, if that had ended so too.

    The two may have other limits and other rungs. So their bonds count first, and their thresholds second.
    """
    new, old = (
        max((rung.widest or rung.max_bond, fineness(rung.member)) for rung in each.rungs if not rung.given_up)
        for each in (climb, finished)
    )
    keeps_bars = climb.rungs[-1].compared_with or not finished.rungs[-1].compared_with
    return bool(keeps_bars) and (new > old or (new == old and finished.lacked_memory))


def _decision_for(climb: Climb) -> Decision:
    under_way = [number] if (number := climb.rung_under_way) else []
    return Decision((*under_way, *reversed(climb.whole_rungs)), not under_way, climb)


class CircuitList(Policy):
    """One run for all the small members, which holds the job's place in the queue, and one for each other."""

    def __init__(self, outline: ListOutline, truncation: Truncation, saved: SavedRungs | None = None) -> None:
        super().__init__(truncation, saved)
        self._outline = outline
        self.scope = self.scope_of_work = Scope.COMPILER if outline.has_shapes else Scope.RESULTS
        self._saved_by_circuit = dict(self.saved.of_circuits or ())
        self._of_circuits = {
            circuit: policy_for(each.ladder, truncation, self._saved_by_circuit.get(circuit))
            for circuit, each in outline.ladders_apart.items()
        }
        self.reads_values = any(each.reads_values for each in self._of_circuits.values())

    def of_circuits(self) -> Mapping[int, Policy]:
        return self._of_circuits

    def truncation_of(self, member: int) -> Truncation:
        cap, _ = cap_and_circuit(member)
        return super().truncation_of(cap) if cap else self._truncation

    def next(self, points: PointsByMember) -> Decision:
        outline = self._outline
        apart = (
            number for number, each in outline.numbered_shots_apart.items() if outline.wants(each.member)
        )
        large = [*filter(outline.wants, outline.large), *apart]
        parts = [Decision((member,), _is_finished(points, member)) for member in large]
        of_circuits = self._next_of_circuits(points)
        for circuit, own in of_circuits.items():
            parts.append(Decision(tuple(rung_number(circuit, cap) for cap in own.members), own.is_final))
        others = [part for part in parts if not part.is_final]
        needed = [part for part in parts if part.is_final] + others[:LARGE_MEMBERS_AT_ONCE]
        members = sorted(member for part in needed for member in part.members)
        is_final = not (others or any(each.awaits_program for each in self._outline.shots_apart))
        return Decision((SMALL_MEMBERS, *members), is_final, of_circuits=of_circuits)

    def take_over(self, decision: Decision, ladder: Ladder | None, points: PointsByMember) -> Decision:
        return replace(decision, is_final=False)

    def without_memory(self, decision: Decision, member: int, finished: Decision | None) -> Retreat | None:
        """That is for the policy of the member's circuit to say."""
        rung, circuit = cap_and_circuit(member)
        if not (rung and (own := decision.of_circuits.get(circuit))):
            return None
        before = finished.of_circuits.get(circuit) if finished else None
        if not (retreat := self._of_circuits[circuit].without_memory(own, rung, before)):
            return None
        saved = SavedRungs(
            of_circuits=tuple((self._saved_by_circuit | {circuit: retreat.policy.saved}).items())
        )
        members = tuple(each for each in decision.members if each != member)
        decision = Decision(members, of_circuits=decision.of_circuits | {circuit: retreat.decision})
        return Retreat(policy_for_list(self._outline, self._truncation, saved), decision)

    def _next_of_circuits(self, points: PointsByMember) -> dict[int, Decision]:
        by_cap: dict[int, dict[int, Sequence[Point]]] = {circuit: {} for circuit in self._of_circuits}
        for member, own in points.items():
            cap, circuit = cap_and_circuit(member)
            if cap:
                by_cap[circuit][cap] = own
        return {circuit: policy.next(by_cap[circuit]) for circuit, policy in self._of_circuits.items()}

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        return result_of_list(list(by_circuit(self._finished(results))))

    def _finished(self, results: Mapping[int, Result]) -> list[Result]:
        """The best so far ends before the first member that has not finished, so that numbers hold.

        It also keeps a mean of shots from favouring those that are quick.
        """
        finished = takewhile(results.__contains__, range(self._outline.member_count))
        return [results[member] for member in finished]


class Shots(CircuitList):
    """The members are shots of one dynamic circuit."""

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        return average(self._finished(results))


def policy_for_list(outline: ListOutline, truncation: Truncation, saved: SavedRungs | None = None) -> Policy:
    return (Shots if outline.is_one_circuit else CircuitList)(outline, truncation, saved)


def _is_finished(points: PointsByMember, member: int) -> bool:
    own = points.get(member)
    return own[-1].final if own else False
