"""Promised: code that was written for the primitives of Qiskit runs unchanged, and they take a start.

The scene: an Estimator has start bits. As is usual, the circuit is transpiled for a line, and the
observables get `apply_layout`. The layout exchanges two qubits, and the values change with no warning. A
start state fares alike. A refusal or a warning is sound too. The control asks for the trivial layout.

The cause: the start is put on the qubits of the transpiled circuit, whatever its initial layout. `Launcher`
in primitives/jobs.py turns the only warning of a layout off.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

import warnings

from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, differs, judge


def scene():
    circuit = QuantumCircuit(3)
    circuit.cx([0, 2], [2, 1])
    placed = transpile(
        circuit,
        coupling_map=CouplingMap.from_line(3),
        basis_gates=["cx", "u"],
        initial_layout=[0, 1, 2] if CONTROL else [0, 2, 1],
        qubits_initially_zero=False,
        seed_transpiler=1,
    )
    observables = [SparsePauliOp(letters).apply_layout(placed.layout) for letters in ("IIZ", "IZI", "ZII")]
    with warnings.catch_warnings(record=True, action="always") as told:
        found = Estimator(4, start_bits="010").run([(placed, observables)]).result()[0].data.evs
    has_warned = any("transpile" in str(each.message) for each in told)
    return "" if has_warned else differs("<Z> is", found, [1, -1, 1])


judge(scene, "the values are right, or have a warning", may_refuse=True)
