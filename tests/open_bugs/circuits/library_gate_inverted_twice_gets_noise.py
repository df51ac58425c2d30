"""Promised: a library gate under an inverse gets only the noise of its own name (dynamic-circuits.md).

The scene: the model has an error on `h`. A circuit with a `QFTGate` is inverted twice, as when one with an
inverse transform is mirrored. It then gets that error. The control does not invert it.

The cause: readers/gates/inverses.py looks only at names that end in `_dg`.

Found by a model, in an independent test of the fixes to circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.circuit.library import QFTGate, RYGate
from qiskit_aer.noise import NoiseModel, coherent_unitary_error

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def scene():
    circuit, model = QuantumCircuit(2), NoiseModel()
    circuit.append(QFTGate(2), [0, 1])
    model.add_all_qubit_quantum_error(coherent_unitary_error(RYGate(0.5).to_matrix()), "h")
    found = run_small(circuit if CONTROL else circuit.inverse().inverse(), noise_model=model)
    return differs("<Z> is", found.values, [0, 0])


judge(scene, "the library's gate is not opened")
