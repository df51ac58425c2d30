"""How a tolerance chooses its rungs.

A climb lowers the threshold in *steps*, each of which halves it (ladder.py). It always walks up from its
first rung and looks only at whole rungs, so asking it late changes nothing.

It has two *stages*. The first aims at error estimates below the tolerance (climb_estimates.py), and is all
that `--trust estimate` runs. By default a second goes on from there, until the error bars leave a `MARGIN`.
So a default climb can be cut short at any time, and then has the very result of `--trust estimate`.

Most of the time goes into the last rung. Errors go as the root of the threshold, so each rung forecasts the
one that will do, and the next leaps towards that. A rung's cap is a generous guess at its bonds, and so binds
only at the limit, or at half or three quarters of it. journal/readout/climb.md has the measurements.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import MOST_DRIFT, THRESHOLD_BOND, Truncation
from bondchain.mps.program import Header
from bondchain.mps.tensor import MOST_BOND, Array
from bondchain.readout.point import Point
from bondchain.readout.request import Request, cut_name, series_layers
from bondchain.results.assembly import assemble
from bondchain.results.climb_estimates import (
    MOST_RATIO,
    Cutting,
    can_estimate,
    partners_of,
    parts_of_estimates,
)
from bondchain.results.error_bars import with_error_bars, with_errors_of
from bondchain.results.evidence import FAR_ENOUGH, Terms, floor_at_any_cap
from bondchain.results.fields import Trust
from bondchain.results.ladder import (
    FIRST_CAP,
    LAST_STEP,
    MOST_RUNGS,
    NO_DRIFT,
    Climb,
    Footing,
    Ladder,
    SavedRungs,
    describe_estimate_met,
    describe_outlook,
    describe_rung,
    fineness,
    rounded_cap,
    truncation_of_rung,
)
from bondchain.results.result import Bar, Result, Rung

MARGIN = 2  # So many times the largest bar must be below the tolerance.
AIM = 0.8  # Of the tolerance. A narrow miss costs another rung, which is dearer than a little slack.
DRIFT_SHARE = 0.2  # Of the tolerance: the most that single precision may add to an estimate.
CHEAP_S = 1.0  # Until all rungs have taken so long, what they may share counts with its worst.
# In steps. A leap for the estimates is short enough to be compared across, and a gap long enough.
SHORTEST_LEAP, GAP, LEAP, LAST_LEAP, LONG_LEAP = 2, 4, 6, 9, 12
MANY_POINTS = 64  # With so many and tiny bonds, a finer rung takes hardly longer, so all leaps are long.
ERROR_EXPONENTS: Mapping[Trust, float] = {"estimate": 0.47, "bars": 0.45}  # Of the threshold.
MOST_GROWTH = 1 / 3  # Bonds grow at most as this power of the threshold.
TIME_EXPONENT = 0.7  # And the time at most as this one.
SPARE_BOND = 1.25  # A cap is so many times the most that its bonds should reach.
SPENT_SHARE = 0.9  # Once the limit makes this share of the cuts, a lower threshold gains little,
WHOLE_SHARE = 0.999  # and with this one nothing, even at the early points of a series.
STALLED_SHARE = 0.9  # Nor does it, if the last rung at the limit has left this share of the estimate.
FAR_OFF = 0.25  # An error of this share of a value's coefficients.
# A point will probably miss once the cuts along a chain of gates add up to so many tolerances.
PATH_PER_TOLERANCE: Mapping[Trust, float] = {"estimate": 10, "bars": 0.25}
HOPELESS_SHARE = 0.95  # Of the tolerance. If no rung can lower so much of an error, none is tried for it.
COST_EXPONENT = 2.5  # A rung's time grows about as this power of its bonds.
LEAST_CUTOFF = 1e-30  # No lower one is advised: that is the weight of rounding.
KEPT_VALUES = 2**16  # A search keeps the errors of a rung that has no more, over all its points.
LONGEST_NAME = 80  # Of an observable, in a status.

PointsByRung = Mapping[int, Sequence[Point]]
_Rows = Iterable[Iterable[Bar]]


class Miss(NamedTuple):
    """How far a rung is from the goal of one stage."""

    error: float  # What must be below the tolerance.
    own: float  # The part of that which a finer rung lowers,
    lasting: float  # and the part which none does.
    drift: float = 0.0  # What single precision has added, and probably will again.


class Judged(NamedTuple):
    result: Result  # With its bars and estimates, if it has a partner.
    partner: int | None  # Its place among the rungs.
    misses: Mapping[Trust, Miss]
    cautious: Miss  # Of the estimates, with the worst case for what the rungs share,
    likely: Miss  # and as they will probably go on.
    by_point: Array  # What must be below the tolerance beside the estimates that are shown.


def judge(results: Sequence[Result]) -> Judged:
    """The last of a climb's whole rungs so far."""
    cuttings, last = list(map(Cutting.of, results)), results[-1]
    partners = partners_of(cuttings)
    if not partners and _only_cutoff_cuts(cuttings[-1], last.settings.cutoff):
        partners = [len(results) - 1]
    has_three = can_estimate(cuttings)
    parts = parts_of_estimates([*(results[at] for at in partners[::-1] if has_three), last])
    # Near the limit, the only rung with much smaller bonds may be too coarse to tell what a nearer one can.
    if has_three and (nearer := partners_of(cuttings, True)) != partners and can_estimate(cuttings, True):
        others = parts_of_estimates([*(results[at] for at in nearer[::-1]), last])
        parts = min(parts, others, key=lambda each: each.own.max(initial=0))
    is_cheap = sum(each.work_s for each in cuttings) < CHEAP_S
    own = (
        parts.cautious
        if is_cheap and not _only_cutoff_cuts(cuttings[-1], last.settings.cutoff)
        else parts.own
    )
    if partners:
        partner, shown = results[partners[0]], parts if has_three else None
        if not (has_three or partner is last or cuttings[-1].is_at_cap):
            shown = parts_of_estimates([partner, last])
        estimates = np.minimum(shown.own + shown.likely_floor, shown.worst) if shown else None
        last = with_error_bars(partner, last, estimates)
    by_point = np.minimum(own + parts.floor, parts.worst).max(axis=1, initial=0)
    deciding, most_own, lasting, worst = (
        float(each.max(initial=0)) for each in (by_point, parts.own, parts.lasting, parts.worst)
    )
    bar, drift = _width(largest_bar(last)), float((parts.floor - parts.lasting).max(initial=0))
    by_estimate = Miss(max(deciding, _width(largest_estimate(last))), most_own, lasting, drift)
    by_bars = Miss(
        MARGIN * bar, MARGIN * max(0.0, (bar if bar < math.inf else worst) - lasting), MARGIN * lasting
    )
    cautious, likely = (
        by_estimate._replace(own=float(each.max(initial=0))) for each in (parts.cautious, parts.likely)
    )
    misses: Mapping[Trust, Miss] = {"estimate": by_estimate, "bars": by_bars}
    return Judged(last, next(iter(partners), None), misses, cautious, likely, by_point)


def _only_cutoff_cuts(cutting: Cutting, cutoff: float) -> bool:
    """Then a finer rung would give the same. No gate has more than four times the states that it keeps."""
    most = 4 * cutting.widest
    is_threshold_idle = most * cutting.threshold * (most / THRESHOLD_BOND) ** 2 <= cutoff
    return cutting.largest**2 <= 1.01 * cutoff or (is_threshold_idle and not cutting.share_of_cap)


class _EndedRung(NamedTuple):
    rung: Rung
    cutting: Cutting
    misses: Mapping[Trust, Miss]
    cautious: Miss  # Of the estimates, with the worst case for what the rungs share,
    likely: Miss  # and as they will probably go on.
    misses_by_cap: bool  # The cap makes most cuts, up to the first point of the series that misses.


class RungSearch:
    """The search for one circuit. It remembers what it has worked out, which changes only its speed."""

    def __init__(
        self, ladder: Ladder, saved: SavedRungs, header: Header, truncation: Truncation, request: Request
    ) -> None:
        assert ladder.tolerance is not None
        self._ladder, self._tolerance, self._saved = ladder, ladder.tolerance, saved
        self._limit = min(ladder.max_bond, MOST_BOND)  # No rung can have a larger cap.
        self._header, self._truncation, self._request = header, truncation, request
        sums = Terms(replace(request, correlations=()), header).parts()
        self._scale = max(float(part.scale.max(initial=bool(request.correlations))) for part in sums)
        self._has_many_points = len(series_layers(request, header)) >= MANY_POINTS
        self._ended: dict[tuple[int, ...], _EndedRung] = {}  # By the rungs up to it.
        self._judged: dict[tuple[int, ...], Judged] = {}  # Likewise, if they are small.

    def climb(self, points: PointsByRung) -> Climb:
        """`points` has, for each rung that was begun, those that it has read so far, in order."""
        saved = self._saved if self._saved.rungs else self._of_earlier_release(points)
        given = iter(saved.rungs or [self._ladder.first_rung])
        ended, climb, member = list[_EndedRung](), Climb(), next(given)
        while (own := points.get(member)) and own[-1].final:
            ended.append(last := self._end_of((*climb.whole_rungs, member), points))
            climb = Climb(
                (*climb.rungs, last.rung),
                estimate_met_at=climb.estimate_met_at,
                estimate_met_by=climb.estimate_met_by,
            )
            if len(ended) < saved.ended_count:
                member = next(given)
                continue
            if not climb.estimate_met_by and last.misses["estimate"].error < self._tolerance:
                climb = replace(climb, estimate_met_at=last.rung.max_bond, estimate_met_by=member)
            if last.misses[self._ladder.trust].error < self._tolerance:
                return replace(climb, tolerance_met=True)
            stage: Trust = "bars" if climb.estimate_met_by else "estimate"
            if saved.lacks_memory or self._is_at_its_end(last, stage) or self._has_stalled(ended, stage):
                climb = self._with_outlook(climb, ended)
                return replace(climb, tolerance_met=False, lacked_memory=saved.lacks_memory)
            member = next(given, 0) or self._next_rung(ended, stage)
            assert fineness(member) > fineness(last.rung.member), "a climb would go round in a circle"
        return (self._with_outlook(climb, ended) if ended else climb).trying(member)

    def _of_earlier_release(self, points: PointsByRung) -> SavedRungs:
        """Those climbed in the cap alone. They go on so, and leave out the rungs that they had given up."""
        caps = sorted(each for each in points if Footing.of(each) is None and each <= self._ladder.max_bond)
        whole = [cap for cap in caps[:-1] if points[cap] and points[cap][-1].final]
        return SavedRungs((*whole, *caps[-1:]))

    def _end_of(self, members: tuple[int, ...], points: PointsByRung) -> _EndedRung:
        if members not in self._ended:
            results = [
                assemble(
                    self._header, truncation_of_rung(self._truncation, each), self._request, points[each], ""
                )
                for each in members
            ]
            judged, cutting = judge(results), Cutting.of(results[-1])
            rung, by_cap = rung_of(members[-1], judged, results), self._misses_by_cap(results[-1])
            self._ended[members] = _EndedRung(rung, cutting, *judged[2:5], by_cap)
            if len(judged.by_point) * Terms(self._request, self._header).value_count <= KEPT_VALUES:
                self._judged[members] = judged._replace(result=replace(judged.result, probes=[]))
        return self._ended[members]

    def recall(self, members: Sequence[int], last: Result) -> Judged | None:
        """What `judge` would say of these rungs' results, if that is known."""
        known = self._judged.get(tuple(members))
        return known and known._replace(result=with_errors_of(known.result, last))

    def _misses_by_cap(self, result: Result) -> bool:
        """A cap that binds only after the first point that misses is not why that one does."""
        cuttings, most_path = (
            Cutting.by_layer(result),
            PATH_PER_TOLERANCE[self._ladder.trust] * self._tolerance,
        )
        *points, whole = (cuttings[probes.layer] for probes in result.probes if probes.has_values)
        first = next((each for each in points if each.path * self._scale > most_path), whole)
        return first.share_of_cap > 0.5 or whole.share_of_cap > WHOLE_SHARE

    def _is_at_its_end(self, last: _EndedRung, stage: Trust) -> bool:
        """No finer rung would meet the tolerance, or give a much better answer."""
        cutting, miss, footing = last.cutting, last.misses[stage], Footing.of(last.rung.member)
        is_at_limit = cutting.cap >= self._limit
        if _only_cutoff_cuts(cutting, self._truncation.cutoff) or cutting.widest > self._limit:
            return True
        if footing is None or footing.step == LAST_STEP:
            return is_at_limit
        if last.rung.compared_with is None:
            return False
        if miss.lasting > HOPELESS_SHARE * self._tolerance and miss.own < max(
            self._tolerance, miss.lasting / 4
        ):
            return True
        if stage == "bars" and miss.error == math.inf and is_at_limit:  # Only a larger cap would give bars.
            return cutting.share_of_cap > SPENT_SHARE
        return (
            cutting.share_of_cap > SPENT_SHARE and last.misses_by_cap and self._is_beyond_limit(last, stage)
        )

    def _has_stalled(self, ended: Sequence[_EndedRung], stage: Trust) -> bool:
        """The limit has bound two rungs, and the lower threshold has gained next to nothing."""
        if stage == "bars" or len(ended) < 2 or not ended[-1].misses_by_cap:
            return False
        before, now = (each.misses[stage].error for each in ended[-2:])
        are_at_limit = all(each.cutting.is_at_cap and each.cutting.cap >= self._limit for each in ended[-2:])
        return are_at_limit and STALLED_SHARE * before < now < self._scale

    def _is_beyond_limit(self, last: _EndedRung, stage: Trust) -> bool:
        """What the limit cuts seems to miss the tolerance by itself."""
        miss, share = last.misses[stage], last.cutting.share_of_cap
        is_at_limit = last.cutting.is_at_cap and last.cutting.cap >= self._limit
        return is_at_limit and miss.own * share**2 + miss.lasting > self._tolerance

    def _steps_left(self, miss: Miss, goal: Trust) -> int:
        room = self._tolerance - miss.lasting
        if miss.lasting > HOPELESS_SHARE * self._tolerance:
            room = max(self._tolerance, miss.lasting / 4)
        elif goal == "estimate":
            room -= min(miss.drift, room / 2)
        return math.ceil(
            math.log2(min(max(miss.own / max(AIM * room, 1e-300), 1), 1e30)) / ERROR_EXPONENTS[goal]
        )

    def _next_rung(self, ended: Sequence[_EndedRung], stage: Trust) -> int:
        last, limit = ended[-1], self._limit
        if (footing := Footing.of(last.rung.member)) is None:
            return min(2 * last.rung.max_bond, limit)
        leap, may_do = self._leap(ended, stage)
        # A rung at the limit is dear, and needs a partner well below it. So only the last should go there,
        # unless rungs are so tiny that their number counts for more than their bonds.
        held = self._cap_of_partner(ended)
        if not may_do and footing.cap <= held and last.cutting.work_s > CHEAP_S / 100:
            if last.misses_by_cap and footing.cap == held:
                leap = LEAP
            else:
                limit = held
        step = min(footing.step + leap, LAST_STEP)
        growth = 2 ** (MOST_GROWTH * leap) * SPARE_BOND * (2 if last.cutting.is_at_cap else 1)
        cap = max(footing.cap, rounded_cap(last.cutting.widest * growth))
        if step == LAST_STEP or len(ended) + 1 >= MOST_RUNGS:
            step, cap, limit = LAST_STEP, self._limit, self._limit
        return Footing(step, NO_DRIFT if stage == "bars" else self._drift_halvings, min(cap, limit)).number

    def _cap_of_partner(self, ended: Sequence[_EndedRung]) -> int:
        """A wider one tells more. But while values are far off, the limit will probably not do anyway."""
        last, half = ended[-1], self._limit // 2
        is_near = can_estimate([each.cutting for each in ended]) and last.likely.own < FAR_OFF * self._scale
        is_worth_it = last.cutting.cap > half or (is_near and not last.cutting.is_at_cap)
        return int(FAR_ENOUGH * self._limit) if is_worth_it else half

    def _leap(self, ended: Sequence[_EndedRung], stage: Trust) -> tuple[int, bool]:
        """In steps, and whether that may do. If not, it ends far enough below the last to be its partner."""
        last, cuttings = ended[-1], [each.cutting for each in ended]
        needed = self._steps_left(last.misses[stage], stage)
        if self._is_beyond_limit(last, stage):  # The next is to be the best that the limit allows.
            return LONG_LEAP, True
        if stage == "bars":
            return (min(LONG_LEAP, needed - LEAP), False) if needed > LONG_LEAP else (max(needed, GAP), True)
        # While errors are large, the fitted exponent is low and overrates them. But a short leap keeps this
        # rung's partner, and with it that exponent.
        if (likely := self._steps_left(last.likely, stage)) >= GAP:
            needed = likely
        leap = max(needed, SHORTEST_LEAP)
        if needed > LAST_LEAP:
            leap = min(LAST_LEAP, max(GAP, needed - LAST_LEAP + 1))
        if last.cutting.is_at_cap and last.cutting.cap >= self._limit // 2:
            leap = max(leap, LEAP)  # Any further rung costs about the same.
        elif not can_estimate(cuttings):
            is_mostly_reading = self._has_many_points and last.cutting.widest <= FIRST_CAP
            leap = max(GAP, min(LAST_LEAP, needed - GAP)) if is_mostly_reading else GAP
        elif cuttings[-2].threshold / last.cutting.threshold * 2**leap > MOST_RATIO:
            leap = max(leap, GAP)  # Or the next would be compared with too coarse a rung.
        # While rungs are cheap they aim at the worst case, which needs no comparison across the leap.
        left_s = CHEAP_S - sum(each.work_s for each in cuttings)
        if left_s <= 0 or last.cutting.is_at_cap:
            return leap, leap >= needed
        affordable = math.log2(left_s / max(last.cutting.work_s, 1e-6)) / TIME_EXPONENT
        wanted = min(LONG_LEAP, self._steps_left(last.cautious, stage))
        leap = max(leap, min(wanted, max(GAP, math.floor(affordable))))
        return leap, leap >= needed

    @property
    def _drift_halvings(self) -> int:
        """A drift moves a value by up to twice itself, for each unit of its coefficients."""
        excess = 2 * MOST_DRIFT * self._scale / DRIFT_SHARE / self._tolerance
        return math.ceil(min(math.log2(max(excess, 1)) - 1e-9, NO_DRIFT))

    def _with_outlook(self, climb: Climb, ended: Sequence[_EndedRung]) -> Climb:
        """With a guess at the rung that would be enough. The cuts' logarithm falls with the bond's root."""
        last, trust = ended[-1], self._ladder.trust
        own, narrower = last.cutting, (each.cutting for each in ended[-2::-1])
        before = next((each for each in narrower if each.widest <= FAR_ENOUGH * own.widest), None)
        is_too_early = (
            trust == "estimate" and len(ended) < 3 and not own.is_at_cap
        )  # It has no estimates yet.
        if is_too_early or not (before and before.path > own.path > 0):
            return climb
        steps = self._steps_left(last.misses[trust] if trust == "bars" else last.likely, trust)
        slope = math.log2(before.path / own.path) / (own.widest**0.5 - before.widest**0.5)
        bond = (own.widest**0.5 + steps * ERROR_EXPONENTS[trust] / slope) ** 2
        bond = min(
            max(bond, own.widest * SPARE_BOND**own.is_at_cap), 2 ** min(self._header.held_count // 2, 30)
        )
        cost = float(f"{(bond / own.widest) ** COST_EXPONENT:.2g}")
        return replace(
            climb, likely_cap=rounded_cap(bond), likely_cost=cost, likely_threshold=own.threshold / 2**steps
        )


def rung_of(member: int, judged: Judged, results: Sequence[Result]) -> Rung:
    """What people are told of the last of these."""
    result = judged.result
    rung = Rung(result.max_bond, result.probes[-1].layer)
    if threshold := result.settings.threshold:
        rung = replace(rung, threshold=threshold, widest=Cutting.of(result).widest, number=member)
    if judged.partner is None:
        return rung
    name = max(result.error_bars, key=lambda name: _width(result.error_bars[name]))
    return replace(
        rung,
        compared_with=results[judged.partner].max_bond,
        largest_bar=largest_bar(result),
        largest_estimate=largest_estimate(result),
        worst=(cut_name(name, LONGEST_NAME), result.observables[name], result.error_bars[name]),
    )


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


def met_until(result: Result, tolerance: float, trust: Trust, by_point: Array | float = 0.0) -> int | None:
    """The last layer of the series up to which every point meets the tolerance. See `Judged.by_point`."""
    if not (result.error_estimates and (series := result.plain_series)):
        return None
    errors = [*series.error_estimates.values(), *series.correlation_error_estimates.values()]
    if trust == "bars":
        errors = [*series.error_bars.values(), *series.correlation_error_bars.values()]
    largest = np.max([each.reshape(len(series), -1).max(axis=1) for each in errors], axis=0)
    are_met = (MARGIN * largest if trust == "bars" else np.maximum(largest, by_point)) < tolerance
    count = np.logical_and.accumulate(are_met).sum()
    return series.plain_layers[count - 1] if count else None


def _largest(rows: _Rows, groups_of_tables: Iterable[Iterable[_Rows]]) -> Bar:
    of_tables = (row for tables in groups_of_tables for table in tables for row in table)
    return max((each for row in (*rows, *of_tables) for each in row), key=_width, default=None)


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
    missed = f"The tolerance of {ladder.tolerance} was not met: at {describe_rung(last)}, {bar}."
    missed += how_far_it_holds(result)
    terms = Terms(result.settings.request, result)
    least_bar = max(float(floor_at_any_cap(part, result.probes[-1]).max(initial=0)) for part in terms.parts())
    if AIM * ladder.tolerance < MARGIN * least_bar:
        if result.start_digest:  # A Hamiltonian's steps may have made that state.
            return (
                f"{missed} Rounding and the start state's own error make a bar of {least_bar:.1e}, so choose "
                "a larger tolerance. If `evolve` made that state, a shorter step there would help."
            )
        return f"{missed} Rounding alone makes a bar of {least_bar:.1e}, so choose a larger tolerance."
    safe_cutoff = max(_safe_cutoff(terms, result.held_count, last.layer, ladder.tolerance), LEAST_CUTOFF)
    is_cutoff_suspect = cutoff > safe_cutoff
    to_what = f" to 1e{math.floor(math.log10(safe_cutoff))}" if is_cutoff_suspect else ""
    cutting = Cutting.of(result)
    if climb.lacked_memory:
        advice = f"The next rung outgrew the memory. {describe_outlook(climb)}".rstrip()
    elif _only_cutoff_cuts(cutting, cutoff):
        advice = f"Only the cutoff cut anything, so a larger cap would not help. Lower the cutoff{to_what}."
    elif cutting.is_at_cap or not result.start_digest:
        advice = describe_outlook(climb) or "Raise the bond cap."
        if is_cutoff_suspect and ladder.trust == "bars":
            advice += f" What the cutoff takes may miss the tolerance at any cap, so lower it{to_what} too."
    else:
        advice = "A finer rung would not help."
    if result.start_digest:
        advice += " What the saved state had lost counts too: make it with a larger cap or a lower cutoff."
    if climb.estimate_met_at:
        advice += (
            f" The estimates were below it at {describe_estimate_met(climb)}, where --trust estimate stops."
        )
    return f"{missed} {advice}"


def how_far_it_holds(result: Result) -> str:
    layers = result.plain_series.plain_layers if result.plain_series else []
    if (until := result.tolerance_met_until) is None:
        return ""
    return f" It holds for the first {bisect_right(layers, until):,} of this run's {len(layers):,} points."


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
