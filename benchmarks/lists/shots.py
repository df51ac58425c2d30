"""Shots a second of dynamic and noisy circuits, beside Aer's MPS method on the same cores.

    python -m benchmarks.lists.shots [monitored noisy damped] [--shots-per-core 16]

Our time is the whole call, with compiling and starting a cluster. Aer runs in one process for each core, and
measures a layer's qubits in one instruction. It is timed by its own clock, and draws no final sample. Of its
two SVDs the faster counts, but LAPACK's crashes on some processors.

The two draw different trajectories, so their answers are compared as statistics, in standard errors. One is
the mean of each <Z>. The other is the mean of <Z>² over the chain, which also tells whether measurements and
noise collapse each trajectory as they should. Our bits are checked against one shot of the plain loop.
"""

import argparse
import os
import random
import sys
import time
import warnings
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from itertools import groupby
from multiprocessing import get_context
from typing import NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Instruction
from qiskit.quantum_info import Pauli, random_unitary
from qiskit_aer import AerSimulator
from qiskit_aer.noise import NoiseModel, amplitude_damping_error, depolarizing_error

import bondchain
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.options import make_job

CUTOFF = 1e-14
ROUNDING = 1e-4  # Of a value, in single precision and under truncation.
MOST_STANDARD_ERRORS = 5.0


def monitored(qubit_count: int, seed: int) -> tuple[QuantumCircuit, None]:
    """24 layers of random gates. After each, a tenth of the qubits are measured."""
    rng, layer_count = np.random.default_rng(seed), 24
    places = [np.flatnonzero(rng.random(qubit_count) < 0.1).tolist() for _ in range(layer_count)]
    circuit = QuantumCircuit(qubit_count, sum(map(len, places)))
    bits = iter(circuit.clbits)
    for layer, measured in enumerate(places):
        for left in range(layer % 2, qubit_count - 1, 2):
            circuit.unitary(random_unitary(4, rng), [left, left + 1])
        for qubit in measured:
            circuit.measure(qubit, next(bits))
    circuit.h(range(qubit_count))  # So that the last measurements are not final ones.
    return circuit, None


def noisy(qubit_count: int, seed: int, damping: float = 0.0) -> tuple[QuantumCircuit, NoiseModel]:
    """16 Trotter steps of an Ising chain in a tilted field. Each coupling depolarises with a chance of 1%."""
    rng, circuit, model = np.random.default_rng(seed), QuantumCircuit(qubit_count), NoiseModel()
    fields = rng.uniform(0.2, 0.4, qubit_count)
    for _ in range(16):
        for qubit, field in enumerate(fields):
            circuit.rx(0.6, qubit)
            circuit.rz(field, qubit)
        for left in [*range(0, qubit_count - 1, 2), *range(1, qubit_count - 1, 2)]:
            circuit.rzz(0.8, left, left + 1)
    model.add_all_qubit_quantum_error(depolarizing_error(0.01, 2), "rzz")
    if damping:
        model.add_all_qubit_quantum_error(amplitude_damping_error(damping), "rx")
    return circuit, model


CIRCUITS = {"monitored": monitored, "noisy": noisy, "damped": lambda *given: noisy(*given, damping=0.01)}


class AerJob(NamedTuple):
    circuit: QuantumCircuit
    noise_model: NoiseModel | None
    max_bond: int
    shots: int
    seed: int
    uses_lapack: bool


def run_aer(job: AerJob) -> tuple[float, np.ndarray]:
    """Its time, and <Z> as [shot, qubit]."""
    circuit = job.circuit.copy_empty_like()
    for is_measurement, items in groupby(job.circuit.data, lambda item: item.name == "measure"):
        if is_measurement:
            qubits, bits = zip(*((*item.qubits, *item.clbits) for item in items), strict=True)
            circuit.append(Instruction("measure", len(qubits), len(bits), []), qubits, bits)
        else:
            for item in items:
                circuit.append(item)
    for qubit in range(circuit.num_qubits):
        circuit.save_expectation_value(Pauli("Z"), [qubit], label=str(qubit), pershot=True)
    simulator = AerSimulator(
        method="matrix_product_state",
        noise_model=job.noise_model,
        matrix_product_state_max_bond_dimension=job.max_bond,
        matrix_product_state_truncation_threshold=CUTOFF,
        mps_lapack=job.uses_lapack,
        max_parallel_threads=1,
        max_memory_mb=-1,  # Its estimate ignores the bond cap and refuses deep circuits.
    )
    result = simulator.run(circuit, shots=job.shots, seed_simulator=job.seed).result()
    z = [result.data(0)[str(qubit)] for qubit in range(circuit.num_qubits)]
    return result.results[0].time_taken, np.array(z).T


def distances(result: bondchain.Result, aer_z: np.ndarray) -> tuple[float, float]:
    """In standard errors: the root mean square over the qubits for <Z>, and the one for the mean of <Z>²."""
    count, aer_count = result.trajectory_count, len(aer_z)
    variances = result.errors**2 * (1 + count / aer_count)  # We have more shots to tell the spread from.
    variances += ROUNDING**2  # A qubit that was measured last has the same value in every shot.
    of_means = np.sqrt(np.mean((result.values - aer_z.mean(axis=0)) ** 2 / variances))
    square, aer_squares = (
        np.mean(result.values**2 + (count - 1) * result.errors**2),
        np.mean(aer_z**2, axis=1),
    )
    error = aer_squares.std(ddof=1) * np.sqrt(1 / count + 1 / aer_count)
    return float(of_means), float(abs(square - aer_squares.mean()) / error)


def measure(name: str, arguments: argparse.Namespace, cores: int) -> None:
    seed, max_bond, shots = arguments.seed, arguments.max_bond, arguments.shots_per_core * cores
    circuit, model = CIRCUITS[name](arguments.qubits, seed)
    began_s = time.monotonic()
    result = bondchain.run(circuit, max_bond, shots=shots, seed=seed, noise_model=model, progress=False)
    rate = shots / (time.monotonic() - began_s)
    print(f"{name}, seed {seed}: {rate:.3g} shots a second, largest bond {result.bond_dimensions.max()}")

    last = make_job(circuit, max_bond, (), shots=1, trajectory=shots - 1, seed=seed, noise_model=model)
    plain = Execution(last, Display(quiet=True)).in_this_process()
    if (
        plain.plain_samples != result.plain_samples[-1:]
        or (plain.classical_bits != result.classical_bits[-1]).any()
    ):
        sys.exit(f"WRONG ANSWER: the last shot of {name} is not that of the plain loop")

    own_shots, aer_rate, aer_z = arguments.aer_shots_per_core, 0.0, []
    for svd in "LAPACK's", "its own":
        seeds = random.Random(f"{seed} {svd}").sample(range(2**31), cores)
        jobs = [AerJob(circuit, model, max_bond, own_shots, each, svd == "LAPACK's") for each in seeds]
        try:
            with ProcessPoolExecutor(cores, get_context("spawn")) as pool:
                times_s, found = zip(*pool.map(run_aer, jobs), strict=True)
        except BrokenProcessPool:
            print(f"  Aer with {svd} SVD: crashed")
            continue
        own_rate = sum(own_shots / took_s for took_s in times_s)
        print(f"  Aer with {svd} SVD: {own_rate:.3g}")
        aer_rate, aer_z = max(aer_rate, own_rate), [*aer_z, *found]
    of_means, of_squares = distances(result, np.concatenate(aer_z))
    print(f"  {rate / aer_rate:.3g} times as fast")
    print(f"  The answers are {of_means:.2f} and {of_squares:.2f} standard errors apart")
    if max(2 * of_means, of_squares) > MOST_STANDARD_ERRORS:
        sys.exit(f"WRONG ANSWER: {name} disagrees with Aer")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="CIRCUIT", default=list(CIRCUITS))
    parser.add_argument("--qubits", type=int, default=100)
    parser.add_argument("--max-bond", type=int, default=64)
    parser.add_argument("--shots-per-core", type=int, default=32)
    parser.add_argument("--aer-shots-per-core", type=int, default=2, help="for each of its two SVDs")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # For Aer's processes.
    for name in arguments.names:
        measure(name, arguments, len(os.sched_getaffinity(0)))


if __name__ == "__main__":
    main()
