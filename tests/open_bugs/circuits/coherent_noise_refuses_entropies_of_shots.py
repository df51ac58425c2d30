"""Promised: the shots of a noisy circuit give mean entropies, also if the compiler has reordered the qubits.

Eight qubits have gates between distant pairs. The model's only error is a coherent one, rzz(0.1) after each
cx, so all shots have one state. In the control that error has the chance 1 - 1e-9.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import RZZGate
from qiskit.quantum_info import Statevector, entropy, partial_trace
from qiskit_aer.noise import NoiseModel, coherent_unitary_error, mixed_unitary_error

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def scene():
    circuit, noisy = QuantumCircuit(8), QuantumCircuit(8)
    for qubit in [0, 1, 2, 3] * 3:
        for each in circuit, noisy:
            each.ry(0.4 + qubit, qubit)
            each.cx(qubit, qubit + 4)
        noisy.rzz(0.1, qubit, qubit + 4)
    wanted = [entropy(partial_trace(Statevector(noisy), range(bond + 1))) for bond in range(7)]

    model, turn = NoiseModel(), RZZGate(0.1).to_matrix()
    nearly_sure = mixed_unitary_error([(turn, 1 - 1e-9), (np.eye(4), 1e-9)])
    model.add_all_qubit_quantum_error(nearly_sure if CONTROL else coherent_unitary_error(turn), "cx")
    result = run_small(circuit, noise_model=model, entropies=True, shots=20, seed=1)
    return differs("the entropies", result.entropies, wanted, 1e-6)


judge(scene, "the shots have their entropies")
