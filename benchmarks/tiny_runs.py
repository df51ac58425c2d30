"""What one tiny circuit costs an optimiser: ten qubits and 36 two-qubit gates, in the caller's process.

It uses only the public interface, so an older release's interpreter can run it too.
"""

import statistics
import time
from collections.abc import Callable

import numpy as np
from qiskit.circuit.library import efficient_su2
from qiskit.quantum_info import SparsePauliOp

import bondchain
from bondchain.primitives import Estimator

QUBITS, CALLS = 10, 200


def median_ms(call: Callable[[], object]) -> float:
    times_s = []
    for _ in range(CALLS):
        began_s = time.perf_counter()
        call()
        times_s.append(time.perf_counter() - began_s)
    return 1e3 * statistics.median(times_s)


def main() -> None:
    ansatz, estimator = efficient_su2(QUBITS, reps=4, entanglement="linear"), Estimator(max_bond=32)
    terms = [("ZZ", [i, i + 1], 1.0) for i in range(QUBITS - 1)] + [("X", [i], 0.5) for i in range(QUBITS)]
    energy = SparsePauliOp.from_sparse_list(terms, QUBITS)
    angles = np.random.default_rng(1).random(ansatz.num_parameters)
    bound = ansatz.assign_parameters(angles)
    run_ms = median_ms(lambda: bondchain.run(bound, max_bond=32))
    estimator_ms = median_ms(lambda: estimator.run([(ansatz, energy, angles)]).result())
    print(f"run {run_ms:.2f} ms, estimator {estimator_ms:.2f} ms")


if __name__ == "__main__":
    main()
