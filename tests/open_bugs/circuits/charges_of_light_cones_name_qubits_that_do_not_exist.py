"""P21: results, and all else that names a qubit, use the user's numbering.

Twelve qubits have three rounds of hopping between random pairs. Z is read on each, by light cones, of which
there are several. The result's charges list the qubits that they count. The control has no light cone.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small

COUNT = 12


def scene():
    circuit, random = QuantumCircuit(COUNT), np.random.default_rng(1)
    circuit.x(range(0, COUNT, 2))
    for _ in range(3):
        for pair in random.permutation(COUNT).reshape(-1, 2).tolist():
            circuit.append(XXPlusYYGate(0.5), pair)
    result, state = run_small(circuit, light_cone=not CONTROL), Statevector(circuit)
    named = {qubit for charge in result.symmetry.charges for qubit in charge.qubits}
    if strays := named - set(range(COUNT)):
        return f"the charges of {COUNT} qubits name {len(strays)} others, up to qubit {max(strays)}"
    return differs(
        "Z", result.values, [state.expectation_value(Pauli("Z"), [each]).real for each in range(COUNT)]
    )


judge(scene, "the charges name only the circuit's qubits")
