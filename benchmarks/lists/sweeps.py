"""Sweeps through the Estimator, against Aer's at its best, on the cores that this process may use.

    python -m benchmarks.lists.sweeps                       every case, 500 points
    python -m benchmarks.lists.sweeps su2 --qubits 12 --points 10000 --server URL

Each is timed *cold*, in a fresh process that has imported both simulators, and then *warm*, on other values.
Every value is checked against Aer's. The seed is fresh unless one is given.
"""

import argparse
import secrets
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.circuit.library import efficient_su2, real_amplitudes
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.primitives import EstimatorV2

from bondchain.primitives import Estimator
from bondchain.system.children import usable_cores

MAX_BOND = 64  # No case reaches it, so both simulators are exact.
MOST_VECTOR_QUBITS = 20
TOLERANCE = 1e-5


def su2(qubits: int, rng: np.random.Generator) -> tuple[QuantumCircuit, SparsePauliOp]:
    """A hardware-efficient ansatz, and the Ising chain in a transverse field."""
    terms = [("ZZ", [q, q + 1], 1.0) for q in range(qubits - 1)] + [("X", [q], 0.7) for q in range(qubits)]
    return efficient_su2(qubits, reps=3, entanglement="linear"), _operator(terms, qubits)


def strings(qubits: int, rng: np.random.Generator) -> tuple[QuantumCircuit, SparsePauliOp]:
    """A real ansatz, and fermions that hop up to five sites, whose Pauli strings are read in walks."""
    hops = [(q, length) for length in (1, 3, 5) for q in range(qubits - length)]
    terms = [
        (end + "Z" * (length - 1) + end, list(range(q, q + length + 1)), rng.normal())
        for q, length in hops
        for end in "XY"
    ]
    return real_amplitudes(qubits, reps=2), _operator(terms, qubits)


def qaoa(qubits: int, rng: np.random.Generator) -> tuple[QuantumCircuit, SparsePauliOp]:
    """A weighted ring. Its angles are expressions, it must be routed, and it conserves a parity."""
    edges = [([q, (q + 1) % qubits], rng.uniform(0.5, 1.5)) for q in range(qubits)]
    circuit = QuantumCircuit(qubits)
    circuit.h(range(qubits))
    for gamma, beta in zip(ParameterVector("gamma", 2), ParameterVector("beta", 2), strict=True):
        for pair, weight in edges:
            circuit.rzz(2 * weight * gamma, *pair)
        circuit.rx(2 * beta, range(qubits))
    return circuit, _operator([("ZZ", pair, weight) for pair, weight in edges], qubits)


def xxz(qubits: int, rng: np.random.Generator) -> tuple[QuantumCircuit, SparsePauliOp]:
    """The Hamiltonian variational ansatz of the Heisenberg chain, which conserves a count."""
    circuit, angles = QuantumCircuit(qubits), iter(ParameterVector("theta", 8))
    circuit.x(range(0, qubits, 2))
    for layer in range(4):
        hop, coupling = next(angles), next(angles)
        for q in range(layer % 2, qubits - 1, 2):
            circuit.rxx(hop, q, q + 1)
            circuit.ryy(hop, q, q + 1)
            circuit.rzz(coupling, q, q + 1)
    return circuit, _operator([(2 * p, [q, q + 1], 1.0) for q in range(qubits - 1) for p in "XYZ"], qubits)


CASES = {case.__name__: case for case in (su2, strings, qaoa, xxz)}


def _operator(terms: list[tuple[str, list[int], float]], qubits: int) -> SparsePauliOp:
    return SparsePauliOp.from_sparse_list(terms, qubits)


def _estimator(method: str, server: str | None) -> Estimator | EstimatorV2:
    if method == "bondchain":
        return Estimator(MAX_BOND, server=server)
    # By default Aer runs one point at a time, which takes up to three times as long.
    options = {"method": method, "max_parallel_threads": usable_cores(), "max_parallel_experiments": 0}
    return EstimatorV2(options={"backend_options": options | {"runtime_parameter_bind_enable": True}})


def _timed(method: str, case: str, qubits: int, asked: argparse.Namespace) -> tuple[list[float], np.ndarray]:
    rng = np.random.default_rng(asked.seed)
    circuit, operator = CASES[case](qubits, rng)
    times_s, found = [], []
    for values in rng.uniform(-np.pi, np.pi, (2, asked.points, circuit.num_parameters)):
        began_s = time.perf_counter()
        found.append(_estimator(method, asked.server).run([(circuit, operator, values)]).result()[0].data.evs)
        times_s.append(time.perf_counter() - began_s)
    return times_s, np.array(found)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--qubits", type=int, nargs="+", default=[12, 50])
    parser.add_argument("--points", type=int, default=500)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--server", help="Run ours on this cluster.")
    asked = parser.parse_args()
    print(f"{asked.points} points on {usable_cores()} cores, seed {asked.seed}. Seconds, cold and warm.")
    for case in asked.cases:
        for qubits in asked.qubits:
            line, ours = f"{case:8}{qubits:3} qubits", None
            for method in ["bondchain", "matrix_product_state"] + ["statevector"] * (
                qubits <= MOST_VECTOR_QUBITS
            ):
                with ProcessPoolExecutor(1, get_context("spawn")) as fresh:
                    (cold_s, warm_s), values = fresh.submit(_timed, method, case, qubits, asked).result()
                ours = values if ours is None else ours
                error = np.abs(values - ours).max()
                assert error < TOLERANCE, f"{case} differs from {method} by {error:.1e}"
                line += f"   {method} {cold_s:.2f} {warm_s:.2f}" + f" (within {error:.0e})" * (
                    values is not ours
                )
            print(line, flush=True)


if __name__ == "__main__":
    main()
