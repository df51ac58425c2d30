"""Warm gates against the full update and a state vector, on circuits with much structure and little noise.

Generic gates give generic spectra, on which nearly any split works. These circuits have deficient ranks,
equal weights, permutations, idle qubits and sudden changes. To try many:

    .venv/bin/python -m tests.mps.kernel.structured FIRST COUNT
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np
from scipy.linalg import expm

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.site import zero_site
from tests.mps.oracles import PAULIS, dense

TIGHT_FROM = 10**6  # These seeds have the least cap that loses next to nothing, so no loss hides a bad gate.
ONE, X, Y, Z = np.eye(2), *(PAULIS[letter] for letter in "XYZ")
SWAP, CX = np.eye(4)[[0, 2, 1, 3]], np.eye(4)[[0, 1, 3, 2]]
CLIFFORD_AND_T = [ONE, X, (X + Z) / 2**0.5, np.diag([1, 1j]), np.diag([1, 1j**0.5])]
COUPLINGS = [
    np.kron(Z, Z),
    np.kron(X, X),
    np.kron(X, X) + np.kron(Y, Y),
    np.kron(Z, Z) + np.kron(X, ONE),
    np.kron(ONE - Z, Y),
]


def nested_pairs(rng, qubit_count):
    """Pairs around the middle, some strong and some faint. The innermost qubits may stay idle."""
    middle = qubit_count // 2
    for distance in range(middle - 1, rng.integers(-1, 1), -1):
        angle = rng.choice([np.pi / 4, np.pi / 4, 0.4, 0.03, 1e-3, 1e-5])
        yield middle - 1, CX @ np.kron(expm(-1j * angle * Y), ONE)
        for step in range(1, distance + 1):
            yield from ((middle - 1 - step, SWAP), (middle - 1 + step, SWAP))


def reversible(rng, qubit_count):
    for _ in range(rng.integers(10, 120)):
        turns = np.kron(*(CLIFFORD_AND_T[each] for each in rng.integers(rng.integers(1, 6), size=2)))
        yield rng.integers(qubit_count - 1), [CX, SWAP @ CX @ SWAP, SWAP, np.eye(4)][rng.integers(4)] @ turns


def small_steps(rng, qubit_count, is_brief):
    coupling = COUPLINGS[rng.integers(len(COUPLINGS))]
    matrix = expm(-1j * rng.choice([0, 1e-8, 1e-4, 3e-3, 0.01, 0.02, 0.04]) * coupling)
    bonds = [*range(0, qubit_count - 1, 2), *range(1, qubit_count - 1, 2)]
    busy = [bond for bond in bonds if bond == qubit_count // 2 - 1 or rng.random() < rng.choice([0, 0.5, 1])]
    for _ in range(rng.integers(1, 4 if is_brief else 40)):
        yield from ((bond, matrix) for bond in busy)


def circuit_of(rng, is_brief):
    qubit_count = int(rng.choice([8, 10, 12]))
    gates = list(nested_pairs(rng, qubit_count))
    for _ in range(rng.integers(1, 4)):
        gates += reversible(rng, qubit_count) if rng.random() < 0.5 else []
        gates += small_steps(rng, qubit_count, is_brief)
    return qubit_count, gates


def after(left, right, matrix):
    """The weighted pair after the gate, as a matrix of norm 1."""
    pair = np.tensordot(left.schmidt[:, None, None] * left.tensor.dense(), right.tensor.dense(), 1)
    pair = (matrix @ pair.reshape(len(pair), 4, -1)).reshape(2 * len(pair), -1)
    return pair / np.linalg.norm(pair)


def distance(exact, found):
    """The amplitude of what is wrong in a state. Its norm and its phase do not matter."""
    found = found / np.linalg.norm(found)
    return np.linalg.norm(exact - found * np.vdot(found, exact))


def faults_of_gate(old, matrix, new, truncation):
    exact, rows = after(*old, matrix), new[1].tensor.dense().reshape(len(new[1].schmidt), -1)
    lost, reported = distance(exact, after(*new, np.eye(4))) ** 2, new[1].discarded - old[1].discarded
    least = np.sum(np.linalg.svdvals(exact)[truncation.max_bond :] ** 2)
    if not np.allclose(rows @ rows.conj().T, np.eye(len(rows)), rtol=0, atol=1e-9):
        yield "its vectors are not orthonormal"
    if abs(lost - reported) > 0.05 * lost + 1e-14 + 1e-15 * old[1].discarded:
        yield f"it lost {lost:.2g} and reported {reported:.2g}"
    if lost > max(4 * least, truncation.cutoff) + 1e-14:
        yield f"it lost {lost:.2g} where {least:.2g} had to go"


class Trial(NamedTuple):
    seed: int
    warm_gates: int
    warm_error: float
    full_error: float
    faults: list[str]


def try_seed(seed):
    rng = np.random.default_rng(seed)
    is_tight = seed >= TIGHT_FROM
    qubit_count, gates = circuit_of(rng, is_brief=is_tight and seed % 2)
    cap, cutoff = int(rng.choice([8, 8, 12, 16, 64])), float(rng.choice([0, 1e-14, 1e-14, 1e-10, 1e-8]))
    exact, errors, faults = np.eye(1, 2**qubit_count, dtype=complex), {}, []
    faint, needed = rng.choice([1e-14, 1e-10, 1e-7]), 8
    for bond, matrix in gates:
        exact = matrix @ exact.reshape(2**bond, 4, -1)
        if is_tight:
            weights = np.linalg.svdvals(exact.reshape(2 ** (bond + 1), -1)) ** 2
            cap = needed = max(needed, int(np.sum(weights > faint)))
    for update in "full", "auto":
        sites, truncation = list(map(zero_site, range(qubit_count))), Truncation(cap, cutoff, update=update)
        for layer, (bond, matrix) in enumerate(gates):
            old = sites[bond : bond + 2]
            sites[bond : bond + 2] = new = apply_gate(*old, matrix, layer, truncation)
            if new[1].warm_gates > old[1].warm_gates:
                faults += [f"gate {layer}: {each}" for each in faults_of_gate(old, matrix, new, truncation)]
        errors[update] = distance(exact.ravel(), dense(sites).ravel())
    admitted = sum(site.discarded_amplitude for site in sites)
    if errors["auto"] > 2 * max(admitted, errors["full"]) + 1e-6:
        faults.append(f"the state is off by {errors['auto']:.2g}, and admits to {admitted:.2g}")
    return Trial(seed, int(sum(site.warm_gates for site in sites)), errors["auto"], errors["full"], faults)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        trials = list(pool.map(try_seed, range(first, first + count), chunksize=10))
    faulty = [trial for trial in trials if trial.faults]
    worse = [trial for trial in trials if trial.warm_error > 3 * trial.full_error + 1e-6]
    for trial in faulty[:20]:
        print(f"seed {trial.seed}: {trial.faults[0]}")
    for trial in sorted(worse, key=lambda trial: trial.full_error / trial.warm_error)[:20]:
        print(f"seed {trial.seed}: off by {trial.warm_error:.2g}, and by {trial.full_error:.2g} in full")
    warm_gates = sum(trial.warm_gates for trial in trials)
    print(f"{count} circuits, {warm_gates} warm gates: {len(faulty)} faulty, {len(worse)} far worse")
    sys.exit(bool(faulty or worse))
