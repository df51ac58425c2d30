"""Small programs, and what a dense state vector says of them. Shares no code with the readout."""

import io

import numpy as np
from msgspec.structs import replace
from scipy.stats import unitary_group

from bondchain.mps.program import Program
from bondchain.mps.writer import write_program

PAULIS = {"X": np.array([[0, 1], [1, 0]]), "Y": np.array([[0, -1j], [1j, 0]]), "Z": np.diag([1, -1])}


def program_of(qubit_count, gates, barrier_layers=()):
    """From (layer, bond, matrix)."""
    layers, bonds = (np.array([gate[column] for gate in gates], int) for column in (0, 1))
    matrices = np.array([gate[2] for gate in gates], complex).reshape(-1, 4, 4)
    file = io.BytesIO()
    write_program(file, qubit_count, layers, bonds, np.arange(len(gates)), matrices, 0, barrier_layers)
    return Program(file)


def brickwork(qubit_count, depth, seed=0):
    """The gates of a random circuit."""
    places = [(layer, bond) for layer in range(depth) for bond in range(layer % 2, qubit_count - 1, 2)]
    matrices = unitary_group.rvs(4, size=len(places) + 2, random_state=seed)
    return [(*place, matrix) for place, matrix in zip(places, matrices, strict=False)]


def dense(sites):
    """The normalised state that the sites hold, with one axis for each qubit."""
    state = np.ones(1)
    for site in sites:
        state = np.tensordot(state, site.tensor, 1)
    return state[..., 0] / np.linalg.norm(state)


def mean(state, string):
    """Of a Pauli string such as "X0 Z3"."""
    changed = state
    for word in string.split():
        qubit = int(word[1:])
        changed = np.moveaxis(np.tensordot(PAULIS[word[0]], changed, (1, qubit)), 0, qubit)
    return np.vdot(state, changed).real


def schmidt_values(state, bond):
    return np.linalg.svd(state.reshape(2 ** (bond + 1), -1), compute_uv=False)


def random_strings(qubit_count, count, rng, longest=None):
    def one():
        first = rng.integers(qubit_count)
        near = np.arange(first, min(qubit_count, first + (longest or qubit_count)))
        qubits = rng.permutation(near)[: rng.integers(1, len(near) + 1)]
        return " ".join(f"{rng.choice(list('XYZ'))}{qubit}" for qubit in qubits)

    return tuple(one() for _ in range(count))


def untimed(point):
    return replace(point, reading_cpu_s=0.0)
