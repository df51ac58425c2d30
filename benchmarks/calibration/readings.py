"""Hold the local reading against the traversal, and its bars and estimates against exact answers.

    python -m benchmarks.calibration.readings [FAMILY ...]

Each family runs at a few caps, once for each way of reading. The table gives the root-mean-square error of
the local values over that of the traversed ones, as a geometric mean over the caps. `regions` are the sums of
Z from the left end to each qubit, as a user would add them up. It fails if a limit below is passed.
"""

import argparse
import dataclasses
import os
import sys
import warnings
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.calibration import scoring
from benchmarks.calibration.__main__ import SETS
from benchmarks.calibration.collect import ladders_of, request_for
from benchmarks.calibration.families import Family, Steps
from bondchain.readout.plan import LOCAL_SPAN
from bondchain.readout.request import Request, parse_observable

FAMILIES = {
    name: family
    for families in SETS.values()
    for name, family in families.items()
    if family.oracle != "published" and min(family.caps) <= 32
}
MOST_QUBITS = {"vector": 16, "fermions": 300}
HEAVY_HEX_QUBITS = 21  # That lattice comes in one size.
KINDS = "one qubit", "pairs", "strings", "sums", "regions"
MOST_MEAN_RATIO, MOST_RATIO = 0.8, 1.25  # For one qubit: over all families, and in any one.
MOST_CHARGE_RATIO = 2.0  # For regions, in a family that conserves a count.
LEAST_COVERAGE = 0.998  # Of the estimates. Every bar must hold.


class Figures(NamedTuple):
    ratios: np.ndarray  # By kind. NaN where neither reading has an error.
    conserves_count: bool
    value_count: int
    covered_count: int  # By their estimates.
    worst_in_bars: float


def local_case(name: str, seed: int = 0) -> tuple[Family, Steps, Request]:
    """The family at a small size, one of its circuits, and the values that can be read locally."""
    family = FAMILIES[name]
    n = min(family.qubits, MOST_QUBITS[family.oracle]) if family.qubits != HEAVY_HEX_QUBITS else family.qubits
    caps = [cap for cap in (8, 16, 32, 64) if min(family.caps) <= cap <= (64 if n <= 220 else 32)]
    family = dataclasses.replace(
        family, qubits=n, caps=caps, points=4 if family.points == 8 else family.points
    )
    rng = np.random.default_rng([seed, zlib.crc32(name.encode())])
    steps, request = family.build(n, rng), request_for(family, rng)

    def span(text: str) -> int:
        return max(string[-1][0] - string[0][0] for _, string in parse_observable(text.split("=")[1], n))

    texts = tuple(text for text in request.observables if span(text) <= LOCAL_SPAN)
    return family, steps, replace(request, observables=texts, correlations=())


def measure(name: str, threshold: float) -> Figures:
    warnings.simplefilter("ignore")
    family, steps, request = local_case(name)
    local, traversed = ladders_of(
        name, family, steps, [request, replace(request, exact_readout=True)], threshold=threshold
    )
    names = [each.split() for each in local.exact_observables]
    columns = [
        [at for at, (first, *rest) in enumerate(names) if first == kind and length in (None, len(rest))]
        for kind, length in [("local", 1), ("local", 2), ("string", None), ("sum", None)]
    ]
    of_z = [at for at in columns[0] if names[at][1].startswith("Z")]

    def sizes(errors: np.ndarray) -> np.ndarray:
        parts = [*(errors[:, own] for own in columns), errors[:, of_z].cumsum(axis=1)]
        return np.array([np.sqrt(np.mean(part**2)) for part in parts])

    own, other = (
        np.array([sizes(scoring.errors_of(ladder, rung)) for rung in ladder.rungs])
        for ladder in (local, traversed)
    )
    logs = np.log(np.maximum(own, scoring.NEGLIGIBLE) / np.maximum(other, scoring.NEGLIGIBLE))
    ratios = np.exp(np.nanmean(np.where(np.maximum(own, other) > scoring.NEGLIGIBLE, logs, np.nan), axis=0))
    conserves_count = any(charge.group == "U(1)" for charge in local.rungs[0].symmetry.charges)
    if len(family.caps) < 2:
        return Figures(ratios, conserves_count, 0, 0, 0.0)
    cases = scoring.cases_of(local)
    in_bars = np.nan_to_num(cases.error / cases.bar).max(initial=0)
    return Figures(
        ratios, conserves_count, len(cases.error), int(np.sum(cases.error <= cases.estimate)), in_bars
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("families", nargs="*", default=list(FAMILIES))
    parser.add_argument("--threshold", type=float, default=0.0)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options, found = parser.parse_args(), []
    print("| Family |", " | ".join(KINDS), "| Estimates cover | Worst error, in bars |\n" + "|---" * 8 + "|")

    def show(label: str, ratios: np.ndarray, figures: list[Figures]) -> float:
        missed_count = sum(each.value_count - each.covered_count for each in figures)
        coverage = 1 - missed_count / max(1, sum(each.value_count for each in figures))
        cells = [f"{ratio:.2f}" for ratio in ratios]
        cells += f"{coverage:.2%}", f"{max(each.worst_in_bars for each in figures):.2f}"
        print("|", " | ".join([label, *cells]), "|", flush=True)
        return coverage

    with ProcessPoolExecutor(options.jobs) as pool:
        for name, figures in zip(
            options.families,
            pool.map(partial(measure, threshold=options.threshold), options.families),
            strict=True,
        ):
            found.append(figures)
            show(
                name.replace("_", " ") + ", with a count" * figures.conserves_count, figures.ratios, [figures]
            )
    ratios = np.array([each.ratios for each in found])
    means, worst = np.exp(np.nanmean(np.log(ratios), axis=0)), np.nanmax(ratios, axis=0)
    coverage = show("geometric mean", means, found)
    show("worst", worst, found)
    failures = {
        "single qubits are less accurate than they should be": means[0] > MOST_MEAN_RATIO
        or worst[0] > MOST_RATIO,
        "a transported charge is too far off": any(
            each.conserves_count and each.ratios[-1] > MOST_CHARGE_RATIO for each in found
        ),
        "the estimates cover too few values": coverage < LEAST_COVERAGE,
        "a bar does not hold": any(each.worst_in_bars > 1 for each in found),
    }
    sys.exit("; ".join(text for text, has_failed in failures.items() if has_failed) or None)


if __name__ == "__main__":
    main()
