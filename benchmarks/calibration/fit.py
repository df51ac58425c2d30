"""Fit the estimates' factors: the narrowest estimates that hold nearly all errors in every family alike."""

from dataclasses import asdict

import numpy as np
from scipy.optimize import minimize
from scipy.special import expit

from benchmarks.calibration.scoring import Cases
from bondchain.results.estimates import FACTORS, Factors, estimate

SAMPLES = 1200  # From each family.
MOST_MISSES = 0.025  # In any one family.
PENALTY = 8000.0  # On the square of any further misses, against the mean logarithm of the estimates.
SHARPNESS = 6  # The optimiser needs a smooth count of misses.


def fit(families: dict[str, Cases]) -> dict[str, float]:
    """The factors for a saved state and for direct losses are worst cases. They and a threshold's stay."""
    rng, start = np.random.default_rng(0), asdict(FACTORS)
    del start["inherited"], start["direct"], start["threshold"]
    cases = Cases.join([own.where(rng.choice(len(own.error), SAMPLES)) for own in families.values()])

    def loss(logs: np.ndarray) -> float:
        factors = Factors(**dict(zip(start, np.exp(logs), strict=True)))
        widths = np.log(estimate(cases, factors) / cases.error).reshape(-1, SAMPLES)
        misses = expit(-SHARPNESS * widths).mean(axis=1)
        return widths.mean() + PENALTY * np.mean(np.maximum(misses - MOST_MISSES, 0) ** 2)

    found = minimize(loss, np.log(list(start.values())), method="L-BFGS-B")
    return {name: float(f"{value:.2g}") for name, value in zip(start, np.exp(found.x), strict=True)}
