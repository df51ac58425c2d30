"""Compress 30 Trotter steps of a Heisenberg quench into 3, by the gradient of the fidelity.

    python examples/compression.py [--qubits 50] [--iterations 60]

The short circuit starts as three coarse Trotter steps, and each of its angles is then free.
"""

import argparse

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from scipy.optimize import minimize

import bondchain

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--qubits", type=int, default=50)
parser.add_argument("--iterations", type=int, default=60)
args = parser.parse_args()
n, time, max_bond = args.qubits, 3.0, 64
bonds = [*range(0, n - 1, 2), *range(1, n - 1, 2)]


def steps(count: int) -> tuple[QuantumCircuit, np.ndarray]:
    """The circuit, and Trotter's own angles for it."""
    circuit, angles = QuantumCircuit(n), iter(ParameterVector("angle", 5 * count * len(bonds)))
    circuit.x(range(1, n, 2))
    for i in bonds * count:
        for turn in circuit.rxx, circuit.ryy, circuit.rzz:
            turn(next(angles), i, i + 1)
        circuit.rz(next(angles), i)
        circuit.rz(next(angles), i + 1)
    return circuit, np.tile([time / count / 2] * 3 + [0, 0], count * len(bonds))


(fine, its_angles), (short, start) = steps(30), steps(3)
target = bondchain.run(fine, max_bond, parameters=its_angles, keep_state=True).state


def infidelity(point: np.ndarray) -> tuple[float, np.ndarray]:
    fidelity, slopes = bondchain.gradient(short, max_bond, target=target, parameters=point)
    return 1 - fidelity, -slopes


best = minimize(infidelity, start, jac=True, method="L-BFGS-B", options={"maxiter": args.iterations})
overlap = bondchain.run(short, max_bond, parameters=best.x, bra=target).overlap

print("Fidelity of three steps")
print(f"  with Trotter's angles   {1 - infidelity(start)[0]:.6f}")
print(f"  optimised               {1 - best.fun:.6f}")
print(f"  checked by a run        {abs(overlap) ** 2:.6f}")
