"""Error bars for observables, from the results of one circuit at two bond caps.

An error estimate (estimates.py) goes by the *step* that a value takes between the caps. But both caps can
lose the same correlation, and gates can bring it anywhere. So a bar is the estimate of the cap's error and a
*guard*, added in squares. The guard is not fitted. It is the worst that the larger cap's losses can do,
as far as they can reach the value (light_cones.py).

No bar is given where too much has been discarded, or where it would be too wide to say anything. evidence.py
measures all that the rule needs. A bar is no proof: benchmarks/calibration scores it, and tries to fool it.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.tensor import Array
from bondchain.results.estimates import error_of_the_cap, estimate
from bondchain.results.evidence import FAR_ENOUGH, Comparison, Evidence, Terms
from bondchain.results.losses import losses_over_time
from bondchain.results.moments import moment_at
from bondchain.results.result import Result, Series

LOST_SHARE = 0.1  # A sum gets no bar if more than this share of its coefficients is on terms that are lost.
WIDEST_BAR = 0.5  # For a Pauli string, which lies between -1 and 1 anyway. A wider one is withheld.


def _bars(seen: Evidence) -> Array:
    """NaN where there is none. Each term of a sum that is lost counts in full."""
    # Even one qubit may have an error that goes as the amplitude, which is the root of the weight.
    bars = np.hypot(error_of_the_cap(seen, most_exponent=0.5), seen.guard) + seen.lost + seen.floor
    is_withheld = (seen.lost > LOST_SHARE * seen.scale) | (bars > WIDEST_BAR * seen.scale)
    return np.where(is_withheld, np.nan, rounded_up(bars))


def rounded_up(errors: Array) -> Array:
    """To two digits, which is all that they are good for."""
    lift = np.where(errors < 1e-300, 1e100, 1)  # Without it, the power would overflow.
    power = 10.0 ** (1 - np.floor(np.log10(np.maximum(errors * lift, 1e-300))))
    return np.asarray(np.ceil(errors * lift * power) / power / lift)


class Errors(NamedTuple):
    """Each is [point, value]."""

    bars: Array  # NaN where there is none.
    estimates: Array


def errors_over_time(comparison: Comparison) -> Errors:
    """A value that has once lost its bar stays without: two caps that are both far off may agree later."""
    shape = len(comparison.readings), comparison.terms.value_count
    errors = Errors(np.full(shape, np.nan), np.zeros(shape))
    for part in comparison.parts():
        bars, estimates = (each[:, part.terms.values.start : part.terms.values.stop] for each in errors)
        has_lost_its_bar = np.zeros(bars.shape[1], bool)
        for at, reading in enumerate(part.readings):
            if reading.probes.wiped_out or not (seen := part.evidence(at)):
                estimates[at] = rounded_up(part.worst_errors(at))
                continue
            bars[at] = _bars(seen)
            estimates[at] = np.fmin(rounded_up(estimate(seen)), bars[at])
            has_lost_its_bar |= np.isnan(bars[at])
            bars[at, has_lost_its_bar] = np.nan
    return errors


def with_error_bars(smaller: Result, larger: Result, own_estimates: Array | None = None) -> Result:
    """The larger cap's result, with a bar and an estimate for each value. Both runs must have read probes.

    Either may be unfinished, or have stopped early. A point that the smaller has not reached gets no bars,
    and the worst case for its estimates. A climb brings its `own_estimates`, as [point, value].
    """
    comparison = Comparison(smaller, larger)
    errors = errors_over_time(comparison)
    if own_estimates is not None:
        errors = errors._replace(estimates=np.fmin(rounded_up(own_estimates), errors.bars))
    layers = [reading.probes.layer for reading in comparison.readings]
    not_converged_from = _not_converged_from(larger, layers, errors.bars[:, : len(larger.observables)])
    warnings = larger.warnings + not_converged_warning(larger, not_converged_from)
    return replace(with_errors(larger, errors), not_converged_from=not_converged_from, warnings=warnings)


def with_errors(result: Result, errors: Errors) -> Result:
    observables, tables = _by_name(errors.bars, result)
    estimates, table_estimates = _by_name(errors.estimates, result)
    if series := result.plain_series:
        series = replace(
            series,
            plain_error_bars=observables,
            plain_correlation_error_bars=tables,
            plain_error_estimates=estimates,
            plain_correlation_error_estimates=table_estimates,
        )
    return replace(
        result,
        error_bars=_at_the_end(observables),
        plain_correlation_error_bars=_at_the_end(tables),
        error_estimates=_at_the_end(estimates),
        plain_correlation_error_estimates=_at_the_end(table_estimates),
        plain_series=series,
    )


def with_errors_of(known: Result, result: Result) -> Result:
    """`known` has the same values, and has been given its errors, if any."""
    if not (known.error_bars or known.plain_correlation_error_bars):
        return result
    of_tables = "plain_correlation_error_bars", "plain_correlation_error_estimates"
    if series := result.plain_series:
        names = *of_tables, "plain_error_bars", "plain_error_estimates"
        series = replace(series, **{name: getattr(known.plain_series, name) for name in names})
    names = *of_tables, "error_bars", "error_estimates"
    return replace(
        result,
        plain_series=series,
        not_converged_from=known.not_converged_from,
        warnings=result.warnings + not_converged_warning(result, known.not_converged_from),
        **{name: getattr(known, name) for name in names},
    )


def with_missing_estimates(result: Result) -> Result:
    """For a ladder that was saved with bars, but with neither estimates nor the probes that they need.

    It gets the limit of any estimate: the bar, or else the furthest that the value can be off.
    """
    if result.error_estimates or not result.error_bars:
        return result
    terms = Terms(result.settings.request, result)

    def limits(read: Result | Series, tables: Iterable[object], count: int) -> tuple[dict[str, Any], ...]:
        def by_point(parts: Iterable[object]) -> Array:
            return np.hstack([np.array(part, float).reshape(count, -1) for part in parts])

        values = by_point([*read.observables.values(), *tables])
        bars = by_point([*read.error_bars.values(), *read.plain_correlation_error_bars.values()])
        furthest = np.hstack([part.furthest_from(values[:, part.values]) for part in terms.parts()])
        return _by_name(np.where(np.isnan(bars), rounded_up(furthest), bars), result)

    if series := result.plain_series:
        estimates, tables = limits(series, series.plain_correlations.values(), len(series.gate_indices))
        series = replace(series, plain_error_estimates=estimates, plain_correlation_error_estimates=tables)
    last_tables = (each.values for each in result.plain_correlations.values())
    estimates, tables = map(_at_the_end, limits(result, last_tables, 1))
    return replace(
        result,
        error_estimates=estimates,
        plain_correlation_error_estimates=tables,
        plain_series=series,
        ladder=tuple(map(with_missing_estimates, result.ladder)),
    )


def not_converged_warning(result: Result, not_converged_from: dict[str, int]) -> list[str]:
    """The list is empty if all observables have bars, or if the result goes by its estimates."""
    if not not_converged_from or result.trust == "estimate":
        return []
    is_below_cap = result.settings.threshold and max(result.plain_bond_dimensions) < result.max_bond
    remedy = "Lower the threshold" if is_below_cap else "Raise the bond cap"
    return [
        f"Not converged: {len(not_converged_from):,} of {len(result.observables):,} observables have no "
        f"error bar, the first of them from about {moment_at(result, min(not_converged_from.values()))} on. "
        f"{remedy}, or read earlier."
    ]


def _by_name(errors: Array, result: Result) -> tuple[dict[str, Any], dict[str, Any]]:
    """From [point, value] to the lists of a series: those of the observables, and those of the tables."""
    shapes = {key: table.shape for key, table in result.plain_correlations.items()}
    part_ends = np.cumsum([len(result.observables), *map(math.prod, shapes.values())])
    of_observables, *of_tables = np.split(errors, part_ends[:-1], axis=1)
    tables = {
        key: _as_lists(own.reshape(-1, *shape))
        for (key, shape), own in zip(shapes.items(), of_tables, strict=True)
    }
    return dict(zip(result.observables, _as_lists(of_observables.T), strict=True)), tables


def _at_the_end(over_time: dict[str, Any]) -> dict[str, Any]:
    return {name: each[-1] for name, each in over_time.items()}


def _as_lists(bars: Array) -> Any:
    """With None in place of NaN. Bars have two digits, so equal ones abound, and share their memory."""
    shared: dict[float, float] = {}

    def as_lists(part: Array) -> Any:
        if part.ndim > 1:
            return list(map(as_lists, part))
        return [None if math.isnan(bar) else shared.setdefault(bar, bar) for bar in part.tolist()]

    return as_lists(bars)


def _not_converged_from(result: Result, layers: Sequence[int], bars: Array) -> dict[str, int]:
    """For each observable that ends with no bar, the layer from which on it was seen to have none.

    `bars` is [point, observable], read at `layers`. Between two of those points, the discarded weight alone
    may already show that a bar is out of reach.
    """
    if not np.isnan(bars[-1]).any():
        return {}
    terms = Terms(replace(result.settings.request, correlations=()), result)
    first_layers = np.full(bars.shape[1], layers[-1])
    without_to_the_end = np.logical_and.accumulate(np.isnan(bars[::-1]))[::-1]
    signs = list(zip(layers, without_to_the_end, strict=True))
    for probes, losses in zip(result.probes, losses_over_time(result.probes), strict=True):
        is_lost = terms.at(probes).lost(losses.weight) > LOST_SHARE * terms.scale
        signs.append((probes.layer, is_lost | probes.wiped_out))
    for layer, has_no_bar in signs:
        first_layers[has_no_bar] = np.minimum(first_layers[has_no_bar], layer)
    found = zip(result.observables, first_layers.tolist(), bars[-1], strict=True)
    return {name: layer for name, layer, last_bar in found if np.isnan(last_bar)}


def smaller_cap(caps: Iterable[int], cap: int) -> int | None:
    """Which rung of a ladder says most about the error at `cap`: the nearest one that is not too near."""
    below = [each for each in caps if each < cap]
    return max((each for each in below if each <= FAR_ENOUGH * cap), default=min(below, default=None))


def ladder_with_error_bars(rungs: Sequence[Result]) -> list[Result]:
    """The results of one circuit at several caps, smallest first, with bars in place of their probes."""
    probed = {rung.max_bond: rung for rung in rungs if rung.probes}
    ladder = []
    for rung in sorted(rungs, key=lambda rung: rung.max_bond):
        cap = smaller_cap(probed, rung.max_bond) if rung.probes else None
        ladder.append(replace(with_error_bars(probed[cap], rung) if cap else rung, probes=[]))
    return ladder
