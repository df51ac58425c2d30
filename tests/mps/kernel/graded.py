"""Gates in mixed precision against known singular values, on pairs with light rows and awkward spectra.

The middle bond's Schmidt values are made up, so that the kernel's guess at the loss is up to a thousand times
too high, and its check has to tell. To try many:

    .venv/bin/python -m tests.mps.kernel.graded FIRST COUNT
"""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import single_threaded
from tests.mps.kernel.spectra import WEIGHTS, pair_of, unitary
from tests.mps.pairs import dense_site

CANONICAL_FROM = 10**6  # From this seed on, the left bond's states are orthogonal, as they are in a run.
LARGE_FROM = 10**7  # These seeds have bonds at which reflectors go in blocks, and reductions in two stages.
CZ = np.diag([1, 1, 1, -1])
STEEP_WEIGHTS = {name: WEIGHTS[name] for name in ("far levels", "graded", "pairs", "one heavy")} | {
    "power": lambda rng, n: np.arange(1.0, n + 1) ** -rng.uniform(3, 10),
    "two plateaus": lambda rng, n: np.where(
        np.arange(n) <= rng.integers(n // 4), 1, 10 ** rng.uniform(-15, -5)
    ),
    "cliff": lambda rng, n: WEIGHTS["graded"](rng, n) * (np.arange(n) <= rng.integers(n)) + 1e-30,
    "stairs": lambda rng, n: 10 ** -(rng.uniform(0.5, 3) * (np.arange(n) * rng.integers(4, 12) // n)),
}
# The first three are shares of the loss, and the amplitudes are shares of its root.
LIMITS = {
    "lost beyond an SVD": 0.2,
    "misreported loss": 0.25,
    "error of a weight": 2,
    "amplitude within the kept states": 3e-3,
    "weighted overlap": 3e-3,
    "overlap": 2e-5,
}


def graded_pair(rng, a, b, weights, is_canonical):
    """A weighted pair, and its left bond's Schmidt values."""
    left, right = pair_of(rng, a, b, weights)
    if rng.random() < 0.5:  # Each state lies mostly on rows of its own weight, as it does in a circuit.
        scales = np.sqrt(np.interp(np.arange(2 * a), np.arange(len(weights)), weights)) ** rng.uniform(0.7, 1)
        ratios = np.minimum(scales[:, None] / scales, scales / scales[:, None])
        vectors = np.linalg.qr(ratios * unitary(rng, 2 * a, "dense")).Q
        left = vectors[:, : len(weights)] * np.sqrt(weights)
    if rng.random() < 0.2:  # All entries are alike, and so may their roundings be.
        right = np.fft.fft(np.eye(2 * b), norm="ortho")[: len(weights)]
    pair = left @ right
    if is_canonical:
        states = np.linalg.svd(pair.reshape(a, -1), full_matrices=False).U
        pair = (states.conj().T @ pair.reshape(a, -1)).reshape(2 * a, -1)
    return pair, np.linalg.norm(pair.reshape(a, -1), axis=1) + 1e-30


class Trial(NamedTuple):
    seed: int
    route: str
    errors: dict[str, float]

    @property
    def faults(self):
        return [f"{name}: {error:.2g}" for name, error in self.errors.items() if not error <= LIMITS[name]]


def try_seed(seed, threads=1):
    with single_threaded():
        return _try_seed(seed, threads)


def _try_seed(seed, threads):
    rng = np.random.default_rng(seed)
    a = int(rng.uniform(130, 620) if seed >= LARGE_FROM else np.exp(rng.uniform(3.2, 4)))
    b = a if rng.random() < 0.7 else max(24, int(a * rng.uniform(0.6, 1.5)))
    rank = 2 * min(a, b)
    weights = np.sort(STEEP_WEIGHTS[rng.choice(list(STEEP_WEIGHTS))](rng, rank))[::-1]
    weights /= weights.sum()
    cap, cutoff = int(rng.integers(rank // 4, rank)), float(rng.choice([1e-14, 1e-14, 1e-10, 0]))
    pair, schmidt = graded_pair(rng, a, b, weights, seed >= CANONICAL_FROM)
    guess = max(weights[cap:].sum(), 1e-14) * 10 ** rng.choice([rng.uniform(-1, 1)] * 3 + [rng.uniform(1, 3)])
    right = unitary(rng, 2 * b, rng.choice(["dense", "permutation"])) + 0j
    left = (CZ @ pair.reshape(a, 4, b) / schmidt[:, None, None]).reshape(a, 2, -1) @ right.conj().T
    middle = np.full(2 * b, min(guess / (0.3 * cap), 1e-7) ** 0.5)
    sites = dense_site(0, left, schmidt), dense_site(1, right.reshape(-1, 2, b), middle)
    new_left, new = apply_gate(*sites, CZ, 0, Truncation(cap, cutoff, "mixed"), threads)
    if not new.mixed_precision_gates:
        return Trial(seed, "tried in vain" if new.mixed_precision_misses else "not tried", {})

    rows = new.tensor.dense().reshape(-1, 2 * b)
    kept, basis = len(rows), np.linalg.qr(rows.conj().T).Q
    found = (schmidt[:, None, None] * new_left.tensor.dense()).reshape(2 * a, kept) @ rows
    wrong = pair - found * np.vdot(found, pair) / np.vdot(found, found)
    least, lost = weights[kept:].sum(), np.linalg.norm(wrong) ** 2
    loss, overlaps = max(least, 1e-14), abs(rows @ rows.conj().T - np.eye(kept))
    errors = (
        (lost - least - 2e-14) / loss,  # Each is spared what double precision is allowed in spectra.py.
        (abs(new.discarded - lost) - 1e-15 * max(rank, 100)) / loss,
        (abs(new.schmidt**2 * (1 - new.discarded) - weights[:kept]).max() - 1e-13) / loss,
        np.linalg.norm(wrong @ basis) / loss**0.5,
        (new.schmidt * overlaps).max() / loss**0.5,
        overlaps.max(),
    )
    return Trial(seed, "mixed", dict(zip(LIMITS, errors, strict=True)))


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = list(pool.map(try_seed, range(first, first + count), chunksize=1 + count // 1000))
    for name in LIMITS:
        errors = sorted((trial.errors[name], trial.seed) for trial in trials if trial.errors)
        print(
            f"{name}: 99% below {errors[-1 - len(errors) // 100][0]:.2g}, worst {errors[-1][0]:.2g}",
            errors[-1][1],
        )
    faulty = [trial.seed for trial in trials if trial.faults]
    print(
        f"{count} gates, {dict(Counter(trial.route for trial in trials))}: {len(faulty)} faulty", faulty[:20]
    )
    sys.exit(bool(faulty))
