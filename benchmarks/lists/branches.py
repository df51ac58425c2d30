"""Small dynamic circuits with few distinct trajectories: 4,096 shots on one core, beside Aer.

python -m benchmarks.lists.branches [SEED]
"""

import os
import sys
import time

import numpy as np
from qiskit import QuantumCircuit
from qiskit_aer import AerSimulator

from bondchain.primitives import Backend

SHOTS = 4096
# The qubits that are used, the measurements before the end, and the qubits of the whole circuit.
CASES = [(3, 1, 3), (3, 1, 400), (5, 2, 5), (5, 4, 5), (4, 7, 4), (8, 3, 8), (12, 2, 12)]


def circuit_of(used, measurement_count, width, rng):
    circuit = QuantumCircuit(width, used + measurement_count)
    qubits = range((width - used) // 2, width)[:used]
    for bit in range(used, used + measurement_count + 1):
        for qubit in qubits:
            circuit.ry(rng.uniform(0.5, 2.5), qubit)
        circuit.cx(qubits[:-1], qubits[1:])
        if bit < circuit.num_clbits:
            circuit.measure(int(rng.choice(qubits)), bit)
    circuit.measure(qubits, range(used))
    return circuit


def timed(backend, circuit):
    """The seconds, and how often each bit was 1."""
    backend.run(circuit, shots=2).result()
    began_s = time.perf_counter()
    counts = backend.run(circuit, shots=SHOTS).result().get_counts()
    took_s = time.perf_counter() - began_s
    return took_s, sum(count * np.array(list(bits), int) for bits, count in counts.items()) / SHOTS


def main():
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    rng = np.random.default_rng(int(sys.argv[1]) if sys.argv[1:] else 0)
    for used, measurement_count, width in CASES:
        circuit = circuit_of(used, measurement_count, width, rng)
        ours_s, ours = timed(Backend(64), circuit)
        aers_s, aers = timed(AerSimulator(max_parallel_threads=1), circuit)
        assert abs(ours - aers).max() < 5 * np.sqrt(0.5 / SHOTS), "over five standard errors apart"
        print(f"{used} of {width} qubits, {measurement_count} measured: {ours_s:.3f} s, Aer {aers_s:.3f} s")


if __name__ == "__main__":
    main()
