"""A weighted sum of several results, such as a signal less its vacuum, with errors of its own.

The results' errors may cancel, as they do far from where the circuits differ, or they may add up. So the
estimate is a share of the sum of theirs. It is the larger of two:

    steps    how far the sum moved between the two caps, over how far its terms moved
    losses   the root of the same quotient of the weights that were discarded near the value. A step can be
             small by accident, and so need not show an error.

Neither sees the sign of what every rung drops. Of a weak gate at +g and at -g the runs lose the same weight,
and yet those errors add up in the difference. So what the cuts can have taken of weak gates never cancels.

A bar takes no cancellation for granted. journal/readout/sums.md has the measurements.
"""

import warnings
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import UNSET, Struct
from msgspec.structs import replace
from numpy.typing import ArrayLike

from bondchain.errors import BadInput
from bondchain.mps.tensor import Array
from bondchain.results.climb_estimates import HIDDEN_PER_CUT, LEAST_RATIO
from bondchain.results.error_bars import smaller_cap
from bondchain.results.evidence import ROUNDING, Terms
from bondchain.results.fields import Floats, Values, errors_in_order
from bondchain.results.losses import Nearby
from bondchain.results.result import Result, Series

ADDING_SHARE = 0.7  # Two errors are seldom both at their estimates. But many may all have one sign.
# A gate is weak if its angle is small, and is either far below that of most gates or can hide in a cut.
LARGEST_WEAK_ANGLE, WEAK_PER_USUAL = 1 / 16, 1 / 4
LOST_PER_WEIGHT = 4  # Cuts of weight ε take up to so many times ε/θ of what gates of angle θ have done.
READ_DIFFERENTLY = (
    "Some of these results were read locally and others traversed, so their errors do not cancel. For a "
    "better sum, run them all with exact_readout=True."
)


class WeightedSum(Struct, frozen=True, eq=False):
    """What `bondchain.weighted_sum` gives. Each array is laid out as in one of the results."""

    values: Values  # One for each observable.
    estimated_errors: Floats  # NaN unless every result has had two caps.
    errors: Floats  # The `errors` of the results, added by the size of the weights.
    series: "WeightedSum | None" = None  # The same as [point, observable], if every result has a series.


def weighted_sum(results: Iterable[Result], weights: ArrayLike) -> WeightedSum:
    """Add up the observables of a list's members, or of separate runs, with a real weight for each.

    `weighted_sum(run([signal, vacuum], 256, error_bars=True), [1, -1])` is their difference. Its estimates
    count only the error that does not cancel.
    """
    if isinstance(results, Result) and not results.members:
        raise BadInput("a weighted sum needs several results.", "give a list of them, or that of a list.")
    given = list(results)
    factors = _checked_weights(weights, len(given))
    results = [each for each, factor in zip(given, factors, strict=True) if factor]
    factors = factors[factors != 0]
    _check_alike(results)
    if len({each.reading for each in results}) > 1:
        warnings.warn(READ_DIFFERENTLY, stacklevel=2)
    partners, unshared = list(map(_partner, results)), _unshared_losses(results, factors)
    of_weak_gates = _lost_of_weak_gates(results, factors)
    over_time = None
    series = [each.series for each in results if each.series]
    if len(series) == len(results) and _are_at_equal_times(results):  # Ground states are cooled each its way.
        smaller = [each.series or own for each, own in zip(partners, series, strict=True)]
        over_time = _added(series, smaller, factors, unshared, of_weak_gates)
    return replace(_added(results, partners, factors, unshared, of_weak_gates), series=over_time)


def _added(
    read: Sequence[Result | Series],
    partners: Sequence[Result | Series],
    factors: Array,
    unshared: Array,
    of_weak_gates: Array,
) -> WeightedSum:
    def weighted(arrays: Iterable[Array]) -> Array:
        return np.array([factor * each for factor, each in zip(factors, arrays, strict=True)])

    estimates = abs(weighted(each.estimated_errors for each in read))
    steps = weighted(map(_step, read, partners))
    share = np.maximum(_share_left(abs(steps.sum(axis=0)), abs(steps).sum(axis=0)), np.sqrt(unshared))
    together = np.maximum(np.hypot.reduce(estimates), ADDING_SHARE * estimates.sum(axis=0))
    values = weighted(each.values for each in read)
    floor = ROUNDING * abs(values).sum(axis=0)
    return WeightedSum(
        values.sum(axis=0),
        np.minimum(share * together + of_weak_gates + floor, estimates.sum(axis=0)),
        abs(weighted(each.errors for each in read)).sum(axis=0),
    )


def _step(larger: Result | Series, smaller: Result | Series) -> Array:
    """NaN unless both caps have read the same points."""
    are_alike = all(
        np.array_equal(getattr(larger, name, 0), getattr(smaller, name, 0))
        for name in ("gate_index", "gate_indices")
    )
    return larger.values - smaller.values if are_alike else np.full(larger.values.shape, np.nan)


def _share_left(part: Array, whole: Array) -> Array:
    """It is 1 where there is nothing to go by."""
    return np.asarray(np.divide(part, whole, out=np.ones(whole.shape), where=whole > 0))


def _partner(result: Result) -> Result:
    """The rung that gave it its estimates, or else the result itself."""
    if result.settings.drift is not None:  # The rungs of a climb differ in their thresholds.
        least = LEAST_RATIO * (result.settings.threshold or 0)
        return next((rung for rung in result.ladder[::-1] if (rung.settings.threshold or 0) >= least), result)
    rungs = {rung.max_bond: rung for rung in result.ladder}
    return rungs.get(smaller_cap(rungs, result.max_bond) or 0, result)


def _unshared_losses(results: Sequence[Result], factors: Array) -> Array:
    """By observable: the share of the weight discarded near it that does not cancel in the sum."""
    first, request = results[0], replace(results[0].settings.request, correlations=())
    chains = {(each.qubit_order, each.cones, len(each.discarded_weights), each.reading) for each in results}
    if len(chains) > 1 or not first.discarded_weights or any(each.step for each in results):
        return np.ones(1)
    losses = factors[:, None] * np.array([each.discarded_weights for each in results])
    parts = list(Terms(request, first).parts())
    left, whole = (
        np.concatenate([terms.weight(Nearby(by_bond)) for terms in parts])
        for by_bond in (abs(losses.sum(axis=0)), abs(losses).sum(axis=0))
    )
    by_name = dict(zip(parts[0].quantities.observables, _share_left(left, whole), strict=True))
    return errors_in_order(request, first.observables, by_name).clip(max=1)


def _lost_of_weak_gates(results: Sequence[Result], factors: Array) -> Array:
    """By observable. Any weak pair may be in a start state, and in a circuit whose gates were not noted."""
    if len({each.start_digest for each in results}) > 1 or any(each.pair_turns is UNSET for each in results):
        return np.full(1, np.inf)
    lost = abs(factors) @ np.array(list(map(_weak_loss, results)))
    first, request = results[0], replace(results[0].settings.request, correlations=())
    parts = list(Terms(request, first).parts())
    scales = np.concatenate([terms.scale for terms in parts])
    by_name = dict(zip(parts[0].quantities.observables, lost * scales, strict=True))
    return errors_in_order(request, first.observables, by_name)


def _weak_loss(result: Result) -> float:
    """How far that can have moved a Pauli string."""
    if not result.pair_turns:
        return 0.0
    turns, weight = np.array(result.pair_turns), max(result.discarded_weights, default=0.0)
    angles = np.exp2(-np.arange(len(turns)))
    limit = min(
        LARGEST_WEAK_ANGLE, max(WEAK_PER_USUAL * angles[turns.argmax()], HIDDEN_PER_CUT * weight**0.5)
    )
    return float(np.minimum(turns, LOST_PER_WEIGHT * weight / angles)[angles < limit].sum())


def _checked_weights(weights: ArrayLike, count: int) -> Array:
    factors = np.asarray(weights)
    are_real = factors.dtype.kind in "iuf" and np.isfinite(factors).all()
    if not (are_real and factors.shape == (count,) and factors.any()):
        raise BadInput(
            f"the weights do not suit these {count:,} results.", "give each a real number, not all of them 0."
        )
    return factors.astype(float)


def _check_alike(results: Sequence[Result]) -> None:
    if not all(isinstance(each, Result) and each.observables for each in results):
        raise BadInput(
            "only results with observables can be added up.", "give each member of a list by itself."
        )
    if len({(each.settings.request.observables, *each.observables) for each in results}) > 1:
        raise BadInput(
            "these results have different observables.", "ask each run for the same, in one order."
        )
    if len({len(each.series) for each in results if each.series}) > 1:
        raise BadInput("the series of these results differ in length.", "read each run at as many points.")
    if not _are_at_equal_times([each for each in results if each.energy is None]):
        raise BadInput("the series of these results are at different times.", "give each run the same times.")


def _are_at_equal_times(results: Sequence[Result]) -> bool:
    """Only the series of a Hamiltonian has any."""
    times = [each.series.times for each in results if each.series and len(each.series.times)]
    return all(np.allclose(each, times[0], rtol=ROUNDING, atol=0) for each in times)
