"""What reading costs on one core: each quantity beside the gates, and samples beside Aer's.

    python benchmarks/readout.py [--qubits 1500] [--max-bond 64] [--shots 1000] [--aer-shots 1000]
    python benchmarks/readout.py --seams hopping [--layers 24] [--qubits 256] [--max-bond 48]

The state is the `lab` circuit's, once every bond is at the cap. All times are CPU times. Aer's clock covers
its sampling alone; ours also covers the environments and the digest. Aer takes minutes: with fewer shots its
time is projected, and with 0 it is left out.

With --seams, it compares the reading in stretches with the exact sweep, and with what doubling the cap does.
"""

import argparse
import math
import random
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import peers
import workloads
from qiskit import QuantumCircuit
from qiskit_aer import AerSimulator
from threadpoolctl import threadpool_limits

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import Options
from bondchain.mps.board import read
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.readout import Reader, Request
from bondchain.mps.reference import run_reference

REPEATS = 3


def write_lab(path, qubits, layers, seed):
    rng = random.Random(seed)
    lines = ["OPENQASM 2.0;", 'include "qelib1.inc";', *workloads.definitions(rng), f"qreg q[{qubits}];"]
    lines += [f"{name} q[{left}],q[{left + 1}];" for name, left in workloads.lab(qubits, layers, rng)]
    path.write_text("\n".join(lines))


def timed_reading(program, sites, request):
    reader, times = Reader(program, request), []
    for _ in range(REPEATS):
        began_s = time.process_time()
        point = read(reader, program.depth, sites)
        times.append(time.process_time() - began_s)
    return times, point


def aer_sampling_s(path, max_bond, shots, seed):
    qubits, blocks = peers.load_blocks(path)
    circuit = QuantumCircuit(qubits)
    for left, matrix in blocks:
        circuit.unitary(matrix, [left + 1, left])
    circuit.measure_all()
    simulator = AerSimulator(
        method="matrix_product_state",
        matrix_product_state_max_bond_dimension=max_bond,
        mps_lapack=True,
        max_parallel_threads=1,
        max_memory_mb=-1,
        seed_simulator=seed,
    )
    began_s, began_cpu_s = time.perf_counter(), time.process_time()
    result = simulator.run(circuit, shots=shots).result()
    cpu_share = (time.process_time() - began_cpu_s) / (time.perf_counter() - began_s)
    assert sum(result.get_counts().values()) == shots
    return result.results[0].metadata["sample_measure_time"] * min(1, cpu_share)


def check_samples(point):
    """Each qubit's mean over the samples must be within six standard deviations of its <Z>."""
    signs = 1 - 2 * np.array([list(bits) for bits in point.samples], int)
    errors = signs.mean(axis=0) - list(point.observables.values())
    assert abs(errors).max() < 6 / math.sqrt(len(signs)), "the samples disagree with <Z>"


def compare_seams(name, qubits, layers, max_bond, seed):
    strings = [f"{letter}{qubit}" for qubit in range(qubits) for letter in "XYZ"]
    request = Request((*strings, *(f"Z{qubit} Z{qubit + 1}" for qubit in range(qubits - 1))))
    exactly = Request(request.observables, exact_readout=True)
    with tempfile.TemporaryDirectory() as folder, threadpool_limits(1):
        source = workloads.write(Path(folder) / "circuit.qasm", name, qubits, layers, seed)
        compile_circuit(source, compiled := Path(folder) / "program", Options())
        program = Program(compiled.open("rb"))
        doubled, _ = run_reference(program, Truncation(2 * max_bond), exactly)
        exact, sites = run_reference(program, Truncation(max_bond), exactly)
        times, point = timed_reading(program, sites, request)
        exact_times, _ = timed_reading(program, sites, exactly)
    truncation, error = (
        max(abs(value - exact.observables[key]) for key, value in other.observables.items())
        for other in (doubled, point)
    )
    print(f"truncation {truncation:.0e}, error {error:.0e}, worst mismatch {point.readout_mismatch:.0e}")
    print(f"CPU time {statistics.median(times):.2f} s, exact sweep {statistics.median(exact_times):.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {
        "qubits": 1500,
        "max-bond": 64,
        "shots": 1000,
        "aer-shots": 1000,
        "seed": 0,
        "layers": 24,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seams", metavar="WORKLOAD")
    args = parser.parse_args()
    if args.seams:
        compare_seams(args.seams, args.qubits, args.layers, args.max_bond, args.seed)
        return
    qubits, layers = args.qubits, math.ceil(math.log2(args.max_bond)) + 2
    z = tuple(f"Z{qubit}" for qubit in range(qubits))
    zz = tuple(f"Z{qubit} Z{qubit + 1}" for qubit in range(qubits - 1))
    requests = {
        "all Z": Request(),
        "all Z and neighbouring ZZ": Request(z + zz),
        "all Z and entropies": Request(entropies=True),
        "a ZZ table of 100 qubits": Request(("I",), (f"ZZ 0-{min(qubits, 100) - 1}",)),
        f"all Z and {args.shots} samples": Request(shots=args.shots, seed=args.seed),
    }
    with tempfile.TemporaryDirectory() as folder, threadpool_limits(1):
        write_lab(source := Path(folder) / "lab.qasm", qubits, layers, args.seed)
        compile_circuit(source, compiled := Path(folder) / "program", Options())
        program, clock_s = Program(compiled.open("rb")), []
        _, sites = run_reference(
            program, Truncation(args.max_bond), on_gate=lambda *_: clock_s.append(time.process_time())
        )
        layer_s = clock_s[-1] - clock_s[program.layer_starts[-2] - 1]
        print(f"{'100 layers like the last':32}{100 * layer_s:8.2f} s")
        for name, request in requests.items():
            times, point = timed_reading(program, sites, request)
            median_s = statistics.median(times)
            share = f"{median_s / (100 * layer_s):.1%} of 100 layers"
            print(f"{name:32}{median_s:8.2f} s  ({min(times):.2f} to {max(times):.2f})  {share}", flush=True)
        check_samples(point)
        if args.aer_shots:
            aer_s = (
                aer_sampling_s(source, args.max_bond, args.aer_shots, args.seed) * args.shots / args.aer_shots
            )
            name = f"Aer, {args.shots} samples" + (" (projected)" if args.aer_shots != args.shots else "")
            print(f"{name:32}{aer_s:8.2f} s  {aer_s / median_s:.1f} times ours")


if __name__ == "__main__":
    main()
