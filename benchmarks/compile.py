#!/usr/bin/env python3
"""How long compiling takes, beside Qiskit's loader alone, and what reading the program costs afterwards.

    compile.py [--scale 1] [--seed 0] [--transpiled SETS]

At scale 1 each circuit has 1,500 qubits and 3 million two-qubit gates, and 2 GB of disk are needed.
Exits with 1 if `lab` takes more than twice the time of qiskit.qasm2.load, or more than 3 GB.

--transpiled compiles XXZ chains instead, for so many sets of angles and at each of Qiskit's levels, and exits
with 1 unless every gate keeps its blocks. Ten steps are transpiled, and a loop repeats them.
"""

import argparse
import multiprocessing
import random
import resource
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import workloads

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.isolated import compile_file
from bondchain.circuit.options import Options
from bondchain.errors import BadInput
from bondchain.mps.program import Program

CASES = [("lab", 2), ("lab", 3), ("staircase", 2), ("heisenberg", 2), ("ising", 2), ("distinct", 2)]


def load_with_qiskit(path: Path) -> None:
    from qiskit import qasm2

    qasm2.load(path, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)


def refuse(path: Path) -> None:
    try:
        compile_circuit(path, path.with_suffix(".none"), Options())
    except BadInput:
        return
    raise AssertionError(f"{path} was accepted")


def read_pages(path: Path) -> None:
    """As a node does, which needs each page of each of its sites once."""
    program = Program(path.open("rb"))
    for site, count in enumerate(program.step_counts.tolist()):
        clock = 0
        while clock < count:
            clock += len(program.page(site, clock).layers)


def transpiled_xxz(set_count: int, layers: int, seed: int) -> bool:
    from qiskit import QuantumCircuit, transpile

    rng, qubits, all_by_blocks = random.Random(seed), 1500, True
    for _ in range(set_count):
        angle, anisotropy = 10 ** rng.uniform(-2, 0), rng.uniform(0, 2)
        basis = [rng.choice(["cz", "cx", "ecr"]), "rz", "sx", "x"]
        steps = QuantumCircuit(qubits)
        for left in [*range(0, qubits - 1, 2), *range(1, qubits - 1, 2)] * 10:
            for gate, factor in (steps.rxx, 1), (steps.ryy, 1), (steps.rzz, anisotropy):
                gate(factor * angle, left, left + 1)
        for level in range(4):
            circuit = QuantumCircuit(qubits)
            circuit.x(range(1, qubits, 2))
            body = transpile(steps, basis_gates=basis, optimization_level=level, seed_transpiler=seed)
            circuit.for_loop(range(-(-layers // 20)), None, body, circuit.qubits, [])
            with tempfile.TemporaryDirectory() as folder:
                header = compile_circuit(circuit, Path(folder, "program"), Options())
            found = header.symmetry
            all_by_blocks &= found.gate_count == header.gate_count
            print(
                f"angle {angle:.4f}, anisotropy {anisotropy:.3f}, {basis[0]}, level {level}: {found.name} in "
                f"{found.gate_count:,} of {header.gate_count:,} gates, {found.cleared:.0e} cleared",
                flush=True,
            )
    return all_by_blocks


def timed(work: Callable[..., object], *arguments: object) -> tuple[float, float]:
    """Seconds, and the most megabytes that this process has held."""
    began_s = time.perf_counter()
    work(*arguments)
    return time.perf_counter() - began_s, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000


def in_fresh_process(work: Callable[..., object], *arguments: object) -> tuple[float, float]:
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply(timed, (work, *arguments))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--transpiled", type=int, metavar="SETS")
    args = parser.parse_args()
    layers = int(4002 * args.scale)
    if args.transpiled:
        sys.exit(not transpiled_xxz(args.transpiled, layers, args.seed))
    with tempfile.TemporaryDirectory() as folder:
        source, program, copy = (Path(folder, name) for name in ("in.qasm", "program", "copy"))
        workloads.write(source, "lab", 1500, layers, args.seed)
        qiskit_s, qiskit_mb = in_fresh_process(load_with_qiskit, source)
        print(f"qiskit.qasm2.load on lab: {qiskit_s:.1f} s, {qiskit_mb:.0f} MB")
        source.write_bytes(source.read_bytes()[:-5])
        print(f"refusing it when it is cut short: {in_fresh_process(refuse, source)[0]:.1f} s\n")

        print("| Circuit | OpenQASM | File, MB | Compile, s | Peak, MB | Program, MB | Check, s | Read, s |")
        print("|---" * 8 + "|")
        results = {}
        for name, version in CASES:
            workloads.write(source, name, 1500, layers, args.seed, version=version)
            took_s, peak_mb = results[name, version] = in_fresh_process(
                compile_circuit, source, program, Options()
            )
            check_s, _ = in_fresh_process(compile_circuit, program, copy, Options())
            read_s, _ = in_fresh_process(read_pages, program)
            print(
                f"| {name} | {version} | {source.stat().st_size / 1e6:.0f} | {took_s:.1f} | {peak_mb:.0f} "
                f"| {program.stat().st_size / 1e6:.1f} | {check_s:.1f} | {read_s:.1f} |",
                flush=True,
            )

        workloads.write(source, "ising", 20, 20, args.seed)
        first, second, *rest = (1000 * timed(compile_file, source, program, Options())[0] for _ in range(30))
        print(f"\nA small circuit in a child process: {first:.0f} ms, {second:.0f} ms,", end=" ")
        print(f"then a median of {statistics.median(rest):.0f} ms")
    took_s, peak_mb = results["lab", 2]
    sys.exit(took_s > 2 * qiskit_s or peak_mb > 3000)


if __name__ == "__main__":
    main()
