"""Fit the rule's constants, so that a bar is a high quantile of the error in every family alike."""

from dataclasses import asdict

import numpy as np
from scipy.optimize import minimize

from benchmarks.calibration.scoring import Cases
from bondchain.mps.error_bars import Constants, widths

QUANTILE = 0.975  # Of all families together. The worst of them is to stay above 0.95.
SAMPLES = {"local": 1500, "string": 400, "table": 400, "sum": 300}  # From each family.
OTHER_RATIOS = 0.25  # How much ladders count whose caps do not double.
SHARPNESS = 5.0  # The quantile's loss has a kink, which is rounded off over 1/5 of a factor e.


def fit(families: dict[str, Cases]) -> dict[str, float]:
    rng = np.random.default_rng(0)
    cases = Cases.join([_sample(cases, rng) for cases in families.values()])
    start = asdict(Constants())

    def loss(logs: np.ndarray) -> float:
        excess = np.log(cases.error / widths(cases, Constants(*np.exp(logs))))
        return np.mean(np.logaddexp(0, SHARPNESS * excess) / SHARPNESS - (1 - QUANTILE) * excess)

    found = minimize(loss, np.log(list(start.values())), method="L-BFGS-B")
    return dict(zip(start, np.exp(found.x).round(2).tolist(), strict=True))


def _sample(cases: Cases, rng: np.random.Generator) -> Cases:
    is_half, picks = cases.cap == 2 * cases.smaller_cap, []
    for kind, count in SAMPLES.items():
        for chosen, share in (is_half, 1), (~is_half, OTHER_RATIOS):
            if len(pool := np.flatnonzero(chosen & (cases.kind == kind) & ~np.isnan(cases.bar))):
                picks.append(rng.choice(pool, int(share * count)))
    return cases.where(np.concatenate(picks))
