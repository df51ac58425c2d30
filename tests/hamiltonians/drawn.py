"""Draws a job, and holds its result against the exact answer. For many seeds:

python -m tests.hamiltonians.drawn FIRST STOP
"""

import sys
import warnings
from collections import Counter
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from qiskit.quantum_info import Statevector, entropy, partial_trace

import bondchain
from tests.hamiltonians import exact

ROUNDING = 1e-9  # Of the exact answers.


class Drawn(NamedTuple):
    count: int
    still: list
    moving: list
    bits: str
    observables: list
    rng: Any

    @classmethod
    def of(cls, seed):
        rng, kind = np.random.default_rng(seed), exact.KINDS[seed % len(exact.KINDS)]
        count = int(rng.integers(4, 11 if kind in ("xxz", "ising", "dense") else 8))
        (a, b), letters = rng.permutation(count)[:2].tolist(), "".join(rng.choice(list("XYZ"), 2))
        still, moving = exact.draw_terms(kind, count, rng)
        sums = (
            [("Z", [a], 1)],
            [(letters, [a, b], 1)],
            [("Z", [at], (-1) ** at / count) for at in range(count)],
        )
        observables = [exact.operator(each, count) for each in sums[: rng.integers(1, 4)]]
        return cls(
            count, still, moving, "".join(rng.permutation(list(("01" * count)[:count]))), observables, rng
        )

    def written(self, terms):
        return exact.text(terms) if self.rng.integers(2) else exact.operator(terms, self.count)

    def drawn_state(self):
        bonds = [1, *[2] * (self.count - 1), 1]
        arrays = [self.rng.normal(size=(a, 2, b, 2)) @ [1, 1j] for a, b in pairwise(bonds)]
        return bondchain.State.from_arrays(arrays), exact.vector_of_arrays(arrays)


def check_evolution(seed, **where):
    """Returns how many values it has judged, and how many were beyond their estimates."""
    drawn = Drawn.of(seed)
    rng, count, end = drawn.rng, drawn.count, drawn.rng.uniform(0.3, 2.5)
    times = sorted({end, *rng.uniform(0, end, rng.integers(3)), *[0.0] * rng.integers(2)})
    drive, breaks = exact.draw_drive(rng, end)
    driven = [(drawn.moving, drive)] * (rng.random() < 0.6)
    options, start, cap = {"start_bits": drawn.bits}, exact.vector_of_bits(drawn.bits), 2 ** (count // 2)
    if rng.random() < 0.3:
        state, start = drawn.drawn_state()
        options = {"start_state": state}
    accuracies = [
        {"cutoff": 1e-20, "step": 0.05},
        {"error_bars": True},
        {"error_bars": True, "step": rng.uniform(0.1, 0.8), "cutoff": 1e-20},
        {"error_bars": True, "step": rng.uniform(0.05, 0.4), "threshold": 1e-5},
        {"error_bars": True, "step": 0.2, "max_bond": max(2, 3 * cap // 4), "truncation": "compensated"},
        {"tolerance": 10 ** rng.uniform(-4, -2), "cutoff": 1e-20},
        {"tolerance": 10 ** rng.uniform(-5, -2), "trust": "estimate", "cutoff": 1e-20},
    ]
    options |= {"max_bond": 2 * cap} | (accuracy := accuracies[seed % len(accuracies)])
    extras = {"correlations": "ZZ 0-2", "entropies": True, "keep_order": True, "keep_state": True, "shots": 3}
    extras |= {"amplitudes": drawn.bits, "exact_readout": True, "precision": "double"}
    options |= {name: value for name, value in extras.items() if rng.random() < 0.25}
    hamiltonian = [drawn.written(drawn.still), "0.7 I", *((drawn.written(each), f) for each, f in driven)]
    result = bondchain.evolve(
        hamiltonian, times, observables=drawn.observables, progress=False, **options, **where
    )

    operators = [(exact.operator(each, count), f) for each, f in driven]
    vectors = exact.evolved(
        exact.operator([*drawn.still, ("", [], 0.7)], count), operators, start, times, breaks
    )
    series, true = result.series, exact.means(drawn.observables, vectors)
    assert series.times.tolist() == times and result.step <= accuracy.get("step", end) * (1 + 1e-9)
    off = abs(series.values - true)
    if not result.error_estimates:
        assert off.max() < 2e-5
        if "keep_state" in options:
            assert abs(np.vdot(vectors[-1], exact.vector_of_arrays(result.state.to_arrays())) - 1) < 1e-4
        if "amplitudes" in options:
            assert abs(result.amplitudes[0] - vectors[-1][int(drawn.bits[::-1], 2)]) < 1e-4
        if "entropies" in options:
            assert (
                abs(result.entropies[0] - entropy(partial_trace(Statevector(vectors[-1]), range(1, count))))
                < 1e-4
            )
        return Counter(plain=1)
    bars, estimates = series.errors, series.estimated_errors
    if "correlations" in options:
        pair = exact.means([exact.operator([("ZZ", [0, 2], 1)], count)], vectors)
        off = np.hstack([off, abs(series.correlations["ZZ 0-2"][:, 0, 2:] - pair)])
        bars = np.hstack([bars, series.correlation_error_bars["ZZ 0-2"][:, 0, 2:]])
        estimates = np.hstack([estimates, series.correlation_error_estimates["ZZ 0-2"][:, 0, 2:]])
    assert not (off > bars + ROUNDING).any() and not np.isnan(estimates).any()
    if tolerance := accuracy.get("tolerance"):
        assert result.tolerance == tolerance and result.tolerance_met and off.max() < tolerance
        assert (estimates if "trust" in accuracy else 2 * bars).max() < tolerance
    return Counter(
        values=off.size, beyond=int(np.sum(off > estimates + ROUNDING)), no_bar=int(np.isnan(bars).sum())
    )


def check_ground_state(seed, **where):
    drawn = Drawn.of(seed)
    rng, hamiltonian = drawn.rng, exact.operator([*drawn.still, ("", [], -3.0)], drawn.count)
    cap = 2 ** (drawn.count // 2) if seed % 4 else 3
    extras = {"entropies": True, "keep_order": True, "shots": 3, "cutoff": 1e-12, "cooling_time": 1.0}
    options = {name: value for name, value in extras.items() if rng.random() < 0.2}
    options |= {"observables": drawn.observables, "progress": False, **where}
    try:
        result = bondchain.ground_state([drawn.written(drawn.still), "-3 I"], cap, drawn.bits, **options)
    except bondchain.BadInput as error:
        assert "too wide" in str(error) and exact.KINDS[seed % len(exact.KINDS)] == "wide"
        return Counter(refused=1)
    check_cooled(result, result.state, hamiltonian, drawn.bits, drawn.observables)
    return Counter(cooled=1, converged=int(result.converged))


def check_cooled(result, state, hamiltonian, bits, observables):
    """All that it reports is true of its state, which is the lowest unless it warns."""
    lowest, _ = exact.lowest_in_sector(hamiltonian, bits)
    vector = exact.vector_of_arrays(state.to_arrays())
    energy, square, *values = exact.means([hamiltonian, hamiltonian @ hamiltonian, *observables], [vector])[0]
    assert np.allclose(
        [result.energy, result.variance, *result.values], [energy, square - energy**2, *values], 0, 1e-9
    )
    assert lowest - ROUNDING < result.energy
    assert result.converged == all("Not converged" not in each for each in result.warnings)
    assert not result.converged or result.energy - lowest < 1e-5 + 10 * result.variance
    check_is_canonical(state)


def check_is_canonical(state):
    for site, following in zip(state.sites, [*state.sites[1:], None], strict=True):
        weighted = site.schmidt[:, None, None] * site.tensor.dense()
        assert np.allclose(
            np.einsum("asb,csb->ac", weighted, weighted.conj()), np.diag(site.schmidt**2), 0, 1e-9
        )
        beyond = np.diag(following.schmidt**2) if following else 1
        assert np.allclose(np.einsum("asb,asc->bc", weighted, weighted.conj()), beyond, 0, 1e-9)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    total = Counter()
    for seed in range(*map(int, sys.argv[1:])):
        for check in check_evolution, check_ground_state:
            try:
                total += (found := check(seed))
                assert not found["beyond"], found
            except AssertionError as error:
                print(
                    check.__name__,
                    seed,
                    "line",
                    error.__traceback__.tb_next and error.__traceback__.tb_next.tb_lineno,
                    error,
                    flush=True,
                )
    print(dict(total))
