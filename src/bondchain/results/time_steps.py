"""The error of a Hamiltonian's time step, from the finest rung of a ladder and its twin with twice the step.

The formula is of fourth order, so a value's *change* between the two is about 15 times its error. One change
can be small by accident. So the probes around the value count too, and so does any earlier change.
Each bar and estimate then grows by a share of that, in squares. journal/hamiltonians/steps.md has the scores.
"""

from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from bondchain.mps.tensor import Array
from bondchain.results.error_bars import Errors, rounded_up, with_errors
from bondchain.results.evidence import ROUNDING, Comparison, Terms
from bondchain.results.ladder import Ladder
from bondchain.results.result import Result
from bondchain.results.tolerance import MARGIN, how_far_it_holds, largest_bar, largest_estimate, met_until

ESTIMATE_SHARE, BAR_SHARE = 1 / 6, 1 / 2  # Of the change.
LARGE_CHANGE = 0.05  # Of a value's coefficients. Beyond it, the steps are too long for the order to tell.
LEAST_OF_GUESS = 0.05
TRUNCATION_SHARE = 0.9  # Of a tolerance. Errors add in squares, so that leaves 0.43 to the step.
DISTANCE_SHARE = 1 / 8  # Of the largest change of a probe. A distance moves a value by twice as much.


def for_truncation(ladder: Ladder) -> Ladder:
    """What is asked of the rungs with the usual step."""
    tolerance = ladder.tolerance and TRUNCATION_SHARE * ladder.tolerance
    return replace(ladder, tolerance=tolerance, has_longer_step=UNSET)


def with_step_errors(whole: Result, ladder: Ladder, longer: Result | None, finest: Result | None) -> Result:
    """`whole` has the errors of truncation. A point that the longer step has yet to reach loses its bars."""
    own, asked = (f"of {each.tolerance} was" for each in (for_truncation(ladder), ladder))
    whole = replace(whole, warnings=[each.replace(own, asked) for each in whole.warnings])
    if not (whole.plain_series and whole.error_bars):
        return replace(whole, tolerance=ladder.tolerance)
    scale = np.concatenate([part.scale for part in Terms(whole.settings.request, whole).parts()])
    changes = np.full((len(whole.plain_series), len(scale)), np.inf)
    if longer and finest:
        _fill_in(changes, longer, finest)
    changes = np.maximum.accumulate(changes)
    is_large, is_known = changes > LARGE_CHANGE * scale + ROUNDING, bool(np.isfinite(changes).all())
    estimates = np.where(is_large, 2 * scale, ESTIMATE_SHARE * changes)
    added = Errors(np.where(is_large, np.nan, BAR_SHARE * changes), estimates)
    whole = replace(
        _with_added(whole, added),
        ladder=tuple(_with_added(each, added) for each in whole.ladder),
        step_error=float(estimates.max()) if is_known else None,
    )
    warnings, is_met, missed = whole.warnings, whole.tolerance_met if is_known else None, ""
    if is_known and is_large.any():
        missed = "error bars"
    if tolerance := ladder.tolerance:
        before, untils = (
            how_far_it_holds(whole),
            (whole.tolerance_met_until, met_until(whole, tolerance, ladder.trust)),
        )
        whole = replace(
            whole, tolerance_met_until=min(untils, key=lambda layer: -1 if layer is None else layer)
        )
        warnings = [each.replace(before, how_far_it_holds(whole)) if before else each for each in warnings]
        bar = largest_bar(whole)
        error = largest_estimate(whole) if ladder.trust == "estimate" else bar and MARGIN * bar
        if is_met and (error is None or error >= tolerance):
            is_met, missed = False, f"the tolerance of {tolerance}"
    if missed:
        warnings = [*warnings, f"The time step is too long for {missed}: give one below {whole.step:.2g}."]
    if is_known and longer and finest:
        whole = replace(whole, step_distance=_measured_distance(longer, finest))
    verdict = {"tolerance_met": is_met, "is_step_too_long": bool(missed)}
    return replace(whole, tolerance=tolerance, warnings=warnings, **verdict)


def _measured_distance(longer: Result, finest: Result) -> float:
    """The compiler's guess gives way only to probes that have seen the whole chain, and a small change."""
    change, is_all_seen = 0.0, False
    for part in _compared(longer, finest).parts():
        changes = (abs(part.steps(at)[1]).max(initial=0) for at in range(len(part.readings)))
        change = max(change, *map(float, changes))
        is_all_seen |= len(part.terms.probed_bonds) >= finest.qubit_count - 1
    # With few gates, the error is mostly in strings that are wider than a probe, or does not show yet.
    least = finest.step_distance * (LEAST_OF_GUESS if is_all_seen and change < LARGE_CHANGE else 1)
    return max(DISTANCE_SHARE * change, least)


def _compared(longer: Result, finest: Result) -> Comparison:
    assert longer.plain_series and finest.plain_series
    other = longer.plain_series.gate_indices  # A comparison knows a point by its gate index.
    renamed = dict(zip(other, finest.plain_series.gate_indices, strict=False))
    probes = [replace(each, gate_index=renamed.get(each.gate_index, -1)) for each in longer.probes]
    series = replace(longer.plain_series, gate_indices=[renamed.get(each, -1) for each in other])
    return Comparison(replace(longer, probes=probes, plain_series=series), finest)


def _fill_in(changes: Array, longer: Result, finest: Result) -> None:
    """[point, value], as far as both have got."""
    if not (longer.plain_series and finest.plain_series):
        return
    for part in _compared(longer, finest).parts():
        for at in range(min(len(longer.plain_series), len(finest.plain_series), len(changes))):
            of_values, of_paulis = part.steps(at)
            of_probes = part.terms.at(part.readings[at].probes).probe_step(of_paulis)
            changes[at, part.terms.values.start : part.terms.values.stop] = np.maximum(of_values, of_probes)


def _with_added(result: Result, added: Errors) -> Result:
    if not (result.error_bars and (series := result.plain_series)):
        return result

    def total(of_step: Array, *of_truncation: dict[str, Any]) -> Array:
        columns = (
            np.array(each, float).reshape(len(series), -1) for own in of_truncation for each in own.values()
        )
        own = np.hstack(list(columns))
        of_step = of_step[np.minimum(np.arange(len(own)), len(of_step) - 1)]  # A smaller cap may be ahead.
        return np.where(of_step <= own / 100, own, rounded_up(np.hypot(own, of_step)))

    bars = total(added.bars, series.plain_error_bars, series.plain_correlation_error_bars)
    estimates = total(added.estimates, series.plain_error_estimates, series.plain_correlation_error_estimates)
    lost = zip(result.observables, np.isnan(bars).T, strict=False)
    lost_from = {name: series.plain_layers[lacks_bar.argmax()] for name, lacks_bar in lost if lacks_bar[-1]}
    return replace(
        with_errors(result, Errors(bars, estimates)), not_converged_from=lost_from | result.not_converged_from
    )
