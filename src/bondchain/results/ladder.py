"""Ladders: one circuit at several bond caps in turn, for error bars or until a tolerance is met.

A *rung* is the run at one cap. `Climber.climb` is the whole policy: given the points that rungs have read so
far, it says which cap needs computing next, or that the ladder is at its end. The reference loop and a
cluster's leader both ask it after each new point. It always walks up from the first cap, and goes through a
rung's points in order. So asking late, when a rung has read points that were not needed, changes nothing.

With a tolerance, most of the time goes into the last rung, so the cap doubles until a smaller step looks
enough. To tell, the logarithm of the weight discarded near the observables is extrapolated along the square
root of the cap, and the error bars as a power of that weight. journal/readout/tolerance.md has the
measurements.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import (
    MAX_POINTS,
    Request,
    check_truncation,
    series_layers,
    share_of_size_limit,
)
from bondchain.results.error_bars import FAR_ENOUGH, Exposure, ladder_with_error_bars, with_error_bars
from bondchain.results.result import Bar, Result, Rung, assemble

MOST_CAPS = 64
MOST_POINTS = (
    4 * MAX_POINTS
)  # Of all the given caps together. A cluster lists them in one record of its store.
MOST_RESULTS = 3  # All rungs together may be so many times as large as the largest single result.
FIRST_CAP = 16  # A gate at a smaller one is hardly quicker.
CAP_MULTIPLE = 8  # The kernel's tiles are filled best by such bonds.
NEAR_ENOUGH = 3 / 8  # A cap that is below this share of a larger one is not trusted to give its bars.
WEIGHT_EXPONENT = 0.8  # A bar shrinks about as this power of the discarded weight.
AIM = 0.8  # Of the tolerance. Missing it narrowly costs another rung, which is dearer than a little slack.
HOPELESS = 30.0  # Twice the cap seldom makes up for a bar that is so many times the tolerance.
COST_EXPONENT = 2.5  # A rung's time grows about as this power of its cap, between caps of 64 and 1,024.
LONGEST_NAME = 80  # Of an observable, in a status.

Cap = Annotated[int, Meta(ge=1, lt=2**31)]


class Ladder(Struct, frozen=True, forbid_unknown_fields=True):
    """Either these caps, or with a tolerance whichever it takes, up to the last of these."""

    caps: Annotated[tuple[Cap, ...], Meta(min_length=1, max_length=MOST_CAPS)]  # Ascending.
    tolerance: float | None = None  # Every error bar must be below it.

    @property
    def max_bond(self) -> int:
        return self.caps[-1]

    @property
    def first_cap(self) -> int:
        return self.caps[0] if self.tolerance is None else min(FIRST_CAP, self.max_bond // 2)

    def check(self, truncation: Truncation, request: Request) -> None:
        if list(self.caps) != sorted(set(self.caps)) or self.max_bond != truncation.max_bond:
            raise BadInput("a ladder's caps must ascend to the run's bond cap.", "sort them.")
        if len(self.caps) > MOST_CAPS:
            raise BadInput(f"a ladder has at most {MOST_CAPS} caps.", "give fewer, or a tolerance.")
        if self.max_bond == 1:
            raise BadInput("error bars need a second run at half the bond cap.", "give a cap of 2 or more.")
        check_truncation(replace(truncation, max_bond=self.caps[0]))
        if self.tolerance is None:
            return
        if not 0 < self.tolerance < math.inf:
            raise BadInput(f"the tolerance cannot be {self.tolerance}.", "choose one above 0, such as 1e-3.")
        if len(self.caps) > 1:
            raise BadInput("a tolerance chooses its own bond caps.", "give only the largest that it may use.")
        if request.stop_below_fidelity is not None:
            raise BadInput(
                "a run with a tolerance cannot stop below a fidelity: its caps would end at different gates.",
                "leave out one of the two.",
            )

    def most_rungs(self, qubit_count: int) -> int:
        """With a tolerance: if every step were the shortest, up to a cap that the bonds cannot exceed."""
        if self.tolerance is None:
            return len(self.caps)
        count, cap = 1, self.first_cap
        while cap < min(self.max_bond, 2 ** min(qubit_count // 2, 31)):
            count, cap = count + 1, min(_rounded(cap / FAR_ENOUGH), 2 * cap)
        return count

    def check_size(self, request: Request, header: Header) -> None:
        """The leader holds the results of all rungs at once, so the limits are on their sum."""
        rung_count = self.most_rungs(header.qubit_count)
        share = share_of_size_limit(replace(request, probes=True), header)
        if rung_count * share > MOST_RESULTS:
            raise BadInput(
                f"the ladder may have {rung_count} caps, and their results would be too large together.",
                f"give at most {int(MOST_RESULTS / share)} caps yourself, or ask for fewer shots, smaller "
                "correlation tables or fewer points in time.",
            )
        if len(self.caps) * len(series_layers(request, header)) > MOST_POINTS:
            raise BadInput(
                f"the series of all the ladder's caps would have more than {MOST_POINTS:,} points.",
                "give fewer caps, or read less often.",
            )


def choose_ladder(caps: Sequence[int], error_bars: bool, tolerance: float | None) -> Ladder | None:
    """What the user's options amount to. `error_bars` adds half the cap, where that is needed."""
    caps = sorted(set(caps))
    if tolerance is None and error_bars and caps and caps[0] > FAR_ENOUGH * caps[-1]:
        return Ladder(tuple(sorted({max(1, caps[-1] // 2), *caps})))
    return Ladder(tuple(caps), tolerance) if tolerance is not None or len(caps) > 1 else None


class Climb(Struct, frozen=True):
    """How far a ladder has got."""

    rungs: tuple[Rung, ...] = ()  # Those that are behind it, smallest cap first.
    next_cap: int | None = None  # None at the end, where the last of `rungs` gives the result.
    tolerance_met: bool | None = None  # Known at the end, if there is a tolerance.
    likely_cap: int | None = None  # A guess at the cap that would meet it, even if that is not allowed,
    likely_cost: float | None = None  # and at that rung's time, as a multiple of the last whole rung's.


def is_shared(same_from_cap: int | None, cap: int) -> bool:
    """Would a run at this cap have made the very same sites? See `Site.same_from_cap`."""
    return same_from_cap is not None and same_from_cap <= cap


def climb_given_caps(ladder: Ladder, whole: Mapping[int, int]) -> Climb:
    """Without a tolerance, the policy needs only the layer at which each whole rung ended, by its cap."""
    rungs = tuple(Rung(cap, whole[cap]) for cap in ladder.caps if cap in whole)
    return Climb(rungs, next((cap for cap in ladder.caps if cap not in whole), None))


class _Seen(Struct, frozen=True):
    """What the policy knows of a rung that has ended."""

    rung: Rung
    weight: float  # The most that was discarded near an observable, times the size of its coefficients.
    is_exact: bool = False  # The cap never mattered, so a larger one would give the same.


class Climber:
    """The policy for one circuit. It remembers what it has worked out, which changes only its speed."""

    def __init__(self, ladder: Ladder, header: Header, truncation: Truncation, request: Request) -> None:
        self._ladder, self._header, self._truncation, self._request = ladder, header, truncation, request
        self._exposure = Exposure(request, header.qubit_count) if ladder.tolerance else None
        self._ended: dict[int, _Seen] = {}
        self._passed: dict[int, int] = {}  # For each cap, how many points gave no reason to give it up.

    def climb(self, points: Mapping[int, Sequence[Point]]) -> Climb:
        """`points` has, for each cap, those that its rung has read so far, in order."""
        ladder, tolerance = self._ladder, self._ladder.tolerance
        if tolerance is None:
            whole = {cap: own[-1].layer for cap, own in points.items() if own and own[-1].final}
            return climb_given_caps(ladder, whole)
        seen: list[_Seen] = []
        cap = ladder.first_cap
        while (last := self._judge(cap, points, seen, tolerance)) is not None:
            seen.append(last)
            is_met = last.rung.largest_bar is not None and last.rung.largest_bar < tolerance
            if is_met or last.is_exact:
                return Climb(_rungs(seen), None, is_met)
            if cap == ladder.max_bond:
                return replace(_outlook(seen, tolerance), tolerance_met=False)
            cap = min(_next_cap(seen, tolerance), ladder.max_bond)
        return replace(_outlook(seen, tolerance), next_cap=cap)

    def _judge(
        self, cap: int, points: Mapping[int, Sequence[Point]], below: Sequence[_Seen], tolerance: float
    ) -> _Seen | None:
        """None if the rung has to go on. One that has ended does so again if its points have been lost."""
        own = points.get(cap, ())
        if cap not in self._ended and (seen := self._given_up(cap, own, below, tolerance)):
            self._ended[cap] = seen
        if cap not in self._ended and own and own[-1].final:
            self._ended[cap] = self._whole(cap, points, below)
        ended = self._ended.get(cap)
        has_its_points = ended and own and own[-1].layer >= ended.rung.layer
        return ended if has_its_points else None

    def _given_up(
        self, cap: int, points: Sequence[Point], below: Sequence[_Seen], tolerance: float
    ) -> _Seen | None:
        """A rung that misses the tolerance is needed for the next one's bars, unless that misses too."""
        assert self._exposure is not None
        if cap > NEAR_ENOUGH * self._ladder.max_bond:
            return None  # The largest cap gives the best answer there is, and needs one below it.
        for point in points[self._passed.get(cap, 0) :]:
            if point.final:
                break
            weight, is_lost = self._exposure.of(point.discarded_weights)
            if is_lost or point.wiped_out or (_likely_bar(below, weight) or 0.0) > HOPELESS * tolerance:
                return _Seen(Rung(cap, point.layer, given_up=True), weight)
            self._passed[cap] = self._passed.get(cap, 0) + 1
        return None

    def _whole(self, cap: int, points: Mapping[int, Sequence[Point]], below: Sequence[_Seen]) -> _Seen:
        assert self._exposure is not None
        last = points[cap][-1]
        weight, _ = self._exposure.of(last.discarded_weights)
        is_exact = last.same_from_cap is not None
        whole = (rung.max_bond for rung in _rungs(below) if not rung.given_up)
        near = (each for each in whole if NEAR_ENOUGH * cap <= each <= FAR_ENOUGH * cap)
        partner = cap if is_exact else max(near, default=None)
        if partner is None:
            return _Seen(Rung(cap, last.layer), weight)
        result = with_error_bars(self._result(partner, points), self._result(cap, points))
        name = max(result.error_bars, key=lambda name: _width(result.error_bars[name]))
        worst = name[:LONGEST_NAME], result.observables[name], result.error_bars[name]
        return _Seen(Rung(cap, last.layer, False, partner, largest_bar(result), worst), weight, is_exact)

    def _result(self, cap: int, points: Mapping[int, Sequence[Point]]) -> Result:
        return assemble(self._header, replace(self._truncation, max_bond=cap), self._request, points[cap], "")


def largest_bar(result: Result) -> Bar:
    """Of all observables and tables, at all points in time. None if any value has not converged."""
    series = result.plain_series
    rows = list(series.plain_error_bars.values()) if series else [list(result.error_bars.values())]
    tables = list(result.plain_correlation_error_bars.values())
    tables += (
        [table for each in series.plain_correlation_error_bars.values() for table in each] if series else []
    )
    rows += [row for table in tables for row in table]
    return max((bar for row in rows for bar in row), key=_width)


def _width(bar: Bar) -> float:
    return math.inf if bar is None else bar


def _rungs(seen: Sequence[_Seen]) -> tuple[Rung, ...]:
    return tuple(each.rung for each in seen)


def _likely_bar(seen: Sequence[_Seen], weight: float) -> float | None:
    """The largest bar of a rung that discards this much, going by the last rung that had bars."""
    for each in reversed(seen):
        if each.rung.largest_bar is not None and each.weight > 0:
            return float(each.rung.largest_bar * (weight / each.weight) ** WEIGHT_EXPONENT)
    return None


def _likely_cap(seen: Sequence[_Seen], tolerance: float) -> float | None:
    """The cap that would meet the tolerance, going by the last two whole rungs."""
    whole = [each for each in seen if not each.rung.given_up]
    if len(whole) < 2 or not 0 < whole[-1].weight < whole[-2].weight:
        return None
    before, last = whole[-2:]
    if (bar := _likely_bar(seen, last.weight)) is None:
        return None
    root, root_before = math.sqrt(last.rung.max_bond), math.sqrt(before.rung.max_bond)
    slope = WEIGHT_EXPONENT * math.log(before.weight / last.weight) / (root - root_before)
    further = math.log(bar / (AIM * tolerance)) / slope if bar and slope else 0.0
    return min(max(0.0, root + further), 2.0**15) ** 2


def _next_cap(seen: Sequence[_Seen], tolerance: float) -> int:
    """Steps are of a third at least, or they would say little, and of a doubling at most."""
    cap, likely = seen[-1].rung.max_bond, _likely_cap(seen, tolerance)
    if likely is None or seen[-1].rung.given_up:
        return 2 * cap
    return min(_rounded(max(likely, cap / FAR_ENOUGH)), 2 * cap)


def _rounded(cap: float) -> int:
    return CAP_MULTIPLE * math.ceil(cap / CAP_MULTIPLE)


def _outlook(seen: Sequence[_Seen], tolerance: float) -> Climb:
    if (likely := _likely_cap(seen, tolerance)) is None:
        return Climb(_rungs(seen))
    cap = _rounded(max(likely, seen[-1].rung.max_bond / FAR_ENOUGH))
    last_whole = max(rung.max_bond for rung in _rungs(seen) if not rung.given_up)
    return Climb(
        _rungs(seen), likely_cap=cap, likely_cost=float(f"{(cap / last_whole) ** COST_EXPONENT:.2g}")
    )


def join_rungs(ladder: Ladder, climb: Climb, results: Sequence[Result]) -> Result:
    """The largest cap's result with its bars, and all of them in its `ladder`. They ascend by cap."""
    if ladder.tolerance is None:
        rungs = ladder_with_error_bars(results)
    else:
        by_cap = {result.settings.max_bond: result for result in results}
        partners = {rung.max_bond: by_cap[rung.compared_with] for rung in climb.rungs if rung.compared_with}
        rungs = [
            replace(with_error_bars(partners[cap], result) if cap in partners else result, probes=[])
            for cap, result in by_cap.items()
        ]
    warnings = [_why_not_met(ladder, climb)] if climb.tolerance_met is False else []
    return replace(
        rungs[-1],
        ladder=tuple(rungs) if len(rungs) > 1 else (),
        rungs=climb.rungs,
        tolerance=ladder.tolerance,
        tolerance_met=climb.tolerance_met,
        warnings=rungs[-1].warnings + warnings,
    )


def _why_not_met(ladder: Ladder, climb: Climb) -> str:
    last = climb.rungs[-1]
    bar = "some values have not converged" if last.largest_bar is None else f"a bar is {last.largest_bar:.1e}"
    if last.compared_with == last.max_bond:
        advice = "That cap cut nothing, so a larger one would not help. Lower the cutoff."
    else:
        advice = describe_outlook(climb) or "Raise the bond cap."
    return f"The tolerance of {ladder.tolerance} was not met: at bond cap {last.max_bond}, {bar}. {advice}"


def describe_outlook(climb: Climb) -> str:
    if climb.likely_cap is None:
        return ""
    last_whole = max(rung.max_bond for rung in climb.rungs if not rung.given_up)
    return (
        f"A cap of about {climb.likely_cap:,} may meet the tolerance, "
        f"and take {climb.likely_cost:,g} times as long as {last_whole} did."
    )
