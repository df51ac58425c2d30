"""Does a climb ever claim a tolerance that it has missed?

    python -m benchmarks.calibration.climbs [--seeds 20] [--first-seed N] [--only FAMILY ...] [--trust bars]

The circuits are the search's traps, those of climb_traps.py, and shortened ones of the hard and the everyday
families. Each climbs to a drawn tolerance for all its values. Its worst value is then asked for alone, with a
tolerance that it had missed. The seed also decides whether it is read locally, whether its limit binds, and
whether it starts from a saved state or has a series, whose first points may hold though the last miss.
A false claim fails the benchmark, but for those of estimates in the families that are tuned against them.

Small circuits are cheap, and so climb to their worst case. With `--dear` they go by the rule of large ones.
"""

import argparse
import os
import sys
import tempfile
import time
import warnings
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec import structs

import bondchain
from benchmarks.calibration import climb_traps, hard_families, later_families, newest_families, traps
from benchmarks.calibration.exact import ORACLES
from benchmarks.calibration.families import PAULIS, Family, Random
from benchmarks.calibration.hard_families import CX
from benchmarks.calibration.scoring import NEGLIGIBLE
from benchmarks.calibration.search import circuit_of, strings_of, text_of
from benchmarks.calibration.traps import Trap, some_pairs, spread_evenly
from bondchain.frontend.job import compile_job
from bondchain.frontend.run import describe_job
from bondchain.mps.program import Program
from bondchain.reference.loop import run_job
from bondchain.results.policies import policy_for
from bondchain.results.result import Result, Series
from bondchain.results.tolerance import CHEAP_S

WIDE_LIMIT = 1024
SERIES_AT = 0.4, 0.55, 0.7, 0.85, 1  # Shares of the gates.


def shortened(family: Family, rng: Random) -> Trap:
    n = min(family.qubits, 16 if family.oracle == "vector" else 32)
    steps = family.build(n, rng)
    steps = steps[: max(10, round(len(steps) * rng.uniform(0.15, 0.5)))]
    sums = [[((qubit, "Z"),) for qubit in range(n // 2)], [((q, "Z"), (q + 1, "Z")) for q in range(n - 1)]]
    gates = [gate for step in steps for gate in step]
    return Trap(n, gates, (8, 16), family.oracle, some_pairs(n, rng), {"cutoff": family.cutoff}, sums=sums)


_OF_CALIBRATION = hard_families.TUNING | hard_families.THIRD_TEST | later_families.HELD_OUT
_OF_CALIBRATION |= newest_families.NEWEST
FAMILIES: dict[str, Callable[[Random], Trap]] = {
    **traps.FAMILIES,
    **climb_traps.FAMILIES,
    **{name: partial(shortened, each) for name, each in _OF_CALIBRATION.items() if each.oracle in ORACLES},
    **climb_traps.TUNED,
}


class OutOfTime(Exception):
    pass


class Finding(NamedTuple):
    climb_count: int
    claims: list[float]  # For each tolerance that was met: the worst error, in tolerances.
    worst_in_bars: float  # Of any value at any rung.
    has_single_precision: bool
    in_estimates: np.ndarray  # The errors of the first climb's values, unless they are negligible.
    gate_s: float  # The time of its gates, at all rungs.


def climb(circuit: Any, limit: int, texts: list[str], limit_s: float, **options: Any) -> Result:
    """On this core, as `bondchain reference` does it."""

    def check_time(*_: object) -> None:
        if time.process_time() > end_s:
            raise OutOfTime

    job = describe_job(circuit, limit, [f"o{at} = {text}" for at, text in enumerate(texts)], None, **options)
    with tempfile.TemporaryDirectory() as folder:
        compile_job(job, path := Path(folder, "program"))
        with path.open("rb") as file:
            program, end_s = Program(file), time.process_time() + limit_s
            start = job.start_state.start_sites(program.header) if job.start_state else None
            policy = policy_for(job.ladder, job.truncation)
            request = (
                structs.replace(job.request, start_digest=job.start_survey.digest) if start else job.request
            )
            return run_job(program, policy, request, start=start, on_gate=check_time)[0]


def try_climbs(family: str, seed: int, trust: str, is_dear: bool, limit_s: float) -> Finding:
    rng = np.random.default_rng([seed, zlib.crc32(family.encode())])
    trap = FAMILIES[family](rng)
    if seed % 2:  # It is then read locally, unless it has long strings.
        trap = replace(trap, distant_pairs=[])
    if seed % 5 == 4 and not trap.saved_after and trap.oracle == "vector":
        trap = replace(trap, saved_after=len(trap.gates) // 2, caps=(64, 128))
    later = trap.gates[round(SERIES_AT[0] * len(trap.gates)) :] if trap.oracle == "fermions" else []
    is_prepared_late = any(np.array_equal(matrix, each) for _, matrix in later for each in (CX, PAULIS["X"]))
    has_series = seed % 6 in (0, 5) and not (trap.saved_after or is_prepared_late)
    limit = int(spread_evenly(rng, *(32, 512) if has_series else (4, 128))) if seed % 3 == 2 else WIDE_LIMIT
    ends = [round(share * len(trap.gates)) for share in SERIES_AT[0 if has_series else -1 :]]
    sums = [[string] for string in strings_of(trap)] + trap.sums
    oracles = ORACLES[trap.oracle](
        trap.qubits, [trap.gates[first:end] for first, end in pairwise([0, *ends])]
    )
    texts = [" + ".join(text_of(string, trap) for string in terms).replace("+ -", "- ") for terms in sums]
    exact = np.array([[sum(map(oracle, terms)) for terms in sums] for oracle in oracles])
    options: dict[str, Any] = {"keep_order": True, "at_barriers": has_series} | trap.options
    if trap.saved_after:
        first = circuit_of(trap, trap.gates[: trap.saved_after], True)
        state = bondchain.run(first, trap.caps[0], "Z0", keep_state=True, progress=False, **options).state
        if trap.is_imported:
            state = bondchain.State.from_arrays([site.tensor.dense() for site in state.sites])
        options["start_state"] = state
    circuit = circuit_of(trap, trap.gates[trap.saved_after : ends[0]], not trap.saved_after)
    for first, end in pairwise(ends):
        circuit.barrier()
        circuit.compose(circuit_of(trap, trap.gates[first:end], False), inplace=True)

    claims, rungs, has_single, gate_s = [], [], False, 0.0
    asked, tolerance = np.arange(len(texts) if seed % 4 < 2 else len(texts) - len(trap.sums)), 0.0
    for _ in range(2):
        tolerance = tolerance or spread_evenly(rng, 1e-5, 3e-2)
        try:
            with patch("bondchain.results.tolerance.CHEAP_S", 0 if is_dear else CHEAP_S):
                own = [texts[at] for at in asked]
                result = climb(circuit, limit, own, limit_s, tolerance=tolerance, trust=trust, **options)
        except OutOfTime:
            break
        read = (each.series or each for each in result.ladder or [result])
        rungs.append([(each, abs(each.values - exact[:, asked])) for each in read])
        last, errors = rungs[-1][-1]
        if result.tolerance_met:
            claims.append(errors.max() / tolerance)
        elif (until := result.tolerance_met_until) is not None:
            claims.append(errors[last.layers <= until].max() / tolerance)
        gate_s = gate_s or sum(each.timing.kernel_cpu_s for each in result.ladder or [result])
        has_single |= any(each.counts.single_precision_gates for each in result.ladder or [result])
        # The value and the rung at which the estimates came nearest to being fooled.
        each, errors = max(rungs[-1], key=lambda rung: _in_estimates(*rung).max())
        point, worst = np.unravel_index(_in_estimates(each, errors).argmax(), errors.shape)
        if errors[point, worst] < NEGLIGIBLE:
            break
        asked, tolerance = asked[[worst]], errors[point, worst] * rng.uniform(0.5, 1)
    every = [rung for own in rungs for rung in own]
    in_bars = (np.nan_to_num(errors * (errors > NEGLIGIBLE) / each.errors).max() for each, errors in every)
    in_estimates = _in_estimates(*rungs[0][-1]) if rungs else np.zeros(0)
    in_estimates = in_estimates[in_estimates > 0]
    return Finding(len(rungs), claims, max(in_bars, default=0), has_single, in_estimates, gate_s)


def _in_estimates(read: Result | Series, errors: np.ndarray) -> np.ndarray:
    return np.nan_to_num(errors * (errors > NEGLIGIBLE) / read.estimated_errors)


def _quietly(*arguments: Any, **keywords: Any) -> Finding:
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        return try_climbs(*arguments, **keywords)


def report(family: str, findings: dict[int, Finding], trust: str) -> bool:
    """Print the family's row, and say whether it passed."""
    found = findings.values()
    claims, in_bars = (
        [miss for each in found for miss in each.claims],
        max(each.worst_in_bars for each in found),
    )
    fooled = [seed for seed, each in findings.items() if max(each.claims, default=0) > 1]
    cells = [family.replace("_", " "), len(found), sum(not each.climb_count for each in found)]
    cells += [sum(each.has_single_precision for each in found), sum(each.climb_count for each in found)]
    cells += [
        len(claims),
        sum(miss > 1 for miss in claims),
        f"{max(claims, default=0):.2f}",
        f"{in_bars:.2f}",
    ]
    misses = np.concatenate([each.in_estimates for each in found])
    cells += [f"{1 / np.median(misses):.0f}", f"{misses.max():.2f}"] if len(misses) else ["", ""]
    cells += [f"{sum(each.gate_s for each in found):.1f}"]
    print("|", " | ".join(map(str, [*cells, " ".join(map(str, fooled[:8]))])), "|", flush=True)
    return in_bars <= 1 and (not fooled or (trust == "estimate" and family in climb_traps.TUNED))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=20, help="for each family")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", nargs="+", choices=FAMILIES, default=list(FAMILIES), metavar="FAMILY")
    parser.add_argument("--trust", choices=["bars", "estimate"], default="estimate")
    parser.add_argument("--dear", action="store_true")
    parser.add_argument("--limit-s", type=float, default=10, help="of one climb")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    print(
        "| Family | Circuits | Out of time | With single precision | Climbs | Tolerances met | Met falsely "
        "| Worst error, in tolerances | Worst error, in bars | Median estimate ÷ error "
        "| Worst miss, in estimates | Seconds in gates | Seeds that fooled it |"
    )
    print("|---" * 13 + "|")
    attempt = partial(_quietly, trust=options.trust, is_dear=options.dear, limit_s=options.limit_s)
    with ProcessPoolExecutor(options.jobs) as pool:
        begun = {family: pool.map(attempt, [family] * len(seeds), seeds) for family in options.only}
        passed = [
            report(name, dict(zip(seeds, own, strict=True)), options.trust) for name, own in begun.items()
        ]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
