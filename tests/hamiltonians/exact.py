"""Drawn Hamiltonians, and exact answers for them from state vectors. It shares no code with bondchain."""

from itertools import combinations, pairwise

import numpy as np
from qiskit.quantum_info import SparsePauliOp
from scipy.integrate import solve_ivp
from scipy.sparse.linalg import eigsh

KINDS = "xxz", "ising", "dense", "frustrated", "ions", "fermions", "cluster", "ring", "wide"


def operator(terms, count):
    return SparsePauliOp.from_sparse_list(terms, count)


def text(terms):
    return " + ".join(
        f"{w!r} " + " ".join(f"{p}{q}" for p, q in zip(ps, qs, strict=True)) for ps, qs, w in terms
    )


def draw_terms(kind, count, rng):
    """As (letters, qubits, weight). The second list has terms to drive, which keep the same charge."""

    def weight(mean=0.0):
        return float(mean + rng.uniform(-0.5, 0.5))

    def exchange(pairs, mean):
        weights = ((pair, weight(mean), weight(mean)) for pair in map(list, pairs))
        return [term for at, a, b in weights for term in (("XX", at, a), ("YY", at, a), ("ZZ", at, b))]

    def fields(letter, mean=0.0):
        return [(letter, [qubit], weight(mean)) for qubit in range(count)]

    chain, triples = list(pairwise(range(count))), [[at, at + 1, at + 2] for at in range(count - 2)]
    if kind == "xxz":
        return exchange(chain, 1) + fields("Z"), rng.permutation(2)[0] * fields("Z") or exchange(
            chain[::2], 0
        )
    if kind == "ising":
        return [("ZZ", list(at), weight(-1)) for at in chain] + fields("X", 1.2), fields("X")
    if kind == "dense":
        pairs = [(a + b, list(at), weight()) for at in chain for a in "XYZ" for b in "XYZ"]
        return pairs + fields("X") + fields("Y") + fields("Z"), [("XY", list(at), weight()) for at in chain]
    if kind == "frustrated":
        return exchange(chain, 1) + exchange([(a, c) for a, _, c in triples], 0.2), fields("Z")
    if kind == "ions":
        pairs = [("XX", [a, b], weight(1) / (b - a) ** 1.5) for a, b in combinations(range(count), 2)]
        return pairs + fields("Z", -1.2), fields("Z")
    if kind == "fermions":
        hops = [(ps, at, w) for at, w in ((at, weight(0.5)) for at in triples) for ps in ("XZX", "YZY")]
        return hops + exchange(chain, 0.7), fields("Z")
    if kind == "cluster":
        return [("ZXZ", at, weight(1)) for at in triples] + fields("X") + fields("Z"), fields("Y")
    if kind == "ring":
        return exchange(pairwise([*(order := rng.permutation(count).tolist()), order[0]]), 1), fields("Z")
    supports = (rng.permutation(count)[: rng.integers(1, 6)].tolist() for _ in range(count))
    strings = [("".join(rng.choice(list("XYZ"), len(at))), at, weight()) for at in supports]
    return strings + fields("X", 0.7) + [("ZZZ", at, weight()) for at in triples[:2]], strings[:2]


def draw_drive(rng, end):
    """A function of time, and the times at which it is not smooth."""
    rate, at = rng.uniform(0.5, 12), rng.uniform(0.1, 0.9) * end
    return [
        (lambda t: 1.5 * np.sin(rate * t + 1), []),
        (lambda t: t / end, []),
        (lambda t: 2.0 * (t > at), [at]),
        (lambda t: min(t / at, 1.0), [at]),
        (lambda t: 4 * np.exp(-(((t - at) * 30 / end) ** 2)), [at]),
    ][rng.integers(5)]


def vector_of_bits(bits):
    return np.eye(1, 2 ** len(bits), int(bits[::-1], 2), complex)[0]


def vector_of_arrays(arrays):
    """Qubit 0 is the lowest bit."""
    vector = np.ones((1, 1))
    for tensor in arrays:
        vector = np.einsum("va,asb->svb", vector, tensor).reshape(-1, tensor.shape[2])
    return vector[:, 0] / np.linalg.norm(vector)


def evolved(still, driven, start, times, breaks=()):
    """The vector at each time. `driven` has pairs of an operator and its drive."""
    still, driven = still.to_matrix(sparse=True), [(each.to_matrix(sparse=True), f) for each, f in driven]
    found, vector = {0.0: start}, start
    for first, last in pairwise(sorted({0.0, *times, *breaks})):

        def slope(t, v, first=first, last=last):
            t = min(max(t, first + 1e-13), last - 1e-13)
            return -1j * (still @ v + sum(drive(t) * (matrix @ v) for matrix, drive in driven))

        found[last] = vector = solve_ivp(slope, (first, last), vector, "DOP853", rtol=1e-12, atol=1e-14).y[
            :, -1
        ]
    return [found[time] for time in times]


def means(operators, vectors):
    """[vector, operator]"""
    matrices = [each.to_matrix(sparse=True) for each in operators]
    return np.array([[np.vdot(vector, each @ vector).real for each in matrices] for vector in vectors])


def sector_of(hamiltonian, bits):
    """For each bit string: the Hamiltonian leads to it from these."""
    links, reached = abs(hamiltonian.to_matrix(sparse=True)) > 1e-12, vector_of_bits(bits) != 0
    while (more := reached | (links @ reached != 0)).sum() > reached.sum():  # quimb makes it float.
        reached = more
    return reached


def lowest_in_sector(hamiltonian, bits):
    """The lowest energy, and its vector."""
    matrix, reached = hamiltonian.to_matrix(sparse=True), sector_of(hamiltonian, bits)
    block, vector = matrix[reached][:, reached], np.zeros(len(reached), complex)
    is_small = block.shape[0] < 600
    energies, vectors = np.linalg.eigh(block.toarray()) if is_small else eigsh(block, 1, which="SA")
    vector[reached] = vectors[:, 0]
    return energies[0], vector
