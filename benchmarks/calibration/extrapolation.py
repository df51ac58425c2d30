"""Does a ladder's value get better if it is extrapolated to no discarded weight?

Draw a line through the two largest caps, against the weight discarded near the observable. Trust it only if
the line through the two caps below foretold the last step: that of the value itself, and those of all values
at that point in time together.

It is to be kept if, on the held-out families, it is trusted for at least 5% of the values, and in each family
improves at least 90% of those that it is trusted for.
"""

from itertools import pairwise
from typing import Any

import numpy as np

from benchmarks.calibration.collect import Ladder
from benchmarks.calibration.scoring import NEGLIGIBLE, bars_of, errors_of, pairs_of
from bondchain.mps.error_bars import Comparison

POWER = 1.0  # Of the weight.
MOST_MISS = 0.3  # Of the foretold step, as a share of the real one.


def error_ratios(ladder: Ladder, power: float = POWER, most_miss: float = MOST_MISS) -> np.ndarray:
    """For each value with a bar, its error after extrapolating over that before. NaN if it is not trusted."""
    ratios = [np.empty(0)]
    pairs = list(pairs_of(ladder))
    for lower, upper in ((lower, upper) for lower in pairs for upper in pairs if lower[1] is upper[0]):
        errors = [errors_of(ladder, rung) for rung in (*lower, upper[1])]
        first_step, last_step = (after - before for before, after in pairwise(errors))
        first_share, last_share = (_weight_ratio(*pair) ** power for pair in (lower, upper))
        with np.errstate(divide="ignore", invalid="ignore"):
            foretold = first_step * first_share * (1 - last_share) / (1 - first_share)
            is_shrinking = np.maximum(first_share, last_share) < 0.9
            miss, step = (
                np.where(is_shrinking, np.abs(each), 0) for each in (foretold - last_step, last_step)
            )
            all_miss, all_step = (np.linalg.norm(each, axis=1, keepdims=True) for each in (miss, step))
            is_trusted = (miss < most_miss * step) & (all_miss < most_miss * all_step)
            ratio = np.abs(1 + last_step * last_share / (1 - last_share) / errors[2])
        counts = (np.abs(errors[2]) > NEGLIGIBLE) & ~np.isnan(bars_of(*upper))
        ratios.append(np.where(is_trusted, ratio, np.nan)[counts])
    return np.concatenate(ratios)


def _weight_ratio(smaller, larger) -> np.ndarray:
    comparison, rows = Comparison(smaller, larger), []
    for at in range(len(larger.series.layers)):
        of_observables, of_tables = comparison.evidence(at)
        parts = of_observables, *of_tables.values()
        rows.append(np.concatenate([(each.weight + 1e-24) / (each.smaller_weight + 1e-24) for each in parts]))
    return np.array(rows)


def summary(ratios: np.ndarray) -> dict[str, Any]:
    trusted = ratios[~np.isnan(ratios)]
    if not len(trusted):
        return {"trusted": 0.0}
    figures = {
        "trusted": len(trusted) / len(ratios),
        "better": np.mean(trusted < 1),
        "median_error_ratio": np.median(trusted),
        "worse_by_2": np.mean(trusted > 2),
    }
    return {name: round(float(value), 3) for name, value in figures.items()}
