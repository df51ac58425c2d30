"""Products of ladder operators that are too long to be written out as Pauli strings."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator, SparseObservable, Statevector, random_unitary

import bondchain
from bondchain.readout.ladders import MATRICES

COUNT = 8
TOO_MANY = "n0 " * 18  # With this beside them, all products stay whole.
NAMES = "X", "Y", "Z", "n", "S+", "S-", "c", "c+"


def applied(factors, state):
    for name, qubit in reversed(factors):
        letter = {"S+": "+", "c": "+", "S-": "-", "c+": "-"}.get(name, name)
        state = state.evolve(Operator(MATRICES[letter]), [qubit])
        for lower in range(qubit * name.startswith("c")):
            state = state.evolve(Operator(MATRICES["Z"]), [lower])
    return state


def circuit_of(kind, rng):
    circuit = QuantumCircuit(COUNT)
    if kind != "dense":
        circuit.x(range(0, COUNT, 2))
    if kind == "turned":
        circuit.h(range(COUNT))
    for _ in range(40):
        pair, angle = rng.choice(COUNT, 2, replace=False).tolist(), rng.uniform(0.3, 1.2)
        if kind == "dense":
            circuit.unitary(random_unitary(4, seed=rng), pair)
        else:
            circuit.ryy(angle, *pair)
            (circuit.rzz if kind == "turned" else circuit.rxx)(angle, *pair)
    return circuit


@pytest.mark.parametrize("way", ["plain", "bra", "light cone", "bars"])
@pytest.mark.parametrize("kind", ["dense", "charged", "turned"])
def test_whole_products_agree_with_a_state_vector(kind, way):
    rng = np.random.default_rng(5)
    circuit, other = circuit_of(kind, rng), circuit_of("dense", rng)
    products = [
        [(str(rng.choice(NAMES)), int(rng.integers(COUNT))) for _ in range(rng.integers(2, 7))]
        + [("n", at % 8)]
        for at in range(120)
    ]
    texts = [f"p{at} = " + " ".join(f"{a}{b}" for a, b in each) for at, each in enumerate(products)]
    options = {"light_cone": way == "light cone", "progress": False}
    if way == "bra":
        options["bra"] = bondchain.run(other, 16, keep_state=True, progress=False).state
    result = bondchain.run(circuit, [8, 16] if way == "bars" else 16, [*texts, TOO_MANY], cutoff=0, **options)
    state = Statevector(circuit)
    images = np.array([applied(each, state).data for each in products])
    means = images @ state.data.conj()
    assert np.count_nonzero(abs(means) > 1e-4) > 15
    np.testing.assert_allclose(result.values[:-1], means, atol=1e-10)
    if way == "bra":
        found = np.asarray(result.matrix_elements)[:-1]
        np.testing.assert_allclose(found, images @ Statevector(other).data.conj(), atol=1e-10)


def test_a_product_of_two_hundred_factors_keeps_its_relative_precision():
    angles, circuit = np.linspace(1.7, 2.6, 200), QuantumCircuit(200)
    for qubit, angle in enumerate(angles):
        circuit.ry(angle, qubit)
    observables = [" ".join(f"{name}{qubit}" for qubit in range(200)) for name in ("n", "S+")]
    result = bondchain.run(circuit, 4, [*observables, SparseObservable("0" * 200)], progress=False)
    factors = np.sin(angles / 2) ** 2, np.sin(angles) / 2, np.cos(angles / 2) ** 2
    np.testing.assert_allclose(result.values, np.prod(factors, axis=1), rtol=1e-9)


def test_shots_read_whole_products_on_qubits_that_have_no_gate():
    circuit = QuantumCircuit(60, 1)
    circuit.x(range(20))
    circuit.h(20)
    circuit.measure(20, 0)
    with circuit.if_test((0, 0)):
        circuit.x(20)
    ones = " ".join(f"n{qubit}" for qubit in range(21))
    result = bondchain.run(circuit, 4, [f"{ones} S+50 S-50", f"{ones} n50"], shots=8, progress=False)
    np.testing.assert_allclose(result.values, [1, 0], atol=1e-12)


def test_a_whole_product_may_keep_only_two_qubits_that_have_gates():
    circuit = QuantumCircuit(20)
    circuit.h(0), circuit.reset(0), circuit.h([0, 1]), circuit.t(0), circuit.cx(0, 1)
    idle = " ".join(f"S+{qubit} S-{qubit}" for qubit in range(2, 20))
    result = bondchain.run(circuit, 4, [f"n0 n1 {idle}", f"S+0 n1 {idle}"], shots=8, progress=False)
    np.testing.assert_allclose(result.values, [0.25, 0.25 * np.exp(0.25j * np.pi)], atol=1e-12)
