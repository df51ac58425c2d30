"""Full splits against an SVD, on pairs whose spectra and singular vectors are awkward for an eigensolver.

Equal weights make the tridiagonal matrix fall apart, graded ones make its vectors die away early, and sparse
vectors hide the heaviest state in its last rows. To try many:

    .venv/bin/python -m tests.mps.kernel.spectra FIRST COUNT
"""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import single_threaded
from tests.mps.pairs import count_fallbacks, dense_site, noise

LARGE_FROM = 10**7  # These seeds have bonds at which reflectors go in blocks, and reductions in two stages.
WEIGHTS = {
    "flat": lambda rng, n: np.ones(n),
    "nearly flat": lambda rng, n: 1 + 10 ** rng.uniform(-16, -6) * rng.normal(size=n),
    "levels": lambda rng, n: 2.0 ** -rng.integers(5, size=n),
    "far levels": lambda rng, n: 1e-4 ** rng.integers(4, size=n),
    "graded": lambda rng, n: 10 ** (-rng.uniform(1, 25) * np.arange(n) / n),
    "pairs": lambda rng, n: np.repeat(10 ** rng.uniform(-12, 0, n // 2), 2),
    "low rank": lambda rng, n: 1.0 * (np.arange(n) < rng.integers(1, n)),
    "one heavy": lambda rng, n: np.r_[1, np.full(n - 1, 10 ** rng.uniform(-15, -6))],
    "even": lambda rng, n: rng.random(n),
}


def unitary(rng, n, shape):
    if shape == "permutation":
        return np.eye(n)[rng.permutation(n)]
    if shape == "heaviest last":
        return np.kron(np.eye(2), unitary(rng, n // 2, "dense"))[::-1]
    spread = 10 ** rng.uniform(-12, -1) if shape == "nearly diagonal" else 1e3
    return np.linalg.qr(np.eye(n) + spread * noise(rng, n, n)).Q[:: rng.choice([1, -1])]


def pair_of(rng, a, b, weights):
    """The two factors of a 2a × 2b matrix with these squared singular values."""
    shapes = rng.choice(["dense", "dense", "permutation", "heaviest last", "nearly diagonal"], 2)
    left = unitary(rng, 2 * a, shapes[0])[:, : len(weights)] * np.sqrt(weights)
    return left + 0j, unitary(rng, 2 * b, shapes[1])[: len(weights)] + 0j


class Trial(NamedTuple):
    seed: int
    route: str
    faults: list[str]


def try_seed(seed, threads=1):
    rng = np.random.default_rng(seed)
    a = int(rng.uniform(170, 620) if seed >= LARGE_FROM else np.exp(rng.uniform(1.2, 4.2)))
    b = a if rng.random() < 0.7 else max(2, int(a * rng.uniform(0.5, 1.5)))
    rank = 2 * min(a, b)
    weights = np.sort(WEIGHTS[rng.choice(list(WEIGHTS))](rng, rank))[::-1]
    weights /= weights.sum()
    cap, precision = int(rng.integers(rank // 4, rank + 1)), str(rng.choice(["double", "auto"]))
    with single_threaded():
        left, right = pair_of(rng, a, b, weights)
        pair, fallbacks = left @ right, sum(count_fallbacks())
        sites = (
            dense_site(0, left.reshape(a, 2, rank), np.ones(a)),
            replace(dense_site(1, right.reshape(rank, 2, b), np.sqrt(weights)), discarded=1.0),
        )
        new = apply_gate(*sites, np.eye(4), 0, Truncation(cap, 1e-14, precision), threads)[1]
        rows = new.tensor.dense().reshape(-1, 2 * b).astype(complex)
        lost = np.linalg.norm(pair - pair @ rows.conj().T @ rows) ** 2
        overlaps = rows @ rows.conj().T

    kept, is_single = len(rows), new.single_precision_gates > 0
    least, found = weights[kept:].sum(), new.schmidt**2 * weights[:kept].sum()
    errors = {  # Each with its limits in double precision and in single.
        "its vectors are not orthonormal": (abs(overlaps - np.eye(kept)).max(), 1e-12, 2e-5),
        "it lost more than an SVD": (lost - least, 2e-14, 1e-5 * least + 1e-9),
        "it misreported its loss": (abs(new.discarded - 1 - lost), 1e-15 * max(rank, 100), 1e-5),
        "its weights are off": (abs(found - weights[:kept]).max(), 1e-13, 1e-5),
        "it kept too few": (least if kept < cap else 0, 3e-14, 0),
    }
    faults = [
        f"{fault}: {error:.2g}"
        for fault, (error, *limits) in errors.items()
        if not error <= limits[is_single]
    ]
    route = "single" if is_single else "fallback" if sum(count_fallbacks()) > fallbacks else "double"
    return Trial(seed, route, faults)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = list(pool.map(try_seed, range(first, first + count), chunksize=1 + count // 1000))
    faulty = [trial for trial in trials if trial.faults]
    for trial in faulty[:20]:
        print(f"seed {trial.seed}, {trial.route}: {trial.faults[0]}")
    print(f"{count} gates, {dict(Counter(trial.route for trial in trials))}: {len(faulty)} faulty")
    sys.exit(bool(faulty))
