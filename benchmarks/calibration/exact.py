"""Exact values of Pauli strings, by methods that share nothing with a matrix product state."""

from collections.abc import Callable, Iterator

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer import AerSimulator

from benchmarks.calibration.families import PAULIS, Gate, Steps
from benchmarks.calibration.hard_families import CX
from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliString

Oracle = Callable[[PauliString], float]
I, X, Y, Z = PAULIS.values()  # noqa: E741
MAJORANAS = {1: np.array([X, Y]), 2: np.array([np.kron(X, I), np.kron(Y, I), np.kron(Z, X), np.kron(Z, Y)])}


def add_gates(circuit: QuantumCircuit, gates: list[Gate]) -> None:
    for qubits, matrix in gates:
        circuit.unitary(matrix, qubits[::-1])  # Qiskit's first qubit is the least significant.


def by_state_vector(qubit_count: int, stretches: Steps) -> Iterator[Oracle]:
    """An oracle for the state after each stretch of gates."""
    circuit = QuantumCircuit(qubit_count)
    for at, gates in enumerate(stretches):
        add_gates(circuit, gates)
        circuit.save_statevector(label=str(at))
    states = AerSimulator(method="statevector", max_parallel_threads=1).run(circuit).result().data()
    for at in range(len(stretches)):

        def value(string: PauliString, state=states[str(at)]) -> float:
            qubits, letters = zip(*string, strict=True)
            operator = SparsePauliOp.from_sparse_list([("".join(letters), qubits, 1)], qubit_count)
            return state.expectation_value(operator).real

        yield value


def by_free_fermions(qubit_count: int, stretches: Steps) -> Iterator[Oracle]:
    """Matchgates only rotate the Majorana operators γ, so the matrix -i<γγ> holds the whole state.

    A cat state has one such matrix for each branch. They differ all along the chain, so no string that is
    much shorter than the chain joins them, and its value is their mean.
    """
    shares, bit_strings, start_gates = _branches(qubit_count, stretches[0])
    covariances = [np.kron(np.diag(1.0 - 2 * bits), [[0.0, 1], [-1, 0]]) for bits in bit_strings]

    def value(string: PauliString) -> float:
        return np.dot(shares, [_by_wicks_theorem(covariance, string) for covariance in covariances])

    for gates in stretches[0][start_gates:], *stretches[1:]:
        for qubits, matrix in gates:
            own, gammas = slice(2 * qubits[0], 2 * qubits[-1] + 2), MAJORANAS[len(qubits)]
            rotation = np.einsum("aij,bji->ab", matrix.conj().T @ gammas @ matrix, gammas).real / len(matrix)
            assert np.allclose(rotation @ rotation.T, np.eye(len(gammas))), "not a matchgate"
            for covariance in covariances:
                covariance[own] = rotation @ covariance[own]
                covariance[:, own] = covariance[:, own] @ rotation.T
        yield value


def _branches(qubit_count: int, gates: list[Gate]) -> tuple[Array, Array, int]:
    """The weights and bits of the branches that the first gates prepare, and the number of those gates."""
    is_cat = np.array_equal(gates[1][1], CX)  # Then the first gate has turned qubit 0.
    shares = np.abs(gates[0][1][:, 0]) ** 2 if is_cat else np.ones(1)
    bits = np.zeros((len(shares), qubit_count), int)
    bits[1:, 0] = 1
    for count, (qubits, matrix) in enumerate(gates[is_cat:], is_cat):
        if np.array_equal(matrix, CX):
            bits[:, qubits[1]] ^= bits[:, qubits[0]]
        elif np.array_equal(matrix, X):
            bits[:, qubits[0]] ^= 1
        else:
            return shares, bits, count
    return shares, bits, len(gates)


def _by_wicks_theorem(covariance: np.ndarray, string: PauliString) -> float:
    """Write the string as a product of Majoranas, from the right: each puts a Z on all sites to its left."""
    letters, modes, phase = dict(string), list[int](), 1 + 0j
    if sum(letter != "Z" for letter in letters.values()) % 2:
        return 0.0  # It would change the parity.
    for qubit in range(string[-1][0], string[0][0] - 1, -1):
        own, factor = _MAJORANAS_OF[letters.get(qubit, "I"), len(modes) % 2]
        modes, phase = [2 * qubit + mode for mode in own] + modes, phase * factor
    return (1j ** (len(modes) // 2) * _pfaffian(covariance[np.ix_(modes, modes)]) / phase).real


_MAJORANAS_OF = {  # A letter, with or without a Z from the right: its own Majoranas, and their phase.
    (letter, is_odd): (own, phase)
    for letter, pauli in PAULIS.items()
    for is_odd in (0, 1)
    for own, product in {(): I, (0,): X, (1,): Y, (0, 1): X @ Y}.items()
    if (phase := np.trace(pauli @ product @ (Z if is_odd else I)) / 2)
}


def _pfaffian(matrix: np.ndarray) -> float:
    """Eliminate the first mode together with the one that it is most strongly paired with."""
    value = 1.0
    while len(matrix):
        partner = 1 + int(np.abs(matrix[0, 1:]).argmax())
        if (pivot := matrix[0, partner]) == 0:
            return 0.0
        value *= pivot * (-1) ** (partner - 1)
        update = np.outer(matrix[partner], matrix[0]) / pivot
        rest = [mode for mode in range(1, len(matrix)) if mode != partner]
        matrix = (matrix + update - update.T)[np.ix_(rest, rest)]
    return value


ORACLES = {"vector": by_state_vector, "fermions": by_free_fermions}
