"""Noisy circuits for the density method, each with some observables in its middle, and their exact means."""

from collections.abc import Callable
from itertools import combinations

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, random_unitary
from qiskit_aer import AerSimulator
from qiskit_aer.noise import (
    PauliLindbladError,
    amplitude_damping_error,
    depolarizing_error,
    pauli_error,
    thermal_relaxation_error,
)


def bonds(count):
    return [(i, i + 1) for i in [*range(0, count - 1, 2), *range(1, count - 1, 2)]]


def ising(count, edges, steps, rate=0.01, zz=0.8, x=0.6, z=0.3):
    made, error = QuantumCircuit(count), depolarizing_error(rate, 2)
    for _ in range(steps):
        made.rx(x, range(count))
        made.rz(z, range(count))
        for edge in edges:
            made.rzz(zz, *edge)
            made.append(error, edge)
    return made


def grid_edges(count, rows):
    down = [(i, i + 1) for i in range(count) if (i + 1) % rows]
    tops = [*range(0, count - rows, 2 * rows), *range(rows, count - rows, 2 * rows)]
    return down + [(top + row, top + rows + row) for top in tops for row in range(rows)]


def xxz(count, steps=16, delta=0.7, damping=0.005, flip=0.005):
    made, error = QuantumCircuit(count), pauli_error([("Z", flip), ("I", 1 - flip)])
    error = error.compose(amplitude_damping_error(damping)) if damping else error
    made.x(range(1, count, 2))
    for edge in bonds(count) * steps:
        made.rxx(0.25, *edge)
        made.ryy(0.25, *edge)
        made.rzz(0.25 * delta, *edge)
        for qubit in edge:
            made.append(error, [qubit])
    return made


def cat(count, rate=0.002, inside=None):
    """A GHZ state is made from the middle outwards, and unmade. The middle Z then holds its coherence."""
    made, middle, error = QuantumCircuit(count), count // 2, depolarizing_error(rate, 2)
    edges = [(middle, middle + 1)]
    for k in range(1, middle + 1):
        edges += [(middle - k + 1, middle - k)] + [(middle + k, middle + k + 1)] * (middle + k < count - 1)
    made.h(middle)
    for edge in edges:
        made.cx(*edge)
        made.append(error, edge)
    if inside:
        made.compose(inside, inplace=True)
    for edge in reversed(edges):
        made.cx(*edge)
        made.append(error, edge)
    made.h(middle)
    return made


def there_and_back(circuit):
    """Each gate's noise follows its inverse too."""
    made, noise = circuit.copy(), []
    for item in reversed(circuit.data):
        if item.name == "quantum_channel":
            noise.append(item)
            continue
        made.append(item.operation.inverse(), item.qubits)
        while noise:
            made.append(noise.pop())
    return made


def device(count, rng):
    """Random turns and CZ. Each pair has its own rate of errors, and each qubit its own T1 and T2."""
    made = QuantumCircuit(count)
    of_pairs = [depolarizing_error(rate, 2) for rate in rng.uniform(0.004, 0.012, count)]
    of_qubits = [thermal_relaxation_error(t1, 1.2 * t1, 1) for t1 in rng.uniform(250, 1000, count)]
    for edge in bonds(count) * 12:
        for qubit in edge:
            made.rx(rng.uniform(0.2, 0.7), qubit)
            made.rz(rng.uniform(0, 6.2), qubit)
        made.cz(*edge)
        made.append(of_pairs[edge[0]], edge)
        for qubit in edge:
            made.append(of_qubits[qubit], [qubit])
    return made


def learned(count, rng):
    """Kicks, with a sparse Pauli-Lindblad error on each layer."""
    terms = [(letter, [i], 1) for i in range(count) for letter in "XYZ"]
    terms += [(a + b, edge, 1) for edge in bonds(count) for a in "XYZ" for b in "XYZ"]
    paulis, made = SparsePauliOp.from_sparse_list(terms, count).paulis, QuantumCircuit(count)
    errors = [PauliLindbladError(paulis, rng.exponential(2e-4, len(terms))) for _ in range(2)]
    x, zz = rng.uniform(0.4, 1.2), rng.uniform(0.6, np.pi / 2)
    for layer in range(24):
        made.rx(x * (1 - layer % 2), range(count))
        made.rzz(zz, range(layer % 2, count - 1, 2), range(layer % 2 + 1, count, 2))
        made.append(errors[layer % 2], range(count))
    return made


def scrambled(count, rng):
    made, error = QuantumCircuit(count), depolarizing_error(rng.uniform(0.002, 0.02), 2)
    for edge in bonds(count) * 5:
        made.unitary(random_unitary(4, rng), edge)
        made.append(error, edge)
    return made


def qaoa(count, rng):
    pairs = list(combinations(range(count), 2))
    edges, made = (
        [pairs[at] for at in rng.choice(len(pairs), 3 * count // 2, replace=False)],
        QuantumCircuit(count),
    )
    made.h(range(count))
    for share in 0.3, 0.6, 0.9:
        made.compose(ising(count, edges, 1, 0.005, zz=share, x=share - 1.2, z=0), inplace=True)
    return made


def monitored(count, rng):
    """Weak gates, with measurements and resets whose outcomes nothing reads."""
    made = QuantumCircuit(count, count)
    for _ in range(12):
        made.compose(ising(count, bonds(count), 1, 0.002, *rng.uniform(0.5, 1.1, 3)), inplace=True)
        measured, reset = rng.choice(count, 2, replace=False).tolist()
        made.measure(measured, measured)
        made.reset(reset)
    made.rx(0.3, range(count))
    return made


def cooled(count, rng):
    """Small steps under strong damping, as in a Lindblad equation."""
    made, error = QuantumCircuit(count), amplitude_damping_error(rng.uniform(0.005, 0.04))
    step = ising(count, bonds(count), 1, 1e-4, *rng.uniform(0.2, 0.4, 3))
    for _ in range(40):
        made.compose(step, inplace=True)
        for qubit in range(count):
            made.append(error, [qubit])
    return made


def mirror(count, rng, reach):
    """Drawn gates and their inverses, with weak damping, as in mirror benchmarking."""
    half, damping = QuantumCircuit(count), amplitude_damping_error(10 ** rng.uniform(-3, -2))
    for _ in range(rng.integers(3, 7) * count if reach > 1 else rng.integers(6, 16) * count):
        first = int(rng.integers(count))
        second = int(rng.choice([each for each in range(count) if 0 < abs(each - first) <= reach]))
        half.cx(first, second)
        getattr(half, rng.choice(["h", "s", "t", "sx"]))(first)
    made = QuantumCircuit(count)
    for item in half.compose(half.inverse()).data:
        made.append(item)
        for qubit in item.qubits * (item.name == "cx"):
            made.append(damping, [qubit])
    return made


Maker = Callable[[int, np.random.Generator], QuantumCircuit]
# The estimates were chosen by these families,
FITTED: dict[str, Maker] = {
    "kicks": lambda n, rng: ising(n, bonds(n), 20, 10 ** rng.uniform(-3, -1.7), *rng.uniform(0.3, 0.9, 3)),
    "xxz": lambda n, rng: xxz(n, 20, rng.uniform(0, 1.5), *rng.uniform(0.001, 0.008, 2)),
    "echo": lambda n, rng: there_and_back(ising(n, bonds(n), 6, 0.003, *rng.uniform(0.8, 1.3, 2))),
    "device": device,
    "mirror": lambda n, rng: mirror(n, rng, reach=n),
    "near-mirror": lambda n, rng: mirror(n, rng, reach=1),
}
# and then scored on these.
HELD_OUT: dict[str, Maker] = {
    "grid": lambda n, rng: ising(n, grid_edges(n, 2), 8, 0.005, *rng.uniform(0.3, 0.9, 3)),
    "ring": lambda n, rng: ising(n, [*bonds(n), (0, n - 1)], 12, 0.003, *rng.uniform(0.4, 1.2, 3)),
    "learned": learned,
    "scrambled": scrambled,
    "qaoa": qaoa,
    "monitored": monitored,
    "cooled": cooled,
}

# For each: the circuit, the letters that are read from its middle qubit on, their means, and to what error.
# The last two have exact means. The others' are from caps of 192 and more.
LARGE = {
    "kicks-60": (lambda: ising(60, bonds(60), 20), "Z ZZ X", (0.3750, 0.3933, 0.2386), 2e-3),
    "xxz-40": (lambda: xxz(40), "Z ZZ XX", (0.1410, -0.1337, -0.1202), 1e-3),
    "grid-40": (lambda: ising(40, grid_edges(40, 4), 5, zz=0.6), "Z ZZ X", (0.6377, 0.5369, 0.2937), 1e-3),
    "free-40": (lambda: xxz(40, delta=0, damping=0), "Z XY YZY", (-0.0793, 0.1277, 0.1136), 1e-4),
    "cat-80": (lambda: cat(80), "Z ZZ IZ", (0.7288, 0.7288, 0.9881), 1e-4),
}


def observables(words, first):
    return [" ".join(f"{letter}{at}" for at, letter in enumerate(word, first)) for word in words.split()]


def exact_means(circuit, texts):
    """By Aer's density matrix, so for a dozen qubits at most."""
    made = QuantumCircuit(circuit.num_qubits)
    for item in circuit.data:
        qubits = [circuit.find_bit(qubit).index for qubit in item.qubits]
        if item.name == "measure":
            made.append(pauli_error([("Z", 0.5), ("I", 0.5)]), qubits)
        elif isinstance(error := getattr(item.operation, "_quantum_error", None), PauliLindbladError):
            for generator, rate in zip(
                error.generators, error.rates, strict=True
            ):  # Whole, it would not fit.
                own = np.flatnonzero(generator.x | generator.z).tolist()
                made.append(PauliLindbladError([generator[own]], [rate]), [qubits[at] for at in own])
        else:
            made.append(item.operation, qubits)
    for text in texts:
        letters, qubits = zip(*((word[0], int(word[1:])) for word in text.split()), strict=True)
        string = SparsePauliOp.from_sparse_list([("".join(letters), qubits, 1)], circuit.num_qubits)
        made.save_expectation_value(string, range(circuit.num_qubits), label=text)
    found = AerSimulator(method="density_matrix", max_parallel_threads=1).run(made, shots=1).result().data()
    return np.array([found[text] for text in texts])
