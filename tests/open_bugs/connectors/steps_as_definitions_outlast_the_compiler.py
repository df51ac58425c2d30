"""Promised (P72): a circuit may have 1,500 qubits and 3 million gates.

The scene: Qiskit exports a ramp whose steps are each a `PauliEvolutionGate`, and so each a definition. At
the full size that file is refused, as compiling takes more than 900 s. Here a fiftieth of it is timed. The
control calls `decompose` first, and its full size runs in 14 s.

The cause: `_unfold` in circuit/readers/bulk.py places the calls in a definition one at a time, and unfolds
and fuses `rxx` and `ryy` anew for each. Outside a definition, all calls of a gate are placed at once.

Found by a model, in an independent test of the clients.
"""

from qiskit import QuantumCircuit, qasm3
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp

from bondchain.circuit.options import CompileLimits
from tests.open_bugs.scenes import CONTROL, file_of, main, run

QUBITS, STEPS, FULL_SIZE = 300, 100, 3_000_000


def scene():
    bonds = [*range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2)]
    terms = [(letters, [i, i + 1], 0.5) for i in bonds for letters in ("XX", "YY")]
    hopping, circuit = SparsePauliOp.from_sparse_list(terms, QUBITS), QuantumCircuit(QUBITS)
    circuit.x(range(QUBITS // 2))
    for step in range(STEPS):
        circuit.append(PauliEvolutionGate(hopping, 1e-3 * (1 + step / STEPS)), circuit.qubits)
    path = file_of(qasm3.dumps(circuit.decompose("PauliEvolution") if CONTROL else circuit))
    took_s = run(path, 16, "Z0").timing.compile_s
    full_s = took_s * FULL_SIZE / (STEPS * len(terms))
    return full_s > CompileLimits().time_s, f"it compiles in {took_s:.1f} s, so the whole in {full_s:.0f} s"


main(scene)
