"""Gates and sites with a conserved charge, whose zeros are exact."""

import numpy as np
from scipy.stats import unitary_group

from bondchain.mps.gate import apply_gate
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.reference.fingerprint import noise

# The sets of two-qubit states that a gate mixes, and where it then sends each state.
KINDS = {
    "U(1)": ([[0], [1, 2], [3]], [0, 1, 2, 3]),
    "Z2": ([[0, 3], [1, 2]], [0, 1, 2, 3]),
    "flipped U(1)": ([[0], [1, 2], [3]], [3, 2, 1, 0]),
    "staggered U(1)": ([[1], [0, 3], [2]], [0, 1, 2, 3]),
}


def symmetric_matrix(kind, rng):
    groups, order = KINDS[kind]
    matrix = np.zeros((4, 4), complex)
    for group in groups:
        matrix[np.ix_(group, group)] = (
            unitary_group.rvs(2, 1, rng) if group[1:] else np.exp(6j * rng.random())
        )
    return matrix[order]


def symmetric_brickwork(kind, qubit_count, depth, seed=0):
    """The gates of a random circuit. The two ends, where they have no gate, are flipped with the others."""
    rng, gates = np.random.default_rng(seed), []
    for layer in range(depth):
        kind_here = "U(1)" if kind == "flipped U(1)" and layer % 2 else kind
        gates += [
            (layer, bond, symmetric_matrix(kind_here, rng)) for bond in range(layer % 2, qubit_count - 1, 2)
        ]
    return gates


def start_bits(kind, qubit_count):
    """With the charge in the middle of its range."""
    return ("0" * qubit_count if kind == "staggered U(1)" else "01" * qubit_count)[:qubit_count]


def evolved(kind, qubit_count, gates, truncation):
    sites = [zero_site(index, start_bits(kind, qubit_count)) for index in range(qubit_count)]
    for layer, bond, matrix in gates:
        sites[bond : bond + 2] = apply_gate(*sites[bond : bond + 2], matrix, layer, truncation)
    return sites


def graded_gate(sizes, modulus=99):
    """A gate with steep weights: most rows are light, and none is too long."""
    left, right, matrix = charged_gate(sizes, modulus, decay=1 - 18 / max(sizes))
    return left, right, matrix * (2 / max(sizes))


def charged_gate(sizes, modulus=99, decay=0.99):
    """Two sites whose bonds all have these sectors, and a matrix. The same numbers on every machine."""

    def site(index):
        places = [(a, s, (a + s - index) % modulus) for a in range(len(sizes)) for s in (0, 1)]
        blocks = [
            Block(a, s, b, noise(sizes[a], sizes[b], seed=100 * index + 2 * a + s))
            for a, s, b in places
            if b < len(sizes)
        ]
        schmidt = np.concatenate([np.cumprod(np.full(size, decay)) for size in sizes])
        return Site(index, BlockTensor.from_blocks(sizes, sizes, blocks), schmidt)

    charges = np.array([0, 1, 1, 2]) % modulus
    return site(0), site(1), noise(4, 4) * (charges[:, None] == charges)
