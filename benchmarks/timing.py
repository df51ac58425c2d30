"""One round of a benchmark: make a circuit, run it in each way, and check each answer.

Every run goes through a command line, so any release can be timed, even one that lacks the circuit.

Bits do not depend on the layout, so an answer is checked by a run with other cuts, which must give the
same state digest. Where the exact answer is known, the error is recorded too. Other releases, settings
and simulators round and truncate differently, so for them we record how far they are from the first run.
"""

import json
import os
import platform
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np

from benchmarks import peers, workloads
from benchmarks.cases import Case
from benchmarks.free_fermions import exact_z

Result = dict[str, Any]  # As `--out` writes it.
Measures = dict[str, float]  # figures.py lists them.
Rival = TypeVar("Rival")  # A variant or a checkout.
# The run that checks an answer has the case's options without the first kind, and a variant's of the second.
LAYOUT_OPTIONS = re.compile(r"--(?:nodes|threads|machines)[ =]\d+|--no-balance")
ARITHMETIC_OPTIONS = re.compile(r"--(?:precision|update) \w+")


class UnknownOption(Exception):
    """An older release, or `submit`, cannot run this variant."""


def output_of(*command: object) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode == 2 and "No such option" in done.stderr:
        raise UnknownOption
    if done.returncode:
        raise RuntimeError(f"{shlex.join(done.args)} failed:\n{done.stderr}")
    return done.stdout.strip()


class Checkout(NamedTuple):
    python: tuple[str, ...]  # The command that starts its interpreter.
    commit: str

    @classmethod
    def of(cls, python: list[str]) -> "Checkout":
        folder = output_of(*python, "-c", "import bondchain; print(bondchain.__path__[0])")
        describe = ["git", "-C", folder, "describe", "--always", "--dirty", "--exclude=*"]
        commit = subprocess.run(describe, capture_output=True, text=True).stdout.strip()
        return cls(tuple(python), commit or "an unknown commit")

    def bondchain(self, *arguments: object) -> str:
        return output_of(*self.python, "-m", "bondchain.cli", *arguments)


class Place(NamedTuple):
    """Where the jobs run."""

    host: str  # A description of the hardware.
    cores: int  # In all.
    machines: int | None  # None on this host.
    checks_by_reference: bool

    @classmethod
    def of(cls, cluster: str | None, host: str | None, checks_by_reference: bool) -> "Place":
        if cluster:
            machines, cores = map(int, cluster.split("x"))
            return cls(host or f"machines of {cores} cores", machines * cores, machines, checks_by_reference)
        cores = len(os.sched_getaffinity(0))
        model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        described = f"{cores} cores of {model[1] if model else platform.machine()}"
        if link := os.environ.get("BONDCHAIN_LINK"):
            described += f", BONDCHAIN_LINK={link}"
        return cls(host or described, cores, None, checks_by_reference)


class Round:
    def __init__(self, case: Case, seed: int, place: Place, folder: Path) -> None:
        self._case, self._seed, self._place, self._out = case, seed, place, folder / "result.json"
        recipe = case.workload, case.qubits, case.layers, seed
        self._circuit = workloads.write(folder / "circuit.qasm", *recipe)
        self._exact_z = exact_z(*recipe) if case.workload in workloads.EXACTLY_SOLVED else None
        self._cutoff = f"--cutoff {case.cutoff}" if case.cutoff else ""
        self._right_digests: dict[tuple[Checkout, str], str] = {}  # By the options that decide the bits.

    def run(self, checkouts: list[Checkout]) -> Iterator[tuple[Checkout, str, Measures]]:
        """Give the measures of each variant on each checkout. The first checkout is this one."""
        cores, first = self._place.cores, None
        variants = [each.format(cores=cores, quarter=max(1, cores // 4)) for each in self._case.variants]
        results = {variant: dict(self._results(variant, checkouts)) for variant in self._in_turn(variants)}
        for variant in variants:
            for checkout in filter(results[variant].__contains__, checkouts):
                result = results[variant][checkout]
                if variant not in peers.PEERS:
                    self._check(checkout, f"{self._case.options} {variant}", result)
                first = first or result
                yield checkout, variant, self._measures(result, first)

    def _in_turn(self, rivals: list[Rival]) -> list[Rival]:
        """The first run of a circuit tends to be the slowest, so every other round goes backwards."""
        return rivals if self._seed % 2 == 0 else rivals[::-1]

    def _results(self, variant: str, checkouts: list[Checkout]) -> Iterator[tuple[Checkout, Result]]:
        if variant in peers.PEERS:
            try:
                yield checkouts[0], self._run_peer(variant)
            except RuntimeError as crash:
                print(f"Left out: {crash}", file=sys.stderr)
            return
        options = f"{self._case.options} {variant}"
        for checkout in self._in_turn(checkouts):
            try:
                result = self._run_job(checkout, options)
            except UnknownOption:
                print(f"Left out: {options.strip()} is refused at {checkout.commit}", file=sys.stderr)
            else:
                is_also_the_check = self._place.machines and options.strip() == "--no-balance"
                if is_also_the_check and not self._place.checks_by_reference:
                    self._right_digests[checkout, ""] = result["state_digest"]
                yield checkout, result

    def _run_job(self, checkout: Checkout, options: str, command: str = "") -> Result:
        job = [self._circuit, *shlex.split(f"--max-bond {self._case.max_bond} {self._cutoff} {options}")]
        began_s = time.monotonic()
        if self._place.machines and not command:
            run = checkout.bondchain("submit", *job).split()[-1]
            checkout.bondchain("result", run, "--wait", "--out", self._out)
        else:
            checkout.bondchain(command or "run", *job, "--out", self._out)
        wall_s, result = time.monotonic() - began_s, json.loads(self._out.read_text())
        result["timing"]["wall_s"] = wall_s  # Its own figure leaves out starting and stopping.
        return result

    def _run_peer(self, peer: str) -> Result:
        began_s, options = time.monotonic(), [self._case.max_bond, *self._cutoff.split()]
        found = json.loads(output_of(sys.executable, peers.__file__, peer, self._circuit, *options))
        return {
            "timing": {"wall_s": time.monotonic() - began_s, "gates_s": found["seconds"]},
            "observables": {f"Z{qubit}": value for qubit, value in enumerate(found["z"])},
        }

    def _check(self, checkout: Checkout, options: str, result: Result) -> None:
        if self._case.tolerance:
            is_right = self._worst_error(result) <= self._case.tolerance
        else:
            key = checkout, " ".join(ARITHMETIC_OPTIONS.findall(options))
            if key not in self._right_digests:
                self._right_digests[key] = self._run_with_other_cuts(*key)["state_digest"]
            is_right = result["state_digest"] == self._right_digests[key]
        if not is_right:
            sys.exit(f"WRONG ANSWER from {checkout.commit}: {self._case}, seed {self._seed}, {options}")

    def _run_with_other_cuts(self, checkout: Checkout, options: str) -> Result:
        options = f"{LAYOUT_OPTIONS.sub('', self._case.options)} {options} --observe Z0"
        if self._place.checks_by_reference:
            return self._run_job(checkout, options, "reference")
        if not self._place.machines:
            options += f" --nodes 2 --threads {max(1, self._place.cores // 2)}"
        return self._run_job(checkout, f"{options} --no-balance")

    def _worst_error(self, result: Result) -> float:
        exact = {f"Z{qubit}": value for qubit, value in enumerate(self._exact_z)}
        return _largest_difference(result["observables"], exact)

    def _measures(self, result: Result, first: Result) -> Measures:
        timing = result["timing"]
        measures = {key: value for key, value in timing.items() if key.endswith("_s")}
        measures["times_first"] = timing["gates_s"] / first["timing"]["gates_s"]
        measures["z_difference"] = _largest_difference(result["observables"], first["observables"])
        if "state_digest" in result:  # Other simulators say no more.
            measures["bound_s"] = max(timing["kernel_cpu_s"] / self._place.cores, timing["critical_path_s"])
            measures["times_bound"] = timing["gates_s"] / measures["bound_s"]
            measures["layouts"] = result["counts"]["layout_epochs"]
            measures["restarts"] = result["counts"]["restarts"]
        if self._exact_z is not None:
            measures["z_error"] = self._worst_error(result)
        return {key: value for key, value in measures.items() if not np.isnan(value)}


def _largest_difference(values: dict[str, float], others: dict[str, float]) -> float:
    """Among the observables that both have. Not a number if there are none."""
    differences = [abs(values[name] - others[name]) for name in values.keys() & others.keys()]
    return float(np.max(differences)) if differences else np.nan
