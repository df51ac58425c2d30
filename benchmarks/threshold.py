"""One run at the best threshold, against the least cap with the same error, on quenches that grow to the end.

    python -m benchmarks.threshold [--seeds N ...] [--only hubbard xxz] [--against PYTHON] [--race SECONDS]

Each quench runs once at its cap, and then at thresholds until two of them enclose that run's error: the worst
of all Z, ZZ and XX at the end, against exact values. The threshold's figures are interpolated between those.
A whole climb to 1e-3 by the estimates is held against the cap that would leave that error, going by the
thresholds' cost. Each run has one core and a process of its own, and they go side by side. With `--against`,
the capped runs are those of that Python's bondchain, which may be release 0.3. With `--race SECONDS` that one
climbs too, for at most so long. A run that is far off fails the benchmark. On 32 cores, `strong` takes about
seven minutes, and all the others together six for each seed.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import nullcontext, suppress
from multiprocessing import get_context
from pathlib import Path
from threading import Semaphore
from typing import NamedTuple

import numpy as np

from benchmarks.growing_quenches import FAMILIES

MOST_ERROR = 0.02  # The caps leave about 1e-3.
TOLERANCE, NEGLIGIBLE, KINDS = 1e-3, 1e-7, ("Z", "ZZ", "XX")
MOST_THRESHOLDS, STRIDE = 6, 3  # A third of the threshold leaves 0.6 of the error.
QUICK_STEPS, QUICK_CAP, QUICK_THRESHOLD = 0.5, 1 / 25, 1e4  # These multiply a family's own.

# This uses nothing that release 0.3 lacks, unless it is given a threshold.
ONE_RUN = """
import json, sys
from pathlib import Path
from bondchain.frontend.job import JobDescription, compile_job
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference

circuit, program, settings, names = json.load(sys.stdin)
job = JobDescription(Path(circuit), Truncation(**settings), Request(tuple(names)))
compile_job(job, Path(program))
sizes, bonds = [], []

def on_gate(_, sites):
    sizes.append(sum(site.tensor.data.nbytes for site in sites))
    bonds.append(max(len(site.schmidt) for site in sites))

result, _ = run_reference(Program(open(program, "rb")), job.truncation, job.request, on_gate=on_gate)
costs = result.timing.kernel_cpu_s, result.timing.critical_path_s, max(sizes), max(bonds)
json.dump([result.observables, *costs], sys.stdout)
"""
CLIMB = """
import json, sys
from pathlib import Path
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.options import make_job

circuit, tolerance, names = json.load(sys.stdin)
job = make_job(Path(circuit), 2**20, names, tolerance=tolerance, trust="estimate")
result = Execution(job, Display(quiet=True)).in_this_process()
cpu_s = sum(each.timing.kernel_cpu_s for each in result.ladder or [result])
json.dump([result.observables, result.error_estimates, cpu_s, result.tolerance_met], sys.stdout)
"""


class Climbed(NamedTuple):
    error: float
    cpu_s: float
    of_values: float  # The median estimate over the error.
    of_sums: float
    wall_s: float
    race: str = ""  # That of the other Python's climb.


class Run(NamedTuple):
    setting: float  # The cap, or the threshold.
    error: float
    cpu_s: float
    path_s: float  # The longest chain of gates.
    state_bytes: float  # At its peak.
    bond: float


def at_error(runs: list[Run], error: float) -> Run:
    """Between the two runs whose errors enclose this one, on logarithmic scales."""
    logs = np.log(sorted(runs, key=lambda run: run.error))
    if not logs[0, 1] <= np.log(error) <= logs[-1, 1]:
        raise ValueError(f"no two thresholds enclose the error {error:.1e}: {runs}")
    return Run(*np.exp([np.interp(np.log(error), logs[:, 1], column) for column in logs.T]))


def means_of(names: list[str]) -> dict[str, dict[str, float]]:
    """By name, the coefficients of some sums. The sizes of each one's add up to 1."""
    kinds = {kind: [each for each in names if "".join(filter(str.isalpha, each)) == kind] for kind in KINDS}
    sums = {f"mean {kind}": dict.fromkeys(own, 1.0) for kind, own in kinds.items() if kind != "Z"}
    sums["staggered"] = {each: (-1.0) ** at for at, each in enumerate(kinds["Z"])}
    sums["left half"] = dict.fromkeys(kinds["Z"][: len(kinds["Z"]) // 2], 1.0)
    return {name: {term: sign / len(own) for term, sign in own.items()} for name, own in sums.items()}


def compare(name: str, seed: int, options: argparse.Namespace, cores: Semaphore) -> tuple[Run, Run, Climbed]:
    _, make, step_count, cap, threshold = FAMILIES[name]
    if options.quick:
        step_count, cap = round(QUICK_STEPS * step_count), round(QUICK_CAP * cap)
        threshold *= QUICK_THRESHOLD
    circuit = make(step_count, seed)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(6) as pool:
        (path := Path(folder, "circuit.qasm")).write_text(circuit.qasm)

        def solve() -> dict[str, float]:
            with cores, ProcessPoolExecutor(1, get_context("spawn")) as apart:  # Aer would stall all threads.
                return apart.submit(circuit.exact_values).result()

        def run(python: str, setting: float, **settings: float) -> Run:
            asked = json.dumps([str(path), f"{path}.{setting}", settings, circuit.names])
            with cores:
                found = subprocess.check_output([python, "-c", ONE_RUN], input=asked, text=True, cwd=folder)
            values, *costs = json.loads(found)
            return Run(setting, max(abs(values[key] - exact.result()[key]) for key in values), *costs)

        def run_at(threshold: float) -> Run:
            return run(sys.executable, threshold, max_bond=2**20, threshold=threshold)

        sums, tolerance = means_of(circuit.names), TOLERANCE * (30 if options.quick else 1)
        texts = (" ".join(f"{c:+} {term}" for term, c in own.items()) for own in sums.values())
        goal = json.dumps([str(path), tolerance, circuit.names + list(map("{} = {}".format, sums, texts))])

        def timed_climb(python: str, most_s: float | None = None) -> tuple[str, float]:
            """What it printed, if it ended in time, and the seconds from the file to that."""
            with nullcontext() if most_s else cores:  # One that queued would hold up the whole table.
                began_s, found = time.monotonic(), ""
                with suppress(subprocess.TimeoutExpired):
                    found = subprocess.check_output(
                        [python, "-c", CLIMB], input=goal, text=True, cwd=folder, timeout=most_s
                    )
                return found, time.monotonic() - began_s

        def climb() -> Climbed:
            found, wall_s = timed_climb(sys.executable)
            (values, estimates, cpu_s, is_met), right = json.loads(found), exact.result()
            right = right | {
                key: sum(c * right[term] for term, c in own.items()) for key, own in sums.items()
            }
            errors = {key: abs(value - right[key]) for key, value in values.items()}
            if not is_met or max(errors.values()) > tolerance:
                sys.exit(f"{name} has missed its tolerance.")
            medians = (
                np.median(
                    [estimates[key] / errors[key] for key in keys if errors[key] > NEGLIGIBLE] or np.nan
                )
                for keys in (circuit.names, sums)
            )
            return Climbed(max(errors.values()), cpu_s, *medians, wall_s)

        rival = pool.submit(timed_climb, options.against, options.race) if options.race else None
        capped, exact = pool.submit(run, options.against, cap, max_bond=cap), pool.submit(solve)
        climbed = pool.submit(climb)
        runs = list(pool.map(run_at, [threshold * STRIDE**0.5, threshold / STRIDE**0.5]))
        error = capped.result().error
        while len(runs) < MOST_THRESHOLDS and len({each.error < error for each in runs}) == 1:
            nearest = min(runs, key=lambda run: abs(np.log(run.error / error)))  # The error goes as its root.
            beyond = STRIDE ** (0.5 if nearest.error < error else -0.5)
            runs.append(run_at(nearest.setting * (error / nearest.error) ** 2 * beyond))
    # The climb's time as it compares with this cap's, whose error is not the tolerance.
    _, log_errors, log_costs, *_ = np.log(runs).T
    for_tolerance = (error / TOLERANCE) ** np.clip(np.polyfit(log_errors, log_costs, 1)[0], -1.5, -0.5)
    scaled_s = climbed.result().cpu_s * (1 if options.quick else for_tolerance)
    found, wall_s = rival.result() if rival else ("", 0)
    race = f", {wall_s:.0f}" if found else f", over {options.race:.0f}" if rival else ""
    return capped.result(), at_error(runs, error), climbed.result()._replace(cpu_s=scaled_s, race=race)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[random.randrange(2**31)])
    parser.add_argument("--only", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--against", type=os.path.abspath, default=sys.executable, metavar="PYTHON")
    parser.add_argument("--race", type=float, metavar="SECONDS")
    parser.add_argument("--quick", action="store_true", help="at small bonds, only to see that it works")
    options = parser.parse_args()
    cases = [(name, seed) for seed in options.seeds for name in options.only]
    if (core_count := len(os.sched_getaffinity(0)) - bool(options.race) * len(cases)) < 1:
        parser.error("--race needs a core for each quench and seed, and at least one more.")
    cores, gains = Semaphore(core_count), []
    print(f"Seeds {options.seeds}. Each pair of figures is the cap's, and then the threshold's.\n")
    print(
        "| Quench | Error | Threshold | Largest bond | CPU s | Gain | ... in the longest chain "
        "| ... in the peak state | Climb ÷ cap | Its error | Estimate ÷ error | ... of sums | Wall s |"
    )
    print("|---" * 13 + "|")
    with ThreadPoolExecutor(len(cases)) as pool:
        found = pool.map(lambda case: compare(*case, options, cores), cases)
        for (name, _), (capped, best, climbed) in zip(cases, found, strict=True):
            gains.append([*np.divide(capped[2:5], best[2:5]), climbed.cpu_s / capped.cpu_s, *climbed[2:4]])
            cells = [
                name,
                f"{capped.error:.1e}",
                f"{best.setting:.1e}",
                f"{capped.bond:,.0f}, {best.bond:,.0f}",
            ]
            cells += [f"{capped.cpu_s:.3g}, {best.cpu_s:.3g}", *(f"{each:.2g}" for each in gains[-1][:4])]
            cells += [f"{climbed.error:.1e}", *(f"{each:.0f}" for each in climbed[2:4])]
            cells += [f"{climbed.wall_s:.0f}{climbed.race}"]
            print("|", " | ".join(cells), "|", flush=True)
            if capped.error > MOST_ERROR:
                sys.exit(f"{name} is far off.")
    means = np.exp(np.nanmean(np.log(gains), axis=0))
    for label, row in (
        ("Geometric mean", means),
        ("Least", np.nanmin(gains, 0)),
        ("Most", np.nanmax(gains, 0)),
    ):
        cells = [f"{each:.3g}" for each in row]
        print(f"| {label} | | | | |", " | ".join([*cells[:4], "", *cells[4:], ""]), "|")


if __name__ == "__main__":
    main()
