"""Do runs with a tolerance keep their word, and what do they cost? Circuits are drawn afresh from a seed.

    python -m benchmarks.calibration.tolerance run --seed 1 --minutes 10 [--trust estimate] > trials.jsonl
    python -m benchmarks.calibration.tolerance score trials.jsonl

A `run` uses one core, so start several.

Each trial draws a tolerance and what to read. Its answer is held against a state vector or free fermions. Its
CPU time is compared with that of one plain run at the smallest cap that would have been enough, which only
somebody who knows the exact answer could choose.
"""

import argparse
import itertools
import json
import tempfile
import time
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import get_args

import numpy as np
from qiskit import QuantumCircuit

from benchmarks.calibration.exact import ORACLES, add_gates
from benchmarks.calibration.families import Family
from benchmarks.calibration.newest_families import SIXTH_TEST
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request, parse_observables
from bondchain.reference.loop import run_job, run_reference
from bondchain.results.fields import Trust
from bondchain.results.ladder import Ladder
from bondchain.results.policies import policy_for
from bondchain.results.result import Result

POINTS = 3
ROUNDS = 2  # Of trials on each circuit, whose exact values are costly.
PLAIN_CAPS = sorted({round(2 ** (step / 4)) for step in range(4, 41)})
FAMILIES = {name: family for name, family in SIXTH_TEST.items() if family.cutoff == 1e-14}


class Circuit:
    """One circuit of a family, with the exact values of its observables at each barrier."""

    def __init__(self, family: Family, rng: np.random.Generator, path: Path) -> None:
        self.size = n = min(family.qubits, 20 if family.oracle == "vector" else 40)
        steps = family.build(n, rng)
        steps = steps[: max(POINTS, round(len(steps) * rng.uniform(0.5, 1)))]
        ends = [len(steps) * point // POINTS for point in range(POINTS + 1)]
        stretches = [[gate for step in steps[a:b] for gate in step] for a, b in itertools.pairwise(ends)]
        circuit = QuantumCircuit(n)
        for gates in stretches:
            add_gates(circuit, gates)
            circuit.barrier()
        compile_circuit(circuit, path, CompileOptions(keep_barriers=True))
        self.program = Program(path.open("rb"))

        bonds = " + ".join(f"{1 / n!r} Z{i} Z{i + 1}" for i in range(n - 1))
        self.singles = [f"Z{i}" for i in range(n)]
        self.pairs = [f"{p}{i} {p}{i + 1}" for i in range(n // 4, 3 * n // 4) for p in "XZ"]
        self.everything = (*self.singles, *self.pairs, f"mean ZZ = {bonds}")
        sums = parse_observables(tuple(self.everything), n)
        self.exact: dict[str, list[float]] = {name: [] for name in sums}
        for oracle in map(cache, ORACLES[family.oracle](n, stretches)):
            for name, terms in sums.items():
                self.exact[name].append(sum(weight * oracle(string) for weight, string in terms))
        self.plain = cache(self._plain)

    def _plain(self, cap: int) -> Result:
        return run_reference(self.program, Truncation(cap), Request(self.everything, at_barriers=True))[0]

    def requests(self, rng: np.random.Generator) -> dict[str, Request]:
        return {
            "one qubit": Request((str(rng.choice(self.singles)),)),
            "one pair": Request((str(rng.choice(self.pairs)),)),
            "a sum": Request(self.everything[-1:]),
            "all Z and pairs": Request(self.everything[:-1]),
            "a series of all Z": Request(at_barriers=True),
        }

    def error(self, result: Result, request: Request) -> float:
        names = parse_observables(request.observables, self.size)
        if request.wants_series:
            found = [
                np.subtract(result.series.observables[name][-POINTS:], self.exact[name]) for name in names
            ]
            return float(np.abs(found).max())
        return max(abs(result.observables[name] - self.exact[name][-1]) for name in names)

    def smallest_enough(self, request: Request, tolerance: float, most: int) -> int | None:
        """The next cap must be enough too, or an error that passes through zero would count."""
        for cap, above in itertools.pairwise(cap for cap in PLAIN_CAPS if cap <= 1.2 * most):
            if all(self.error(self.plain(each), request) < tolerance for each in (cap, above)):
                return cap
        return None


def trials(circuit: Circuit, rng: np.random.Generator, max_bond: int, trust: Trust) -> Iterator[dict]:
    for kind, request in circuit.requests(rng).items():
        tolerance, began_s = float(10 ** rng.uniform(-5, -1.3)), time.process_time()
        ladder = Ladder((max_bond,), tolerance, trust)
        result, _ = run_job(circuit.program, policy_for(ladder, Truncation(max_bond)), request)
        trial = {"kind": kind, "tolerance": tolerance, "met": result.tolerance_met}
        trial |= {"cpu_s": time.process_time() - began_s, "error": circuit.error(result, request)}
        trial |= {"caps": [-rung.max_bond if rung.given_up else rung.max_bond for rung in result.rungs]}
        trial |= {"bars": [rung.largest_bar for rung in result.rungs]}
        trial["last_rung_share"] = result.timing.wall_s / sum(
            r.timing.wall_s for r in result.ladder or [result]
        )
        if result.tolerance_met and (cap := circuit.smallest_enough(request, tolerance, max_bond)):
            began_s = time.process_time()
            run_reference(circuit.program, Truncation(cap), request)
            trial |= {"enough_cap": cap, "enough_cpu_s": time.process_time() - began_s}
        yield trial


def run(seed: int, minutes: float, max_bond: int, trust: Trust) -> None:
    rng, deadline_s = np.random.default_rng(seed), time.monotonic() + 60 * minutes
    with tempfile.TemporaryDirectory() as folder:
        for name in itertools.cycle(rng.permutation(list(FAMILIES))):
            if time.monotonic() > deadline_s:
                return
            circuit = Circuit(FAMILIES[name], rng, Path(folder, "program"))
            for trial in (each for _ in range(ROUNDS) for each in trials(circuit, rng, max_bond, trust)):
                print(json.dumps({"family": str(name)} | trial), flush=True)


def score(paths: list[Path]) -> None:
    found = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    claims = [trial for trial in found if trial["met"]]
    wrong = [trial for trial in claims if trial["error"] > trial["tolerance"]]
    print(f"{len(found)} runs of {len({trial['family'] for trial in found})} families")
    print(f"{len(claims)} claimed success, and {len(wrong)} of those had missed their tolerance")
    for trial in wrong:
        print("  ", trial)
    print("smallest cap enough | runs | last cap over it | CPU time over it: median (quartiles), summed")
    for low, high in (1, 15), (16, 31), (32, 63), (64, 1024), (1, 1024):
        if own := [trial for trial in claims if low <= trial.get("enough_cap", 0) <= high]:
            caps = np.median([trial["caps"][-1] / trial["enough_cap"] for trial in own])
            ours, theirs = (np.array([trial[key] for trial in own]) for key in ("cpu_s", "enough_cpu_s"))
            first, median, third = np.percentile(ours / theirs, [25, 50, 75])
            times = f"{median:.1f} ({first:.1f} to {third:.1f}), {ours.sum() / theirs.sum():.1f}"
            print(f"{low} to {high} | {len(own)} | {caps:.2f} | {times}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("verb", choices=["run", "score"])
    parser.add_argument("files", nargs="*", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--max-bond", type=int, default=256)
    parser.add_argument("--trust", choices=get_args(Trust), default="bars")
    args = parser.parse_args()
    run(args.seed, args.minutes, args.max_bond, args.trust) if args.verb == "run" else score(args.files)


if __name__ == "__main__":
    main()
