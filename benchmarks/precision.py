"""What single precision does to answers, beside what halving the bond cap does. Prints a Markdown table.

    precision.py [--only ising lab] [--seed N]

Each circuit runs three times: with precision `auto`, with `double`, and with `double` at half the cap.
A shift is the largest change of any <X>, <Y>, <Z> or neighbouring <ZZ> against the second run. Where the
truth is known, the last columns have 1 - fidelity against a state vector, or the worst error of <Z> against
free fermions.
"""

import argparse
import random
import re
import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
import workloads
from free_fermions import errors, exact_z
from kernel import heading, row

from bondchain.circuit.isolated import compile_file
from bondchain.circuit.options import Options
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.reference import run_reference
from bondchain.mps.request import Request

LARGEST_STATE_VECTOR = 20  # Qubits.


class Case(NamedTuple):
    workload: str
    qubits: int
    layers: int
    cap: int
    step: float = 1.0  # Scales the angles of `ising` and `heisenberg`, for fine Trotter steps.
    cutoff: float = 1e-14


CASES = [
    *(Case("lab", 18, layers, 64) for layers in (7, 10)),  # The first has only just reached the cap.
    Case("lab", 24, 2000, 64),
    Case("distinct", 18, 24, 64),
    *(Case("ising", 18, layers, 64) for layers in (24, 30, 40)),
    *(Case("ising", 20, layers, 64, step=0.1) for layers in (300, 400, 1000)),
    Case("ising", 16, 6000, 48, step=0.01),
    *(Case("heisenberg", 20, layers, 160) for layers in (36, 44, 60)),
    Case("heisenberg", 20, 600, 128, step=0.1),
    Case("front", 40, 200, 128),
    Case("parity", 20, 24, 128),
    Case("fsim", 20, 16, 256),
    Case("hotspot", 100, 60, 128, cutoff=1e-10),
    Case("hopping", 1000, 32, 256),
    Case("echo", 40, 300, 256),
]


def infidelity(program, sites):
    exact, state = np.eye(1, 2**program.site_count, dtype=complex), np.ones(1)
    for _, bond, matrix in program.gates():
        exact = matrix @ exact.reshape(2**bond, 4, -1)
    for site in sites:
        state = np.tensordot(state, site.tensor.dense(), 1)
    exact, state = (vector.ravel() / np.linalg.norm(vector) for vector in (exact, state))
    return np.linalg.norm(state - exact * np.vdot(exact, state)) ** 2


def compare(case, program, seed):
    def run(cap, precision):
        return run_reference(program, Truncation(cap, case.cutoff, precision), Request(names))

    def shift(result):
        return max(abs(result.observables[name] - double.observables[name]) for name in names)

    def true_error(result, sites):
        if case.workload in workloads.FREE_FERMIONS:
            return f"{errors(result.observables, exact_z(*case[:3], seed))['worst_error']:.5e}"
        is_small = case.qubits <= LARGEST_STATE_VECTOR and case.layers <= 100
        return f"{infidelity(program, sites):.5e}" if is_small else ""

    names = tuple(f"{pauli}{qubit}" for pauli in "XYZ" for qubit in range(case.qubits))
    names += tuple(f"Z{qubit} Z{qubit + 1}" for qubit in range(case.qubits - 1))
    (auto, auto_sites), (double, double_sites) = run(case.cap, "auto"), run(case.cap, "double")
    halved, _ = run(case.cap // 2, "double")
    return (
        f"{auto.counts.single_precision_gates / auto.gate_count:.0%}",
        int(sum(site.single_precision_misses for site in auto_sites)),
        f"{double.timing.kernel_cpu_s / auto.timing.kernel_cpu_s:.2f}",
        *(f"{value:.1e}" for value in (double.truncation_error, shift(auto), shift(halved))),
        true_error(auto, auto_sites),
        true_error(double, double_sites),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", nargs="+", default=workloads.NAMES)
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    options = parser.parse_args()
    heading(
        *("circuit", "qubits", "layers", "cap", "step", "single", "vain tries", "speed", "discarded"),
        *("shift", "at half the cap", "true error", "in double"),
    )
    for case in (case for case in CASES if case.workload in options.only):
        with tempfile.TemporaryDirectory() as folder:
            source = workloads.write(Path(folder, "circuit.qasm"), *case[:3], options.seed)
            if case.step != 1:
                source.write_text(re.sub(r"\((0\.\d+)\) q", rf"(\1*{case.step}) q", source.read_text()))
            compile_file(source, Path(folder, "program"), Options())
            with Path(folder, "program").open("rb") as file:
                row(*case[:5], *compare(case, Program(file), options.seed))


if __name__ == "__main__":
    main()
