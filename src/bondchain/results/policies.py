"""Policies: which members a job has, and how their results become one.

A *job* is one submission, one place in the queue and one result. A *member* is one run of one program, with
settings that never change. A member is known by a number, whose meaning is up to the policy: in a ladder
it is the bond cap, and among circuits or shots its place in their list. A *policy* is two pure functions:

    next(points so far)   ->  the members that the job needs, and whether that is the last word
    combine(results)      ->  the job's result

The reference (reference/loop.py) runs those members one after another, and a cluster's leader
(protocol/leader/jobs.py) side by side. Both ask the same policy, so they give the same bits. Further points
must never overturn a decision, because a leader may ask late, and a new leader asks again from the beginning.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping, Sequence
from itertools import takewhile

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.arithmetic import Scope
from bondchain.results.assembly import result_of_list
from bondchain.results.error_bars import ladder_with_error_bars, smaller_cap, with_error_bars
from bondchain.results.ladder import Climb, Ladder, truncation_of_rung
from bondchain.results.members import SMALL_MEMBERS, ListOutline, cap_and_circuit, rung_number
from bondchain.results.mixture import average, by_circuit
from bondchain.results.result import Result, Rung
from bondchain.results.tolerance import CapSearch, meets_tolerance, why_not_met, with_errors_of

LARGE_MEMBERS_AT_ONCE = 32  # Of a list. More would only wait in the queue.
PLAIN_MEMBER = 0  # A finished run that has been given more caps. It lacks probes, and so is no rung.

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


class Policy(ABC):
    needs_probes = False  # Its members must also read what error bars need.
    reads_values = False  # If not, `next` looks only at the `layer` and `final` of each last point.
    scope = Scope.GATES  # What its result depends on,
    scope_of_work = Scope.GATES  # and what the work that its members save does.

    def __init__(self, truncation: Truncation) -> None:
        self._truncation = truncation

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

    def shown(self, decision: Decision, finished: Collection[int]) -> list[int]:
        """The members whose results `combine` takes, given those that have read their last point."""
        return list(decision.members)

    @abstractmethod
    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        """The job's result, or the best so far. `results` are those of the `shown` members, so far."""


def policy_for(ladder: Ladder | None, truncation: Truncation) -> Policy:
    if ladder is None:
        return PlainRun(truncation)
    return GivenCaps(ladder, truncation) if ladder.tolerance is None else Tolerance(ladder, truncation)


class PlainRun(Policy):
    def next(self, points: PointsByMember) -> Decision:
        member = PLAIN_MEMBER if PLAIN_MEMBER in points else self._truncation.max_bond
        return Decision((member,), is_final=_is_finished(points, member))

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        return results[decision.main]


class _LadderPolicy(Policy):
    needs_probes = True
    scope = Scope.RESULTS

    def __init__(self, ladder: Ladder, truncation: Truncation) -> None:
        super().__init__(truncation)
        self._ladder = ladder

    def _join(self, climb: Climb, rungs: Sequence[Result]) -> Result:
        """The largest cap's result, with all of them in its `ladder`. They ascend by cap."""
        is_missed = climb.tolerance_met is False
        warnings = [why_not_met(self._ladder, climb, rungs[-1])] if is_missed else []
        rungs = [replace(each, probes=[]) for each in rungs]
        asked = rungs[-1].settings.request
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
            warnings=rungs[-1].warnings + warnings,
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
    """One cap after another, each chosen from the results of those before it."""

    reads_values = True
    scope_of_work = Scope.RESULTS

    def study(self, header: Header, request: Request) -> None:
        self._search = CapSearch(self._ladder, header, self._truncation, request)

    def next(self, points: PointsByMember) -> Decision:
        return _decision_for(self._search.climb(points) if points else Climb(next_cap=self._ladder.first_cap))

    def take_over(self, decision: Decision, ladder: Ladder | None, points: PointsByMember) -> Decision:
        """The rungs stand, but not the verdict. That of the estimates does if only the trust has changed."""
        climb, trust = decision.climb or Climb(), self._ladder.trust
        met_at = climb.estimate_met_at if ladder and replace(ladder, trust=trust) == self._ladder else None
        if met_at and trust == "estimate":
            rungs = tuple(rung for rung in climb.rungs if rung.max_bond <= met_at)
            return _decision_for(Climb(rungs, tolerance_met=True, estimate_met_at=met_at))
        return Decision(decision.members, False, Climb(climb.rungs, climb.next_cap, estimate_met_at=met_at))

    def shown(self, decision: Decision, finished: Collection[int]) -> list[int]:
        """After an extension or a loss, the climb may not have come to the largest cap that is finished."""
        judged = set(finished).intersection((decision.climb or Climb()).whole_caps)
        larger = [] if decision.is_final else [cap for cap in finished if cap > max(judged, default=0)]
        return list(dict.fromkeys([*decision.members, *larger]))

    def combine(self, decision: Decision, results: Mapping[int, Result]) -> Result:
        """The best so far is the largest whole rung, since that has bars."""
        climb = decision.climb or Climb()
        # A rung whose points were lost is being run again, and has no digest until it has finished.
        whole = sorted(cap for cap, result in results.items() if result.state_digest)
        if not whole:
            return self._join(Climb(), [replace(results[max(results)], probes=[])])
        if whole != climb.whole_caps:
            climb = _with_whole_rungs(climb, {cap: results[cap].probes[-1].layer for cap in whole})
        rungs = []
        for rung in (each for each in climb.rungs if not each.given_up):
            result = results[rung.max_bond]
            if rung.compared_with:
                result = with_error_bars(results[rung.compared_with], result)
            rungs.append(result)
        return self._join(self._held_against(climb, rungs[-1]), rungs)

    def _held_against(self, climb: Climb, result: Result) -> Climb:
        """The stored verdict was reached by the bars of its day, and those of this result are today's."""
        if not climb.tolerance_met or meets_tolerance(result, self._ladder):
            return climb
        return Climb((*climb.rungs[:-1], with_errors_of(result, climb.rungs[-1])), tolerance_met=False)


def _decision_for(climb: Climb) -> Decision:
    under_way = [climb.next_cap] if climb.next_cap else []
    return Decision((*under_way, *reversed(climb.whole_caps)), not under_way, climb)


def _with_whole_rungs(climb: Climb, last_layers: Mapping[int, int]) -> Climb:
    """With no verdict, and with just these caps as its whole rungs."""
    rungs = {rung.max_bond: rung for rung in climb.rungs if rung.given_up}
    judged = {rung.max_bond: rung for rung in climb.rungs if not rung.given_up}
    for cap, layer in last_layers.items():
        still_holds = cap in judged and judged[cap].compared_with in (None, *last_layers)
        rungs[cap] = judged[cap] if still_holds else Rung(cap, layer, False, smaller_cap(last_layers, cap))
    return Climb(tuple(rungs[cap] for cap in sorted(rungs)))


class CircuitList(Policy):
    """One run for all the small members, which holds the job's place in the queue, and one for each other."""

    def __init__(self, outline: ListOutline, truncation: Truncation) -> None:
        super().__init__(truncation)
        self._outline = outline
        self.scope = self.scope_of_work = Scope.COMPILER if outline.has_shapes else Scope.RESULTS
        ladders = outline.ladders_apart.items()
        self._of_circuits = {circuit: policy_for(each.ladder, truncation) for circuit, each in ladders}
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


def policy_for_list(outline: ListOutline, truncation: Truncation) -> Policy:
    return Shots(outline, truncation) if outline.is_one_circuit else CircuitList(outline, truncation)


def _is_finished(points: PointsByMember, member: int) -> bool:
    own = points.get(member)
    return own[-1].final if own else False
