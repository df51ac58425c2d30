"""Hold the estimates of linear responses against exact answers: a run at +g, less one at -g or at 0.

    python -m benchmarks.calibration.responses [--seeds 24] [--first-seed N]

In most families g is a weak gate on two qubits, which all rungs may drop. In the last two it is a field,
and the errors of the two runs should cancel. Each pair has a threshold, two caps or a tolerance.
"""

import argparse
import os
import sys
import warnings
import zlib
from concurrent.futures import ProcessPoolExecutor
from typing import Any
from unittest.mock import patch

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

import bondchain
from benchmarks.calibration.traps import spread_evenly

QUBITS, MIDDLE = 12, 5
FAMILIES = "ising link", "xxz link", "link that is closed late", "ring", "distant pair", "kick", "field"
DISTANT_PAIRS = {"ring": (0, QUBITS - 1), "distant pair": (2, 8)}
NEGLIGIBLE = 1e-9  # A response is small, and so are its errors.
LEAST_COVERAGE, MOST_MISS = 0.98, 3


def circuit_of(family: str, g: float, step_count: int) -> QuantumCircuit:
    circuit, is_xxz = QuantumCircuit(QUBITS), family in ("xxz link", "kick")
    if is_xxz:
        circuit.x(range(0, QUBITS, 2))
    for step in range(step_count):
        has_link = "link" in family and not ("late" in family and step >= step_count - 3)
        if not is_xxz:
            circuit.rx(0.42, range(QUBITS))
            circuit.rz(0.2, range(QUBITS))
        for left in [*range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2)]:
            share = g if has_link and left == MIDDLE else 1
            for gate in (circuit.rxx, circuit.ryy) if is_xxz else ():
                gate(0.35 * share, left, left + 1)
            circuit.rzz((0.3 if is_xxz else 0.8) * share, left, left + 1)
        if family in DISTANT_PAIRS:
            circuit.rzz(0.8 * g, *DISTANT_PAIRS[family])
        if family == "field" or (family == "kick" and step == 1):
            circuit.rz(g, MIDDLE + 1)
    return circuit


def misses(family: str, seed: int) -> np.ndarray:
    """Each error that is not negligible, in estimates."""
    rng = np.random.default_rng([seed, zlib.crc32(family.encode())])
    g, step_count = spread_evenly(rng, 1e-6, 1e-2), int(rng.integers(6, 20))
    pairs = [(MIDDLE, MIDDLE + 1), (MIDDLE - 1, MIDDLE + 2), DISTANT_PAIRS.get(family, (2, 3))]
    terms = [(p + q, pair, 1) for pair in pairs for p in "XYZ" for q in "XYZ"]
    terms += [(letter, (qubit,), 1) for letter in "XZ" for qubit in (0, 3, MIDDLE, MIDDLE + 1)]
    operators = [SparsePauliOp.from_sparse_list([term], QUBITS) for term in terms]
    ways: list[dict[str, Any]] = [
        {"threshold": spread_evenly(rng, 1e-8, 1e-4), "error_bars": True},
        {"max_bond": int(rng.choice([8, 16, 24])), "error_bars": True},
        {"tolerance": spread_evenly(rng, 1e-4, 1e-2), "trust": "estimate"},
    ]
    circuits = [circuit_of(family, each, step_count) for each in (g, -g if seed % 4 else 0)]
    first, second = (
        np.array([state.expectation_value(each).real for each in operators])
        for state in map(Statevector, circuits)
    )
    with warnings.catch_warnings(action="ignore"), patch("bondchain.results.tolerance.CHEAP_S", 0):
        runs = [
            bondchain.run(each, observables=operators, threads=1, progress=False, **ways[seed % 3])
            for each in circuits
        ]
        found = bondchain.weighted_sum(runs, [1, -1])
    errors = abs(found.values - (first - second))
    return (errors / found.estimated_errors)[errors > NEGLIGIBLE]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=24, help="for each family")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    seeds, has_failed = range(options.first_seed, options.first_seed + options.seeds), False
    print("| Family | Values | Covered | Median estimate ÷ error | Worst miss, in estimates |")
    print("|---" * 5 + "|")
    with ProcessPoolExecutor(options.jobs) as pool:
        for family in FAMILIES:
            found = np.concatenate(list(pool.map(misses, [family] * len(seeds), seeds)))
            covered = np.mean(found <= 1)
            cells = f"{len(found):,}", f"{covered:.1%}", f"{1 / np.median(found):.0f}", f"{found.max():.2f}"
            print("|", " | ".join([family, *cells]), "|", flush=True)
            has_failed |= covered < LEAST_COVERAGE or found.max() > MOST_MISS
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
