"""One run at the best threshold, against the least cap with the same error, on quenches that grow to the end.

    python -m benchmarks.threshold [--seed N] [--only hubbard xxz] [--against PYTHON] [--quick]

Each quench runs once at its cap, and then at thresholds until two of them enclose that run's error: the worst
of all Z, ZZ and XX at the end, against exact values. The threshold's figures are interpolated between those.
Each run has one core and a process of its own, and they go side by side. With `--against`, the capped runs
are those of that Python's bondchain, which may be release 0.3. A run that is far off fails the benchmark.
On 32 cores, `strong` takes about seven minutes, and all the others together three.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Semaphore
from typing import NamedTuple

import numpy as np

from benchmarks.growing_quenches import FAMILIES

MOST_ERROR = 0.02  # The caps leave about 1e-3.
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


def compare(name: str, options: argparse.Namespace, cores: Semaphore) -> tuple[Run, Run]:
    _, make, step_count, cap, threshold = FAMILIES[name]
    if options.quick:
        step_count, cap = round(QUICK_STEPS * step_count), round(QUICK_CAP * cap)
        threshold *= QUICK_THRESHOLD
    circuit = make(step_count, options.seed)
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(4) as pool:
        (path := Path(folder, "circuit.qasm")).write_text(circuit.qasm)

        def solve() -> dict[str, float]:
            with cores:
                return circuit.exact_values()

        def run(python: str, setting: float, **settings: float) -> Run:
            asked = json.dumps([str(path), f"{path}.{setting}", settings, circuit.names])
            with cores:
                found = subprocess.check_output([python, "-c", ONE_RUN], input=asked, text=True, cwd=folder)
            values, *costs = json.loads(found)
            return Run(setting, max(abs(values[key] - exact.result()[key]) for key in values), *costs)

        def run_at(threshold: float) -> Run:
            return run(sys.executable, threshold, max_bond=2**20, threshold=threshold)

        capped, exact = pool.submit(run, options.against, cap, max_bond=cap), pool.submit(solve)
        runs = list(pool.map(run_at, [threshold * STRIDE**0.5, threshold / STRIDE**0.5]))
        error = capped.result().error
        while len(runs) < MOST_THRESHOLDS and len({each.error < error for each in runs}) == 1:
            nearest = min(runs, key=lambda run: abs(np.log(run.error / error)))  # The error goes as its root.
            beyond = STRIDE ** (0.5 if nearest.error < error else -0.5)
            runs.append(run_at(nearest.setting * (error / nearest.error) ** 2 * beyond))
    return capped.result(), at_error(runs, error)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--only", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--against", type=os.path.abspath, default=sys.executable, metavar="PYTHON")
    parser.add_argument("--quick", action="store_true", help="at small bonds, only to see that it works")
    options = parser.parse_args()
    cores, gains = Semaphore(len(os.sched_getaffinity(0))), []
    print(f"Seed {options.seed}. Each pair of figures is the cap's, and then the threshold's.\n")
    print(
        "| Quench | Symmetry | Error | Threshold | Largest bond | CPU s | Longest chain, s | Peak state, MB |"
    )
    print("|---" * 8 + "|")
    with ThreadPoolExecutor(len(options.only)) as pool:
        found = pool.map(lambda name: compare(name, options, cores), options.only)
        for name, (capped, best) in zip(options.only, found, strict=True):
            pairs = np.array([capped[2:5], best[2:5]]).T / [[1], [1], [1e6]]
            gains.append(pairs[:, 0] / pairs[:, 1])
            cells = [name, FAMILIES[name].symmetry, f"{capped.error:.1e}", f"{best.setting:.1e}"]
            cells += [f"{capped.bond:,.0f}, {best.bond:,.0f}"]
            cells += [f"{before:.3g}, {after:.3g}: **{before / after:.1f}**" for before, after in pairs]
            print("|", " | ".join(cells), "|", flush=True)
            if capped.error > MOST_ERROR:
                sys.exit(f"{name} is far off.")
    for label, row in (
        ("Geometric mean", np.exp(np.log(gains).mean(axis=0))),
        ("Least", np.min(gains, axis=0)),
    ):
        print(f"| {label} | | | | |", " | ".join(f"**{gain:.1f}**" for gain in row), "|")


if __name__ == "__main__":
    main()
