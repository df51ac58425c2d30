"""Full splits of pairs whose Gram matrix is a chosen tridiagonal one, which the reduction leaves as it is.

So the eigensolver meets matrices that no spectrum alone would give it: vectors that lie deep in the last
rows, that die away and come back, or that tunnel between equal blocks. To try many:

    .venv/bin/python -m tests.mps.kernel.tridiagonals FIRST COUNT LEAST_SIDE MOST_SIDE
"""

import sys
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.linalg import eigvalsh_tridiagonal

from bondchain.mps.gate import Truncation, apply_gate
from tests.mps.pairs import bits, count_fallbacks, dense_site


def _glued(rng, n):
    """Copies of Wilkinson's matrix, whose eigenvalues come in pairs that agree to many digits."""
    size = int(rng.choice([3, 11, 21, 33]))
    place = np.arange(n) % size
    return abs(place - size // 2) + 0.0, np.where(place[1:], 1, 10 ** rng.uniform(-20, -1))


def _wells(rng, n):
    """A few nearly equal peaks, so that a vector dies away after one and comes back at the next."""
    diagonal, peaks = np.zeros(n), rng.choice(n, min(n, rng.integers(2, 40)), replace=False)
    diagonal[peaks] = 1 + 10 ** rng.uniform(-17, -3) * rng.normal(size=len(peaks))
    return diagonal, np.full(n - 1, 10 ** rng.uniform(-6, -0.5))


def _shifted_to_be_positive(make):
    def factor(rng, n):
        diagonal, off = make(rng, n)
        diagonal = diagonal - eigvalsh_tridiagonal(diagonal, off)[0] + 10 ** rng.uniform(-10, 0)
        main, upper = np.sqrt(diagonal), np.zeros(n - 1)
        for i in range(n - 1):  # Cholesky's method.
            upper[i] = off[i] / main[i]
            main[i + 1] = np.sqrt(max(diagonal[i + 1] - upper[i] ** 2, 1e-20))
        return main, upper

    return factor


def _graded(rng, n, shape):
    main = 10 ** (-rng.uniform(1, 9) * shape(np.arange(n) / n))
    return main, main[1:] * 10 ** rng.uniform(-3, 0.3)


def _nearly_apart(rng, n):
    """Equal graded blocks, joined by entries around the size of the tails that are dropped."""
    size = int(rng.integers(2, max(3, n // 2)))
    main, upper = _graded(rng, n, lambda x: np.arange(n) % size / size)
    upper[size - 1 :: size] = 10 ** rng.uniform(-20, -5)
    return main * (1 + 10 ** rng.uniform(-17, -4) * (np.arange(n) // size) * rng.choice([1, -1])), upper


def _with_zeros(rng, n):
    return (rng.random(n) < 0.7) + 1.0 * (np.arange(n) == 0), 1.0 * (rng.random(n - 1) < 0.4)


# Each gives the two diagonals of a bidiagonal pair.
KINDS = {
    "glued": _shifted_to_be_positive(_glued),
    "wells": _shifted_to_be_positive(_wells),
    "disorder": _shifted_to_be_positive(lambda rng, n: (rng.random(n), 10 ** rng.uniform(-9, 0, n - 1))),
    "ladder": _shifted_to_be_positive(lambda rng, n: (rng.choice([1, -1]) * np.arange(n), np.ones(n - 1))),
    "falling": lambda rng, n: _graded(rng, n, lambda x: x),
    "rising": lambda rng, n: _graded(rng, n, lambda x: 1 - x),
    "valley": lambda rng, n: _graded(rng, n, lambda x: 1 - abs(2 * x - 1)),
    "stairs": lambda rng, n: _graded(rng, n, lambda x: np.floor(5 * x) / 5),
    "nearly apart": _nearly_apart,
    "zeros": _with_zeros,
}


class Errors(NamedTuple):
    overlap: float  # Of two kept vectors, or of one's length.
    excess: float  # What is lost beyond an SVD's loss.
    leak: float  # The amplitude by which the kept vectors miss being eigenvectors of the Gram matrix.
    weight: float


LIMITS = {"double": Errors(1e-12, 2e-14, 1e-13, 1e-13), "single": Errors(2e-5, 1e-6, 1e-5, 1e-5)}


class Split(NamedTuple):
    kind: str
    route: str
    errors: Errors
    has_equal_bits: bool  # On one thread and on several.

    @property
    def is_sound(self):
        limits = LIMITS.get(self.route, LIMITS["double"])
        return self.has_equal_bits and all(map(np.less_equal, self.errors, limits))


def split_of(seed, least_side, most_side):
    rng = np.random.default_rng(seed)
    n, kind = int(rng.integers(least_side, most_side + 1)) // 2 * 2, str(rng.choice(list(KINDS)))
    main, upper = KINDS[kind](rng, n)
    pair = np.diag(main) + np.diag(upper, 1)
    pair /= np.linalg.norm(pair)
    gram = pair.T @ pair
    weights = eigvalsh_tridiagonal(np.diag(gram), np.diag(gram, 1), lapack_driver="sterf")[::-1]
    phases = np.exp(2j * np.pi * rng.random(n) * rng.integers(2))
    sites = (
        dense_site(0, (pair * phases).reshape(n // 2, 2, n), np.ones(n // 2)),
        replace(dense_site(1, np.eye(n).reshape(n, 2, -1), np.full(n, n**-0.5)), discarded=1.0),
    )
    truncation = Truncation(int(rng.integers(1, n + 1)), 1e-14, str(rng.choice(["double", "auto"])))
    fallbacks = sum(count_fallbacks())
    alone = apply_gate(*sites, np.eye(4), 0, truncation)
    route = "single" if alone[1].tensor.is_single else "double"
    route = "fallback" if sum(count_fallbacks()) > fallbacks else route
    has_equal_bits = bits(alone) == bits(apply_gate(*sites, np.eye(4), 0, truncation, threads=3))

    rows = alone[1].tensor.dense().reshape(-1, n) * phases.conj()
    kept, found = len(rows), alone[1].schmidt ** 2 * weights[: len(rows)].sum()
    errors = Errors(
        abs(rows @ rows.conj().T - np.eye(kept)).max(),
        np.linalg.norm(pair - pair @ rows.conj().T @ rows) ** 2 - weights[kept:].sum(),
        np.linalg.norm(rows @ gram - found[:, None] * rows, axis=1).max(),
        abs(found - weights[:kept]).max(),
    )
    return Split(kind, route, errors, has_equal_bits)


if __name__ == "__main__":
    first, count, *sides = map(int, sys.argv[1:])
    splits = {seed: split_of(seed, *sides) for seed in range(first, first + count)}
    for route in "double", "single", "fallback":
        errors = np.array([each.errors for each in splits.values() if each.route == route]).reshape(-1, 4)
        print(f"{len(errors)} {route}, at worst", *(f"{each:.1e}" for each in errors.max(axis=0, initial=0)))
    faulty = {seed: each for seed, each in splits.items() if not each.is_sound}
    print(*faulty.items(), f"{len(faulty)} faulty", sep="\n")
    sys.exit(bool(faulty))
