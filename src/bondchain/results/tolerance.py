"""How a tolerance chooses its bond caps.

The search always walks up from the first cap, and goes through each rung's points in order. So asking it
late, when a rung has read points that were not needed, changes nothing.

A climb has two *stages*. The first aims at error estimates below the tolerance, and is all that
`--trust estimate` runs. By default a second goes on from there, and aims at the error bars. So a default
climb can be cut short at any time, and then has the very result of `--trust estimate`.

Most of the time goes into the last rung, so the cap doubles until the goal looks near. To tell, the logarithm
of the weight discarded near the observables is extrapolated along the square root of the cap, and the errors
as a power of that weight. journal/readout/tolerance.md and error-estimates.md have the measurements.

No estimate can see every loss that both caps share. So the first stage also asks that the worst which the
losses can do, the bars' *guard*, be below the tolerance. The second ends only at bars that leave a `MARGIN`.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import get_args

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import Request, cut_name
from bondchain.results.assembly import assemble
from bondchain.results.error_bars import Exposure, with_error_bars
from bondchain.results.evidence import FAR_ENOUGH, Comparison, Terms, floor_at_any_cap
from bondchain.results.fields import Trust
from bondchain.results.ladder import Climb, Ladder, describe_outlook, rounded_cap
from bondchain.results.result import Bar, Result, Rung

MARGIN = 2  # So many times the largest bar must be below the tolerance.
NEAR_ENOUGH = 3 / 8  # A cap that is below this share of a larger one is not trusted to give its bars.
WEIGHT_EXPONENT = 0.7  # The errors that decide shrink about as this power of the discarded weight.
AIM = 0.8  # Of the tolerance. A narrow miss costs another rung, which is dearer than a little slack.
HOPELESS = 60.0  # Twice the cap seldom makes up for bars that miss the tolerance by such a factor.
COST_EXPONENT = 2.5  # A rung's time grows about as this power of its cap, between caps of 64 and 1,024.
LEAST_CUTOFF = 1e-30  # No lower one is advised: that is the weight of rounding.
LONGEST_NAME = 80  # Of an observable, in a status.

PointsByCap = Mapping[int, Sequence[Point]]
_Rows = Iterable[Iterable[Bar]]


class _EndedRung(Struct, frozen=True):
    rung: Rung
    weight: float  # The most that was discarded near an observable, times the size of its coefficients.
    cut_nothing: bool = False  # The cap never mattered, so a larger one would give the same.
    errors: Mapping[Trust, Bar] = {}  # The `deciding_error` of each stage, if the rung had a partner.


class CapSearch:
    """The search for one circuit. It remembers what it has worked out, which changes only its speed."""

    def __init__(self, ladder: Ladder, header: Header, truncation: Truncation, request: Request) -> None:
        assert ladder.tolerance is not None
        self._ladder, self._tolerance = ladder, ladder.tolerance
        self._header, self._truncation, self._request = header, truncation, request
        self._exposure = Exposure(request, header)
        self._ended: dict[int, _EndedRung] = {}
        self._passed: dict[int, int] = {}  # For each cap, how many points gave no reason to give it up.

    def climb(self, points: PointsByCap) -> Climb:
        """`points` has, for each cap, those that its rung has read so far, in order."""
        ended: list[_EndedRung] = []
        cap = self._ladder.first_cap
        while last := self._end_of(cap, points, ended):
            ended.append(last)
            is_met = _width(last.errors.get(self._ladder.trust)) < self._tolerance
            if is_met or last.cut_nothing:
                return replace(_climbed(ended, self._tolerance), tolerance_met=is_met)
            if cap == self._ladder.max_bond:
                return replace(_outlook(ended, self._tolerance, self._ladder.trust), tolerance_met=False)
            cap = min(_next_cap(ended, self._tolerance), self._ladder.max_bond)
        return replace(_outlook(ended, self._tolerance, self._ladder.trust), next_cap=cap)

    def _end_of(self, cap: int, points: PointsByCap, below: Sequence[_EndedRung]) -> _EndedRung | None:
        """How the rung ended. None if it has to go on, or if its points have been lost since."""
        if not (own := points.get(cap)):
            return None
        ended = self._ended.get(cap) or self._give_up(cap, own, below)
        if ended is None and own[-1].final:
            ended = self._assess(cap, points, below)
        if ended is None or own[-1].layer < ended.rung.layer:
            return None
        self._ended[cap] = ended
        return ended

    def _give_up(self, cap: int, points: Sequence[Point], below: Sequence[_EndedRung]) -> _EndedRung | None:
        """A rung that misses the tolerance is needed for the next one's bars, unless that will miss too."""
        if cap > NEAR_ENOUGH * self._ladder.max_bond:
            return None  # The largest cap gives the best answer there is, and needs one below it.
        aims_at_bars = _stage(below, self._tolerance) == "bars"
        for point in points[self._passed.get(cap, 0) :]:
            if point.final:
                break
            weight, can_get_no_bar = self._exposure.of(point.discarded_weights)
            is_hopeless = (_likely_error(below, weight, "bars") or 0.0) > HOPELESS * self._tolerance
            if can_get_no_bar or point.wiped_out or (aims_at_bars and is_hopeless):
                return _EndedRung(Rung(cap, point.layer, given_up=True), weight)
            self._passed[cap] = self._passed.get(cap, 0) + 1
        return None

    def _assess(self, cap: int, points: PointsByCap, below: Sequence[_EndedRung]) -> _EndedRung:
        """Give a whole rung its bars, from the nearest suitable cap below it."""
        last = points[cap][-1]
        weight, _ = self._exposure.of(last.discarded_weights)
        smaller_caps = Climb(_rungs(below)).whole_caps
        smaller_error = points[smaller_caps[-1]][-1].truncation_error if smaller_caps else None
        cut_nothing = _cut_nothing(cap, self._truncation.cutoff, points[cap], smaller_error)
        suitable = [each for each in smaller_caps if NEAR_ENOUGH * cap <= each <= FAR_ENOUGH * cap]
        partner = cap if cut_nothing else max(suitable, default=None)
        if partner is None:
            return _EndedRung(Rung(cap, last.layer), weight)
        result = with_error_bars(self._result(partner, points), self._result(cap, points))
        rung = with_errors_of(result, Rung(cap, last.layer, compared_with=partner))
        errors = {trust: deciding_error(result, trust) for trust in get_args(Trust)}
        return _EndedRung(rung, weight, cut_nothing, errors)

    def _result(self, cap: int, points: PointsByCap) -> Result:
        return assemble(self._header, replace(self._truncation, max_bond=cap), self._request, points[cap], "")


def _cut_nothing(
    cap: int, cutoff: float, points: Sequence[Point], smaller_error: float | None = None
) -> bool:
    """Was it only ever the cutoff that truncated?

    A gate can give a bond at most twice the dimension of its narrower neighbour. So the cap is idle while
    that stays within it, which each point shows. Bonds may also swell and shrink again between two points.
    Then the discarded weight tells, since the cutoff alone takes no more than its value at each gate. A
    start state may have brought more along, but then a smaller cap has ended with the same, `smaller_error`.
    """
    for point in points:
        bonds = [1, *point.bond_dimensions, 1]
        if any(2 * min(left, right) > cap for left, right in zip(bonds, bonds[2:], strict=False)):
            return False
    error, most_by_cutoff = points[-1].truncation_error, points[-1].gate_index * cutoff
    is_as_at_smaller_cap = smaller_error is not None and abs(error - smaller_error) <= most_by_cutoff
    return error <= most_by_cutoff or is_as_at_smaller_cap


def with_errors_of(result: Result, rung: Rung) -> Rung:
    name = max(result.error_bars, key=lambda name: _width(result.error_bars[name]))
    worst = cut_name(name, LONGEST_NAME), result.observables[name], result.error_bars[name]
    bar, estimate = largest_bar(result), largest_estimate(result)
    return replace(rung, largest_bar=bar, largest_estimate=estimate, worst=worst)


def largest_bar(result: Result) -> Bar:
    """Of all observables and tables, at all points in time. None if any value has not converged."""
    if series := result.plain_series:
        return _largest(series.plain_error_bars.values(), series.plain_correlation_error_bars.values())
    return _largest([result.error_bars.values()], [result.plain_correlation_error_bars.values()])


def largest_estimate(result: Result) -> Bar:
    """The same of the estimates. None only if the result, or a part of its series, has none."""
    if series := result.plain_series:
        tables = series.plain_correlation_error_estimates.values()
        return _largest(series.plain_error_estimates.values(), tables)
    return _largest([result.error_estimates.values()], [result.plain_correlation_error_estimates.values()])


def _largest(rows: _Rows, groups_of_tables: Iterable[Iterable[_Rows]]) -> Bar:
    of_tables = (row for tables in groups_of_tables for table in tables for row in table)
    return max((each for row in (*rows, *of_tables) for each in row), key=_width, default=None)


def deciding_error(result: Result, trust: Trust) -> Bar:
    """What must be below the tolerance."""
    if trust == "bars":
        return None if (bar := largest_bar(result)) is None else MARGIN * bar
    if (estimate := largest_estimate(result)) is None:
        return None
    parts = Comparison(result, result).parts()
    worst = (part.worst_errors(at).max(initial=0) for part in parts for at in range(len(part.readings)))
    return max(estimate, *map(float, worst))


def meets_tolerance(result: Result, ladder: Ladder) -> bool:
    return ladder.tolerance is not None and _width(deciding_error(result, ladder.trust)) < ladder.tolerance


def why_not_met(ladder: Ladder, climb: Climb, result: Result) -> str:
    assert ladder.tolerance is not None
    last, cutoff = climb.rungs[-1], result.settings.cutoff
    bar = "some values have not converged"
    if ladder.trust == "estimate" and _width(last.largest_estimate) < ladder.tolerance:
        bar = "the error estimates are small enough, but at worst what was cut can move a value by more"
    elif ladder.trust == "estimate" and last.largest_estimate is not None:
        bar = f"an error estimate is {last.largest_estimate:.1e}"
    elif last.largest_bar is not None:
        bar = f"a bar is {last.largest_bar:.1e}, and all must be below half the tolerance"
    missed = f"The tolerance of {ladder.tolerance} was not met: at bond cap {last.max_bond}, {bar}."
    terms = Terms(result.settings.request, result)
    least_bar = max(float(floor_at_any_cap(part, result.probes[-1]).max(initial=0)) for part in terms.parts())
    if AIM * ladder.tolerance < MARGIN * least_bar:
        return f"{missed} Rounding alone makes a bar of {least_bar:.1e}, so choose a larger tolerance."
    safe_cutoff = max(_safe_cutoff(terms, result.held_count, last.layer, ladder.tolerance), LEAST_CUTOFF)
    is_cutoff_suspect = cutoff > safe_cutoff
    to_what = f" to 1e{math.floor(math.log10(safe_cutoff))}" if is_cutoff_suspect else ""
    if last.compared_with == last.max_bond:
        advice = f"That cap cut nothing, so a larger one would not help. Lower the cutoff{to_what}."
    else:
        advice = describe_outlook(climb) or "Raise the bond cap."
        if is_cutoff_suspect:
            advice += f" What the cutoff takes may miss the tolerance at any cap, so lower it{to_what} too."
    if result.start_digest:
        advice += " What the saved state had lost counts too: make it with a larger cap or a lower cutoff."
    if climb.estimate_met_at:
        advice += (
            f" The estimates were below it at cap {climb.estimate_met_at:,}, where --trust estimate stops."
        )
    return f"{missed} {advice}"


def _safe_cutoff(all_terms: Terms, site_count: int, layer_count: int, tolerance: float) -> float:
    """With this cutoff, the worst that it can do fits into every bar that meets the tolerance.

    It takes an amplitude of at most its root from each bond in each layer. The bonds of a light cone add in
    squares (light_cones.py), and a sum's terms by the size of their coefficients.
    """
    widest_per_root = 0.0
    for terms in all_terms.parts():
        bond_counts = np.minimum(terms.last - terms.first + 2 * layer_count, site_count - 1)
        widths = 2 * layer_count * terms.scale * terms.mean(np.sqrt(bond_counts))
        widest_per_root = max(widest_per_root, float(widths.max(initial=0)))
    return min(AIM * tolerance / MARGIN / widest_per_root, 1.0) ** 2 if widest_per_root else 1.0


def _width(bar: Bar) -> float:
    return math.inf if bar is None else bar


def _rungs(ended: Sequence[_EndedRung]) -> tuple[Rung, ...]:
    return tuple(each.rung for each in ended)


def _climbed(ended: Sequence[_EndedRung], tolerance: float) -> Climb:
    met = (each.rung.max_bond for each in ended if _width(each.errors.get("estimate")) < tolerance)
    return Climb(_rungs(ended), estimate_met_at=next(met, None))


def _stage(ended: Sequence[_EndedRung], tolerance: float) -> Trust:
    """What the next rung aims at."""
    return "bars" if _climbed(ended, tolerance).estimate_met_at else "estimate"


def _likely_error(ended: Sequence[_EndedRung], weight: float, goal: Trust) -> float | None:
    """The deciding error of a rung that discards this much, going by the last rung that had one."""
    for each in reversed(ended):
        if (error := each.errors.get(goal)) is not None and each.weight > 0:
            return float(error * (weight / each.weight) ** WEIGHT_EXPONENT)
    return None


def _likely_cap(ended: Sequence[_EndedRung], tolerance: float, goal: Trust) -> float | None:
    """The cap that would meet the tolerance, going by the last two whole rungs."""
    whole = [each for each in ended if not each.rung.given_up]
    if len(whole) < 2 or not 0 < whole[-1].weight < whole[-2].weight:
        return None
    before, last = whole[-2:]
    if (error := _likely_error(ended, last.weight, goal)) is None:
        return None
    root, root_before = math.sqrt(last.rung.max_bond), math.sqrt(before.rung.max_bond)
    slope = WEIGHT_EXPONENT * math.log(before.weight / last.weight) / (root - root_before)
    further = math.log(error / AIM / tolerance) / slope if error and slope else 0.0
    return min(max(0.0, root + further), 2.0**15) ** 2


def _next_cap(ended: Sequence[_EndedRung], tolerance: float) -> int:
    """Steps are of a third at least, or they would say little, and of a doubling at most."""
    cap, likely = ended[-1].rung.max_bond, _likely_cap(ended, tolerance, _stage(ended, tolerance))
    if likely is None or ended[-1].rung.given_up:
        return 2 * cap
    if rounded_cap(likely) > 2 * cap:
        likely /= 2  # This rung will not be the last. It need only be large enough to compare that one with.
    return min(rounded_cap(max(likely, cap / FAR_ENOUGH)), 2 * cap)


def _outlook(ended: Sequence[_EndedRung], tolerance: float, trust: Trust) -> Climb:
    """The rungs so far, with a guess at the cap that would be enough and at its cost."""
    climb = _climbed(ended, tolerance)
    if (likely := _likely_cap(ended, tolerance, trust)) is None:
        return climb
    cap = rounded_cap(max(likely, ended[-1].rung.max_bond / FAR_ENOUGH))
    cost = (cap / climb.whole_caps[-1]) ** COST_EXPONENT
    return replace(climb, likely_cap=cap, likely_cost=float(f"{cost:.2g}"))
