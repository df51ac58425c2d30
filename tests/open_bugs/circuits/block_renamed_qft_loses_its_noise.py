"""Promised: the parts of a user's block get noise (P28), and no name changes what an operation does (P27a).

The scene: the textbook's QFT is made a gate by `to_gate()`, and then named `qft`. Its parts get no noise.
With commit 7a6028b3 they did. The control names it `fourier`.

The cause: `is_from_library` in circuit/readers/gates/inverses.py takes it for a `QFTGate` that was inverted
twice, since its definition has another name than the gate.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import RYGate
from qiskit_aer.noise import NoiseModel, coherent_unitary_error

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    model, block, circuit = NoiseModel(), QuantumCircuit(2), QuantumCircuit(2)
    model.add_all_qubit_quantum_error(coherent_unitary_error(RYGate(0.5).to_matrix()), ["h"])
    block.h(1)
    block.cp(np.pi / 2, 1, 0)
    block.h(0)
    block.swap(0, 1)
    gate = block.to_gate()
    gate.name = "fourier" if CONTROL else "qft"
    circuit.append(gate, [0, 1])
    return differs("<Z0> is", run(circuit, 4, "Z0", noise_model=model, shots=1).values, [-np.sin(0.5)])


judge(scene, "the block's parts have their noise", may_refuse=True)
