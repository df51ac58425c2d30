"""Promised: a library gate is one gate for a noise model (P28).

The scene: a `QFTGate` is inverted twice, and gets the noise of its parts. The control does not invert it.

The cause: it is then a plain `Gate` named `qft`, like one that a user has given the textbook's definition.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.circuit.library import QFTGate, RYGate
from qiskit_aer.noise import NoiseModel, coherent_unitary_error

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    model, circuit = NoiseModel(), QuantumCircuit(2)
    model.add_all_qubit_quantum_error(coherent_unitary_error(RYGate(0.5).to_matrix()), ["h"])
    circuit.append(QFTGate(2) if CONTROL else QFTGate(2).inverse().inverse(), [0, 1])
    return differs("<Z0> is", run(circuit, 4, "Z0", noise_model=model, shots=1).values, [0])


judge(scene, "the gate has no noise", may_refuse=True)
