"""Ordinary PennyLane code, on our backend and on PennyLane's own simulator. test_libraries.py runs it."""

import pennylane as qml
from numpy.testing import assert_allclose
from pennylane import numpy as np
from qiskit_aer.noise import NoiseModel, pauli_error

from bondchain.primitives import Backend

SHOTS = 10_000
FIVE_SIGMA = 5 / SHOTS**0.5
WEIGHTS = np.array([[[0.3, 1.1, -0.4], [0.9, 0.5, 0.2], [-1.2, 0.7, 2.0]]], requires_grad=True)


def device(wires: int) -> qml.devices.Device:
    return qml.device("qiskit.remote", wires=wires, backend=Backend(max_bond=16))


def energy(weights):
    qml.StronglyEntanglingLayers(weights, wires=range(3))
    return qml.expval(0.6 * qml.Z(0) @ qml.X(2) - 0.4 * qml.Y(1))


def probabilities(weights):
    qml.StatePrep(np.array([0.6, 0, 0, 0.8j]), wires=[0, 2])
    qml.StronglyEntanglingLayers(weights, wires=range(3))
    qml.SWAP([0, 2])
    qml.Toffoli([2, 0, 1])
    return qml.probs(wires=[1, 0])


def swapped(weights):
    qml.RY(weights[0, 0, 0], wires=0)
    qml.SWAP([0, 2])  # Qiskit's transpiler drops it, and renames the qubits.
    return qml.expval(qml.X(2))


def cat_state():
    qml.Hadamard(0)
    for wire in range(99):
        qml.CNOT([wire, wire + 1])
    qml.X(0)
    return qml.counts()


for function in energy, probabilities, swapped:
    ours, exact = (
        qml.QNode(function, device(3), shots=SHOTS),
        qml.QNode(function, qml.device("default.qubit")),
    )
    assert_allclose(ours(WEIGHTS), exact(WEIGHTS), atol=FIVE_SIGMA)
    if function is energy:
        assert_allclose(qml.grad(ours)(WEIGHTS), qml.grad(exact)(WEIGHTS), atol=FIVE_SIGMA)

assert qml.QNode(cat_state, device(100), shots=100)().keys() == {"1" + "0" * 99, "0" + "1" * 99}


def idle_cz():
    qml.CZ([0, 1])
    return qml.expval(qml.Z(0))


flipping = NoiseModel()  # The CZ must be lowered to a cx, or it would get no noise.
flipping.add_all_qubit_quantum_error(pauli_error([("XX", 1)]), "cx")
noisy = qml.device("qiskit.remote", wires=2, backend=Backend(max_bond=2, noise_model=flipping))
assert_allclose(qml.QNode(idle_cz, noisy, shots=10)(), -1)
