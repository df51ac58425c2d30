"""Fit the rule's constants, so that a bar is a high quantile of the error in every family alike."""

from dataclasses import asdict

import numpy as np
from scipy.optimize import minimize
from scipy.special import expit

from benchmarks.calibration.scoring import GROSS_ERROR, Cases
from bondchain.results.error_bars import LOST_SHARE, Constants, widths

QUANTILE = 0.97  # Of all families together.
SAMPLES = {"local": 420, "string": 110, "table": 110, "sum": 80}  # From each family.
OTHER_RATIOS = 0.25  # How much ladders count whose caps do not double.
FAR_OFF_SAMPLES = 700  # From each family, of the values whose error is gross. None may be off by two bars.
MOST_MISSES = 0.035  # In any one family.
FAR_OFF_PENALTY, FAMILY_PENALTY = 60.0, 150.0
# See journal/readout/error-bars.md.
SET_BY_HAND = {"most_added", "blocked", "edge"}


def fit(families: dict[str, Cases]) -> dict[str, float]:
    rng = np.random.default_rng(0)
    families = {name: cases.where(cases.lost <= LOST_SHARE * cases.scale) for name, cases in families.items()}
    samples = [_sample(cases, rng) for cases in families.values()]
    family = np.repeat(np.arange(len(samples)), [len(sample.error) for sample in samples])
    typical, far_off = Cases.join(samples), Cases.join([_far_off(each, rng) for each in families.values()])
    start = {name: value for name, value in asdict(Constants()).items() if name not in SET_BY_HAND}

    def loss(logs: np.ndarray) -> float:
        constants = Constants(**dict(zip(start, np.exp(logs), strict=True)))
        excess, far_excess = (
            np.log(cases.error / np.minimum(widths(cases, constants), 2 * cases.scale))
            for cases in (typical, far_off)
        )
        misses = np.bincount(family, expit(6 * excess)) / np.bincount(family)
        return 100 * (
            np.mean(_above_zero(excess, 5) - (1 - QUANTILE) * excess)
            + FAR_OFF_PENALTY * _above_zero(far_excess - np.log(2), 8).sum() / (len(excess) + len(far_excess))
            + FAMILY_PENALTY * np.mean(np.maximum(misses - MOST_MISSES, 0) ** 2)
        )

    found = minimize(loss, np.log(list(start.values())), method="L-BFGS-B", options={"ftol": 1e-6})
    return {name: float(f"{value:.2g}") for name, value in zip(start, np.exp(found.x), strict=True)}


def _above_zero(numbers: np.ndarray, sharpness: float) -> np.ndarray:
    """max(0, number), with the kink rounded off for the optimiser."""
    return np.logaddexp(0, sharpness * numbers) / sharpness


def _sample(cases: Cases, rng: np.random.Generator) -> Cases:
    is_half, picks = cases.cap == 2 * cases.smaller_cap, []
    for kind, count in SAMPLES.items():
        for chosen, share in (is_half, 1), (~is_half, OTHER_RATIOS):
            if len(pool := np.flatnonzero(chosen & (cases.kind == kind))):
                picks.append(rng.choice(pool, int(share * count)))
    return cases.where(np.concatenate(picks))


def _far_off(cases: Cases, rng: np.random.Generator) -> Cases:
    pool = np.flatnonzero(cases.error > GROSS_ERROR)
    return cases.where(rng.permutation(pool)[:FAR_OFF_SAMPLES])
