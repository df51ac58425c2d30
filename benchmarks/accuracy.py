"""The truncation error and the two fidelity figures beside the true errors, on chains that we can solve.

    python -m benchmarks.accuracy observables
    python -m benchmarks.accuracy fidelity [--seed N] [--qubits N]

docs/accuracy.md sums up the second's table. A seed draws new circuits and start states.
"""

import argparse
import tempfile
import warnings
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from qiskit import QuantumCircuit
from scipy.linalg import expm
from scipy.stats import unitary_group

import bondchain
from benchmarks import workloads
from bondchain.reference.state import load_state

QUBITS = 18
CASES = [("ising", 40), ("heisenberg", 30), ("lab", 10)]
CAPS = [8, 16, 32, 64]
TRUNCATIONS = [*((cap, 1e-14) for cap in CAPS), (256, 1e-6), (256, 1e-9)]  # By the cap, or by the cutoff.
LEAST_INFIDELITY = 1e-9  # Below this, rounding in the comparison would show.
PAULIS = {"I": np.eye(2), "X": np.eye(2)[::-1], "Y": np.array([[0, -1j], [1j, 0]]), "Z": np.diag([1, -1])}

Gates = list[tuple[int, np.ndarray]]  # Each gate's left qubit, and its matrix with that qubit first.


def solve(circuit, max_bond: int, **options) -> tuple[bondchain.Result, np.ndarray]:
    with tempfile.TemporaryDirectory() as folder:
        result = bondchain.run(circuit, max_bond, save_state=folder, progress=False, **options)
        vector = np.ones((1, 1))
        for site in load_state(Path(folder)):
            vector = np.tensordot(vector, site.tensor.dense(), 1).reshape(-1, site.tensor.shape[2])
    return result, vector.ravel() / np.linalg.norm(vector)


def families(qubits: int, rng: np.random.Generator) -> Iterator[tuple[str, Gates]]:
    def brickwork(layers, gate_on) -> Gates:
        return [(left, gate_on(left)) for layer in range(layers) for left in range(layer % 2, qubits - 1, 2)]

    def trotter(step, time, fields=(), **couplings) -> Gates:
        """With a random field along each of the axes in `fields`, on every qubit."""
        matrices = []
        for _ in range(qubits - 1):
            terms = couplings | {f"{axis}I": rng.uniform(-1, 1) for axis in fields}
            energy = sum(weight * np.kron(PAULIS[a], PAULIS[b]) for (a, b), weight in terms.items())
            matrices.append(expm(-1j * step * energy))
        return brickwork(2 * round(time / step), matrices.__getitem__)

    def flips(lefts) -> Gates:
        return [(left, np.kron(PAULIS["X"], PAULIS["I"])) for left in lefts]

    neel, wall = flips(range(0, qubits - 1, 2)), flips(range(qubits // 2))
    for step in (0.2, 0.04, 0.008):
        anisotropy, field = rng.uniform(0.3, 1.5), rng.uniform(0.4, 0.6)
        yield f"XXZ quench, step {step}", neel + trotter(step, 2, XX=1, YY=1, ZZ=anisotropy)
        yield f"Tilted Ising, step {step}", trotter(step, 5, ZZ=1, XI=field, IX=field, ZI=0.3, IZ=0.3)
    yield "Domain wall, step 0.02", wall + trotter(0.02, 4, XX=1, YY=1, ZZ=rng.uniform(0.3, 1))
    yield "Disordered XXZ, step 0.02", neel + trotter(0.02, 8, "Z", XX=0.2, YY=0.2, ZZ=0.2)
    yield "Kicked, random fields", trotter(0.6, 10, "XZ", ZZ=1)
    yield "Haar, 10 layers", brickwork(10, lambda _: unitary_group.rvs(4, random_state=rng))

    def weak_gate(_):
        noise = rng.normal(size=(4, 4)) + 1j * rng.normal(size=(4, 4))
        return expm(-0.02j * (noise + noise.conj().T))

    yield "Weak random gates, 400 layers", brickwork(400, weak_gate)
    forward = neel + trotter(0.04, 1.5, XX=1, YY=1, ZZ=1)
    yield "Echo, step 0.04", forward + [(left, matrix.conj().T) for left, matrix in reversed(forward)]


def fidelity(options: argparse.Namespace) -> None:
    """For each family, the range over TRUNCATIONS of each figure's infidelity divided by the true one."""
    print("| Circuit | Runs | True infidelity | Estimate ÷ true | Pessimistic ÷ true |\n" + "|---" * 5 + "|")
    for name, gates in families(options.qubits, np.random.default_rng(options.seed)):
        circuit, truth, rows = QuantumCircuit(options.qubits), np.eye(1, 2**options.qubits, dtype=complex), []
        for left, matrix in gates:
            circuit.unitary(matrix, [left + 1, left])
            truth = np.einsum("ij,ajb->aib", matrix, truth.reshape(2**left, 4, -1), optimize=True)
        for cap, cutoff in TRUNCATIONS:
            result, vector = solve(circuit, cap, cutoff=cutoff)
            true = 1 - abs(np.vdot(truth.ravel(), vector)) ** 2
            figures = 1 - result.fidelity_estimate, 1 - result.fidelity_pessimistic
            if true > LEAST_INFIDELITY:
                rows.append([true, *(figure / true for figure in figures)])
        ranges = (f"{column.min():.3g} to {column.max():.3g} |" for column in np.array(rows).T)
        print(f"| {name} | {len(rows)} |", *ranges, flush=True)


def observables(options: argparse.Namespace) -> None:
    figures = "1 − estimate | 1 − true fidelity | 1 − pessimistic"
    print(
        f"| Circuit | Cap | Truncation error | {figures} | Step in ⟨Z⟩ | Error in ⟨Z⟩ |\n" + "|---" * 8 + "|"
    )
    with tempfile.TemporaryDirectory() as scratch:
        for name, layers in CASES:
            circuit, below = workloads.write(Path(scratch) / "circuit.qasm", name, QUBITS, layers), None
            exact, truth = solve(circuit, 2 ** (QUBITS // 2))
            for cap in CAPS:
                result, vector = solve(circuit, cap)
                if below:
                    errors = [
                        result.truncation_error,
                        1 - result.fidelity_estimate,
                        1 - abs(np.vdot(truth, vector)) ** 2,
                        1 - result.fidelity_pessimistic,
                        abs(result.values - below.values).max(),
                        abs(result.values - exact.values).max(),
                    ]
                    print(f"| {name}, {layers} layers | {cap} |", *(f"{error:.1e} |" for error in errors))
                below = result


def main() -> None:
    commands = {"observables": observables, "fidelity": fidelity}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--qubits", type=int, default=14)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    commands[options.command](options)


if __name__ == "__main__":
    main()
