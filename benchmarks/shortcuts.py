"""Does a shortcut cost accuracy, at the depth and width of real runs? This is `make accuracy`.

    python -m benchmarks.shortcuts [--only steps echo] [--seed N] [--quick]

Each case has an exact answer. It runs with error bars: with no shortcut, with each one alone, and with all.
A run fails if its root-mean-square error is more than 1.5 times that of the run with none, or if its bars
miss clearly more of the exact values. Prints a Markdown table, and exits with 1 if any run failed.
"""

import argparse
import io
import os
import random
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy.linalg import expm
from scipy.stats import unitary_group

from benchmarks import workloads
from benchmarks.free_fermions import exact_z
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.mps.gate import Truncation
from bondchain.mps.native import single_threaded
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_job
from bondchain.results.ladder import Ladder
from bondchain.results.policies import policy_for

SHORTCUTS = ("single", "blocks", "local")
MOST_ERROR_RATIO = 1.5
MOST_EXTRA_MISSES = 0.05  # A share of the values.
USUAL_DRIFT = 1e-5  # Single precision may add this under a threshold. It is a tenth of the limit.
ROUNDING = 1e-11  # Errors are not compared below this.
X, Y, Z = PAULIS = np.array([[[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])

Gates = list[tuple[int, int, np.ndarray]]  # Each gate's layer, left qubit and matrix.


class Case(NamedTuple):
    name: str  # A workload, or one of OWN_CIRCUITS. All but free fermions must fit a state vector.
    qubits: int
    layers: int
    cap: int
    has_symmetry: bool = False
    cutoff: float = 1e-14
    threshold: float = 0.0


CASES = [
    Case("steps", 1500, 4000, 16),
    Case("steps", 1500, 600, 32),
    Case("steps_z2", 1500, 1000, 24, has_symmetry=True),
    Case("echo", 1500, 100, 64, has_symmetry=True),
    Case("hopping", 1500, 20, 96, has_symmetry=True),
    Case("steps", 48, 4000, 64),
    Case("steps_z2", 48, 4000, 48, has_symmetry=True),
    Case("steps_u1", 48, 4000, 64, has_symmetry=True),
    Case("echo", 40, 4000, 64, has_symmetry=True),
    Case("echo", 24, 400, 256, has_symmetry=True),
    Case("wide_steps", 20, 200, 256),
    Case("disordered", 18, 4000, 32, has_symmetry=True),
    Case("tilted", 16, 4000, 32),
    Case("tilted", 12, 4000, 64),  # The cap never cuts.
    *(Case("random_chain", 16, layers, 64) for layers in (200, 400, 4000)),
    *(Case("held", 14, layers, 32) for layers in (400, 4000, 16000)),
    Case("held", 14, 4000, 64, cutoff=1e-10),
    Case("rocked", 14, 4000, 64),  # Like `held`, with larger steps. Overlaps add up in its small bonds.
    Case("rocked", 16, 1000, 128),
    Case("hopping", 1500, 20, 4096, has_symmetry=True, threshold=1e-6),
    Case("steps", 48, 1000, 4096, threshold=1e-7),
    Case("tilted", 16, 4000, 4096, threshold=1e-8),
    Case("wide_steps", 20, 200, 4096, threshold=1e-8),
    Case("held", 14, 4000, 4096, threshold=1e-8),
]
QUICK_CASES = [
    Case("held", 14, 1000, 32),
    Case("steps", 20, 1000, 24),
    Case("echo", 16, 200, 48, has_symmetry=True),
    Case("steps_z2", 100, 200, 20, has_symmetry=True),
]


def tilted(qubits: int, layers: int, rng: np.random.Generator) -> Gates:
    """The Ising chain in a tilted field, which is neither free nor symmetric, in steps until time 5."""
    field = rng.uniform(0.45, 0.55) * X + rng.uniform(0.2, 0.3) * Z
    step = expm(-10j / layers * (np.kron(Z, Z) + np.kron(field, np.eye(2)) + np.kron(np.eye(2), field)))
    return [(layer, left, step) for layer in range(layers) for left in range(layer % 2, qubits - 1, 2)]


def random_chain(qubits: int, layers: int, rng: np.random.Generator) -> Gates:
    """Each bond has a random Hamiltonian of its own, in steps until time 6.

    The full update's error is about as small as its discarded weight here, so any first-order effect shows.
    """
    terms = rng.normal(size=(qubits - 1, 4, 8)).view(complex)
    steps = [expm(-2j / layers * (term + term.conj().T)) for term in terms]
    return [(layer, b, steps[b]) for layer in range(layers) for b in range(layer % 2, qubits - 1, 2)]


def held(qubits: int, layers: int, rng: np.random.Generator, angle: float = 5e-5) -> Gates:
    """Scrambling until the cap has cut a little, and then gates that do next to nothing, forth and back.

    Rounding repeats itself in a state that stands still, so this is where it adds up fastest.
    """
    scrambling_layers, coupling = 14, expm(-0.33j * np.kron(X, X) - 0.3j * np.kron(Z, Z))
    forth = expm(-1j * angle * np.kron(Z, Z))

    def matrix(layer: int) -> np.ndarray:
        if layer < scrambling_layers:
            return coupling @ np.kron(*unitary_group.rvs(2, 2, rng))
        return forth if layer % 4 < 2 else forth.conj()

    all_layers = range(scrambling_layers + layers)
    return [(layer, left, matrix(layer)) for layer in all_layers for left in range(layer % 2, qubits - 1, 2)]


OWN_CIRCUITS = {
    "tilted": tilted,
    "random_chain": random_chain,
    "held": held,
    "rocked": partial(held, angle=5e-3),
}


def program_of(qubits: int, gates: Gates) -> Program:
    layers, bonds, matrices = map(np.array, zip(*gates, strict=True))
    write_program(file := io.BytesIO(), qubits, layers, bonds, np.arange(len(gates)), matrices)
    return Program(file)


def compile_case(case: Case, seed: int) -> Program:
    if case.name in OWN_CIRCUITS:
        return program_of(case.qubits, OWN_CIRCUITS[case.name](*case[1:3], np.random.default_rng(seed)))
    with tempfile.TemporaryDirectory() as folder:
        source, out = workloads.write(Path(folder, "circuit.qasm"), *case[:3], seed), Path(folder, "program")
        compile_file(source, out, CompileOptions())
        return Program(io.BytesIO(out.read_bytes()))


def without_blocks(program: Program) -> Program:
    """Blocks are found from the exact zeros of gates. Fill those in with a number far below rounding."""
    gates = [(layer, bond, matrix + 1e-18) for layer, bond, matrix in program.gates()]
    return program_of(program.site_count, gates)


def observable_names(case: Case) -> list[str]:
    letters = "Z" if case.name in workloads.FREE_FERMIONS or case.has_symmetry else "XYZ"
    return [f"{letter}{qubit}" for letter in letters for qubit in range(case.qubits)]


def exact_values(case: Case, seed: int) -> np.ndarray:
    with single_threaded():
        if case.name in workloads.FREE_FERMIONS:
            return exact_z(*case[:3], seed)

        def applied(matrix: np.ndarray, first_qubit: int) -> np.ndarray:
            split = state.reshape(2**first_qubit, len(matrix), -1)
            return np.moveaxis(np.tensordot(matrix, split, (1, 1)), 0, 1).ravel()

        state = np.eye(1, 2**case.qubits, dtype=complex)
        for _, bond, matrix in compile_case(case, seed).gates():
            state = applied(matrix, bond)
        operators = ((PAULIS["XYZ".index(name[0])], int(name[1:])) for name in observable_names(case))
        return np.array([np.vdot(state, applied(*operator)).real for operator in operators])


class Run(NamedTuple):
    values: np.ndarray
    bars: np.ndarray  # Not a number where none was given.
    notes: tuple[str, ...]


def run(case: Case, seed: int, shortcuts: tuple[str, ...]) -> Run:
    program, names = compile_case(case, seed), observable_names(case)
    if case.has_symmetry and "blocks" not in shortcuts:
        program = without_blocks(program)
    precision = "auto" if "single" in shortcuts else "double"
    truncation = Truncation(case.cap, case.cutoff, precision, threshold=case.threshold)
    request = Request(tuple(names), exact_readout="local" not in shortcuts)
    result, _ = run_job(program, policy_for(Ladder((case.cap // 2, case.cap)), truncation), request)
    counts = result.counts.single_precision_gates, result.counts.block_gates
    shares = (f"{count / result.gate_count:.0%}" for count in counts)
    return Run(
        np.array([result.observables[name] for name in names]),
        np.array([result.error_bars[name] for name in names], float),
        (*shares, f"{result.truncation_error:.1e}"),
    )


def choices(case: Case) -> list[tuple[str, ...]]:
    """No shortcut, each one that can apply alone, and all."""
    can_apply = {"blocks": case.has_symmetry}
    return [(), *((each,) for each in SHORTCUTS if can_apply.get(each, True)), SHORTCUTS]


def report(case: Case, exact: np.ndarray, runs: dict[tuple[str, ...], Run]) -> bool:
    """Print a case's rows. Returns whether they all passed."""

    def score(found: Run) -> tuple[float, float]:
        errors = abs(found.values - exact)
        return float(np.sqrt(np.mean(errors**2))), float(np.mean(errors > found.bars + ROUNDING))

    (plain_error, plain_missed), all_passed = score(runs[()]), True
    for shortcuts, found in runs.items():
        error, missed = score(found)
        ratio = (error + ROUNDING) / (plain_error + ROUNDING)
        is_drift = case.threshold > 0 and "single" in shortcuts and error <= plain_error + USUAL_DRIFT
        passed = (ratio <= MOST_ERROR_RATIO or is_drift) and missed <= plain_missed + MOST_EXTRA_MISSES
        all_passed &= passed
        label = "all" if shortcuts == SHORTCUTS else "".join(shortcuts) or "none"
        figures = f"{abs(found.values - exact).max():.1e}", f"{error:.1e}", f"{ratio:.2f}"
        bars = f"{missed:.0%}", f"{np.isnan(found.bars).mean():.0%}"
        print_row(*case[:4], label, *found.notes, *figures, *bars, "" if passed else "FAILED")
    return all_passed


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=sorted({case.name for case in CASES}))
    parser.add_argument("--seed", type=int, default=random.randrange(2**31))
    parser.add_argument("--quick", action="store_true", help="a few small cases, as in `make test`")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    options = parser.parse_args()
    cases = QUICK_CASES if options.quick else CASES
    cases = [case for case in cases if not options.only or case.name in options.only]

    print(f"Seed {options.seed}\n")
    headings = "circuit", "qubits", "layers", "cap", "shortcuts", "single", "blocks", "discarded"
    headings += "worst error", "r.m.s. error", "÷ none", "outside bars", "no bar", ""
    print_row(*headings)
    print_row(*["---"] * len(headings))
    with ProcessPoolExecutor(options.processes) as pool:
        answers = {case: pool.submit(exact_values, case, options.seed) for case in cases}
        runs = {
            case: {each: pool.submit(run, case, options.seed, each) for each in choices(case)}
            for case in cases
        }
        passed = [
            report(case, answers[case].result(), {each: found.result() for each, found in runs[case].items()})
            for case in cases
        ]
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
