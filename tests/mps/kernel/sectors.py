"""Gates by blocks against known singular values: in each precision, plain and compensated, whole and spread.

Each component has one of the awkward spectra of spectra.py, or a steep one. Often all have the same,
so that the cap falls between equal weights of different components. To try many:

    .venv/bin/python -m tests.mps.kernel.sectors FIRST COUNT
"""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import PRECISIONS, Truncation, advance
from bondchain.mps.native import single_threaded
from bondchain.mps.site import Site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.mps.update import LEAST_COMPENSATED, MOST_GAIN
from tests.mps.kernel.spectra import WEIGHTS, Trial, pair_of, unitary
from tests.mps.pairs import bits
from tests.mps.spread.dealt import as_program, spread

LARGE_FROM = 10**7  # These seeds have components that threads share, and that are cut into slices.
CUTOFF = 1e-14
CZ = np.diag([1, 1, 1, -1])
STEEP_WEIGHTS = {name: WEIGHTS[name] for name in ("far levels", "graded", "pairs", "one heavy")} | {
    "power": lambda rng, n: np.arange(1.0, n + 1) ** -rng.uniform(3, 10),
    "two plateaus": lambda rng, n: np.where(
        np.arange(n) <= rng.integers(n // 4), 1, 10 ** rng.uniform(-15, -5)
    ),
    "cliff": lambda rng, n: WEIGHTS["graded"](rng, n) * (np.arange(n) <= rng.integers(n)) + 1e-30,
    "stairs": lambda rng, n: 10 ** -(rng.uniform(0.5, 3) * (np.arange(n) * rng.integers(4, 12) // n)),
}


def graded_pair(rng, a, b, weights):
    """A weighted pair."""
    left, right = pair_of(rng, a, b, weights)
    if rng.random() < 0.5:  # Each state lies mostly on rows of its own weight, as it does in a circuit.
        scales = np.sqrt(np.interp(np.arange(2 * a), np.arange(len(weights)), weights)) ** rng.uniform(0.7, 1)
        ratios = np.minimum(scales[:, None] / scales, scales / scales[:, None])
        vectors = np.linalg.qr(ratios * unitary(rng, 2 * a, "dense")).Q
        left = vectors[:, : len(weights)] * np.sqrt(weights)
    if rng.random() < 0.2:  # All entries are alike, and so may their roundings be.
        right = np.fft.fft(np.eye(2 * b), norm="ortho")[: len(weights)]
    return left @ right


def draw_spectra(rng, count, rank, kinds):
    """A row of weights for each component. Together they add up to 1."""
    spectra = np.array([np.sort(kinds[rng.choice(list(kinds))](rng, rank))[::-1] for _ in range(count)])
    spectra = spectra[[0] * count] if rng.random() < 0.4 else spectra * 10 ** rng.uniform(-6, 0, (count, 1))
    return spectra / spectra.sum() + 1e-40  # `graded_pair` divides by them.


def draw_sites(rng, a, b, spectra, middle_weight):
    """Two sites that CZ turns into a pair with these spectra. The charge is a count of ones, modulo theirs.

    Each sector has `a` states on the left bond, and `b` on the right.
    """
    count = len(spectra)
    components = [graded_pair(rng, a, b, weights).reshape(a, 4, b) for weights in spectra]
    components = [(CZ @ each).reshape(a, 2, -1) for each in components]
    turns = [unitary(rng, 2 * b, rng.choice(["dense", "permutation"])) + 0j for _ in spectra]
    lefts, rights, schmidt, is_canonical = [], [], [], rng.random() < 0.7
    for sector in range(count):
        reached = sector, (sector + 1) % count
        rows = np.hstack([components[k][:, p] @ turns[k].conj().T for p, k in enumerate(reached)])
        if is_canonical:
            rows = np.linalg.svd(rows, full_matrices=False).U.conj().T @ rows
        schmidt.append(np.linalg.norm(rows, axis=1) + 1e-30)
        for p, k in enumerate(reached):
            lefts.append(Block(sector, p, k, np.hsplit(rows, 2)[p] / schmidt[-1][:, None]))
            rights.append(Block(sector, p, k, np.hsplit(turns[sector], 2)[p]))
    left = BlockTensor.from_blocks([a] * count, [2 * b] * count, lefts)
    right = BlockTensor.from_blocks([2 * b] * count, [b] * count, rights)
    return Site(0, left, np.concatenate(schmidt)), Site(1, right, np.full(2 * b * count, middle_weight**0.5))


def state_of(left, right, matrix=None):
    """With a row for each state of the left bond."""
    pair = np.tensordot(left.schmidt[:, None, None] * left.tensor.dense(), right.tensor.dense(), 1)
    return (pair if matrix is None else matrix @ pair.reshape(len(pair), 4, -1)).reshape(len(pair), -1)


def infidelity(exact, found):
    return np.linalg.norm(exact - found * np.vdot(found, exact) / np.vdot(found, found)) ** 2


def with_weights_given_back(exact, cut):
    projection = cut * abs(np.vdot(cut, exact))
    before, after = (np.linalg.norm(each, axis=1, keepdims=True) for each in (exact, projection))
    scaled = cut * np.minimum(before / (after + 1e-150), MOST_GAIN**0.5)
    return scaled / np.linalg.norm(scaled)


def try_seed(seed):
    with single_threaded():
        return _try_seed(seed)


def _try_seed(seed):
    rng = np.random.default_rng(seed)
    precision, count = str(rng.choice(PRECISIONS)), int(rng.choice([1, 2, 2, 3, 4]))
    least_size = {"double": 2, "auto": 32, "mixed": 24}[precision]  # Smaller blocks stay in double precision.
    a, b = map(int, rng.integers(100, 260, 2) if seed >= LARGE_FROM else least_size + rng.integers(7, size=2))
    rank = 2 * min(a, b)
    spectra = draw_spectra(rng, count, rank, STEEP_WEIGHTS if precision == "mixed" else WEIGHTS)
    weights, cap = np.sort(spectra.ravel())[::-1], int(rng.integers(count * rank // 4, count * rank))
    gate = *draw_sites(rng, a, b, spectra, 1 / len(weights)), CZ

    truncation = Truncation(cap, CUTOFF, precision)
    truncations = truncation, replace(truncation, rule="compensated")
    plain, compensated = both = [advance(*as_program(gate, 0.0), each) for each in truncations]
    in_parts = spread(gate, truncations[seed % 2], int(rng.integers(2, 9)), discarded=0.0)

    new, exact, cut, mended = plain[1], state_of(*gate), state_of(*plain), state_of(*compensated)
    rows = new.tensor.dense().reshape(kept := len(new.schmidt), -1).astype(complex)
    least, lost, found = weights[kept:].sum(), infidelity(exact, cut), np.sort(new.schmidt)[::-1] ** 2
    has_cap_cut = kept == cap and new.discarded > max(CUTOFF, LEAST_COMPENSATED)
    expected = with_weights_given_back(exact, cut) if has_cap_cut else cut
    rounding = 1e-15 * max(len(weights), 100)
    of_a_report = rounding, 1e-5
    # Each error has its limits in double and single precision: those of spectra.py.
    errors = {
        "its vectors are not orthonormal": (abs(rows @ rows.conj().T - np.eye(kept)).max(), 1e-12, 2e-5),
        "it lost more than an SVD": (lost - least, 2e-14, 1e-5 * least + 1e-9),
        "its weights are off": (abs(found * (1 - least) - weights[:kept]).max(), 1e-13, 1e-5),
        "it kept too few": (least if kept < cap else 0, 3e-14, 0),
        "it misreported its loss": (abs(new.discarded - lost), *of_a_report),
        "compensation misreported it": (
            abs(compensated[1].discarded - infidelity(exact, mended)),
            *of_a_report,
        ),
        "compensation broke its rule": (np.linalg.norm(mended - expected), 1e-12, 1e-5),
        "compensation changed the right site": (
            compensated[1].tensor.data.tobytes() != new.tensor.data.tobytes(),
            0,
            0,
        ),
        "spreading changed its bits": (in_parts is not None and bits(in_parts) != bits(both[seed % 2]), 0, 0),
    }
    column = 1 if new.single_precision_gates else 0
    faults = [
        f"{fault}: {error:.2g}, for a limit of {limits[column]:.2g}"
        for fault, (error, *limits) in errors.items()
        if not error <= limits[column]
    ]
    return Trial(seed, ("double", "single")[column] + (", spread" if in_parts else ""), faults)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = list(pool.map(try_seed, range(first, first + count), chunksize=1 + count // 1000))
    faulty = [trial for trial in trials if trial.faults]
    for trial in faulty[:20]:
        print(f"seed {trial.seed}, {trial.route}: {trial.faults[0]}")
    print(f"{count} gates, {dict(Counter(trial.route for trial in trials))}: {len(faulty)} faulty")
    sys.exit(bool(faulty))
