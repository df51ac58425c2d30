"""Hold the estimates of sums against exact answers: sums along the chain, and weighted sums of two runs.

    python -m benchmarks.calibration.sums [FAMILY ...]

The second run has one qubit flipped at the start, or one turned a little after the first step, or is another
circuit of the family. It fails if a limit below is passed, or a bar does not hold.
"""

import argparse
import os
import sys
import warnings
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from benchmarks.calibration import scoring
from benchmarks.calibration.collect import Ladder, ladders_of
from benchmarks.calibration.families import PAULIS, turn
from benchmarks.calibration.newest_families import NEWEST
from benchmarks.calibration.readings import FAMILIES, LEAST_COVERAGE, local_case
from bondchain import weighted_sum
from bondchain.frontend.run import as_ladder

MOST_MEDIAN = 20  # Of the estimate over the error, in one run. Differences miss that: see docs/accuracy.md.
ONE_RUN, SEVERAL_RUNS = "one run, sums", "all sums of two runs"


def ladders_for(name: str, threshold: float) -> dict[str, Ladder]:
    warnings.simplefilter("ignore")
    family, steps, request = local_case(name)
    middle = (family.qubits // 2,)
    circuits = {
        "plain": steps,
        "turned": [[*steps[0], (middle, turn(Z=0.1))], *steps[1:]],
        "another": local_case(name, seed=1)[1],
    }
    if len(steps[0][1][0]) == 1:  # The oracle knows a cat state by its first two gates.
        circuits["flipped"] = [[(middle, PAULIS["X"]), *steps[0]], *steps[1:]]
    return {
        kind: ladders_of(name, family, each, [request], threshold=threshold)[0]
        for kind, each in circuits.items()
    }


def outcomes(ladders: dict[str, Ladder]) -> dict[str, np.ndarray]:
    """For each kind of sum, three rows: errors, estimates and bars."""
    plain, found = ladders["plain"], {}
    is_sum = scoring.kinds_of(plain)[0] == "sum"
    weighings = {"one run": {"plain": 1}, "mean of two": {"plain": 0.5, "another": 0.5}}
    weighings |= {f"{kind} less plain": {kind: 1, "plain": -1} for kind in ladders.keys() - {"plain"}}
    for at in range(1, len(plain.rungs)):
        compared = {kind: as_ladder(each.rungs[at - 1 : at + 1]) for kind, each in ladders.items()}
        for label, weights in weighings.items():
            added = weighted_sum(map(compared.get, weights), [*weights.values()]).series
            exact = sum(
                w * scoring.columns(ladders[kind].exact_observables, {}) for kind, w in weights.items()
            )
            rows = np.array([abs(added.values - exact), added.estimated_errors, added.errors])
            for kind, chosen in ("sums", is_sum), ("single values", ~is_sum):
                own = rows[:, :, chosen].reshape(3, -1)
                found.setdefault(f"{label}, {kind}", []).append(own[:, own[0] > scoring.NEGLIGIBLE])
    return {label: np.hstack(parts) for label, parts in found.items()}


def measure(name: str, threshold: float) -> dict[str, np.ndarray]:
    return outcomes(ladders_for(name, threshold))


def judge(found: list[dict[str, np.ndarray]]) -> str | None:
    """Print the table, and say what has failed."""
    print(
        "| Values | Count | Covered | Median estimate ÷ error | Worst miss, in estimates |\n"
        + "|---" * 5
        + "|"
    )
    labels = sorted({label for each in found for label in each})
    rows = {label: np.hstack([each[label] for each in found if label in each]) for label in labels}
    of_several = [each for label, each in rows.items() if label.endswith("sums") and label != ONE_RUN]
    rows[SEVERAL_RUNS] = np.hstack(of_several)
    ratios = {label: estimates / errors for label, (errors, estimates, _) in rows.items()}
    for label, own in ratios.items():
        cells = f"{len(own):,}", f"{np.mean(own >= 1):.2%}", f"{np.median(own):.1f}", f"{1 / own.min():.1f}"
        print("|", " | ".join([label, *cells]), "|")
    failures = {
        "the estimates of sums cover too few": any(
            np.mean(ratios[label] >= 1) < LEAST_COVERAGE for label in (ONE_RUN, SEVERAL_RUNS)
        ),
        "the estimates of sums are too wide": np.median(ratios[ONE_RUN]) > MOST_MEDIAN,
        "a bar does not hold": any((errors > bars).any() for errors, _, bars in rows.values()),
    }
    return "; ".join(text for text, has_failed in failures.items() if has_failed) or None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("families", nargs="*", default=[name for name in NEWEST if name in FAMILIES])
    parser.add_argument("--threshold", type=float, default=0.0)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        sys.exit(judge(list(pool.map(partial(measure, threshold=options.threshold), options.families))))


if __name__ == "__main__":
    main()
