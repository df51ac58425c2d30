"""Zero-noise extrapolation of a kicked Ising chain, under noise in the form in which devices' is learned.

    python examples/zero_noise.py [--qubits 60] [--kicks 12]

Each layer has a sparse Pauli-Lindblad error. The density method gives the means at amplified noise with no
shots, so what is left of the extrapolation's error is its own bias.
"""

import argparse

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.noise import PauliLindbladError

import bondchain

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--qubits", type=int, default=60)
parser.add_argument("--kicks", type=int, default=12)
args = parser.parse_args()
n, gains = args.qubits, [1.0, 1.5, 2.0]

terms = [(letter, [i], 1) for i in range(n) for letter in "XYZ"]
terms += [(a + b, [i, i + 1], 1) for i in range(n - 1) for a in "XYZ" for b in "XYZ"]
generators = SparsePauliOp.from_sparse_list(terms, n).paulis
rates = np.random.default_rng(1).exponential(2e-4, (2, len(terms)))


def kicked(gain: float) -> QuantumCircuit:
    circuit, errors = QuantumCircuit(n), [PauliLindbladError(generators, gain * own) for own in rates]
    for _ in range(args.kicks):
        circuit.rx(0.6, range(n))
        for first, error in enumerate(errors):
            circuit.rzz(0.8, range(first, n - 1, 2), range(first + 1, n, 2))
            if gain:
                circuit.append(error, range(n))
    return circuit


noisy = bondchain.run(list(map(kicked, gains)), 32, f"Z{n // 2}", method="density")
for gain, (value,), (estimate,) in zip(gains, noisy.values, noisy.estimated_errors, strict=True):
    print(f"noise times {gain}   {value:.5f} ± {estimate:.5f}")
print(f"extrapolated      {np.exp(np.polyfit(gains, np.log(noisy.values[:, 0]), 1)[-1]):.5f}")
print(f"without noise     {bondchain.run(kicked(0), 128, f'Z{n // 2}', light_cone=True).values[0]:.5f}")
