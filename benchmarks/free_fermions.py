"""The exact answer of the workloads of free fermions, such as `hopping`, `echo` and `steps`, at any size.

Read a qubit in |1> as a fermion. These gates move each fermion independently of the others, so it is enough
to follow one orbital for each: a column of amplitudes over the sites. The squares in a row add up to that
site's occupation.

The Ising gates do not conserve the number of fermions, but they move Majorana operators in the same way. Each
qubit has two of those. In a row of them, Z is the product of a qubit's own two, and XX that of the two that
face each other across a bond. One more at the start of the row turns X on qubit 0 into such a product too.
"""

import random
from collections.abc import Iterator

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from benchmarks.workloads import EDGE_FIELD, FREE_FERMIONS, HUBBARD_STEP, Hop, hubbard_hops, hubbard_ones


def exact_z(name: str, qubits: int, layers: int, seed: int) -> np.ndarray:
    """<Z> on every qubit after the workload's last layer."""
    if name == "two_charges":
        return after_hubbard_steps(qubits, layers)
    model = FREE_FERMIONS[name]
    gates = model.layers(qubits, layers, random.Random(seed))
    return (
        after_hops(qubits, gates) if model.gate == "hop" else after_kicks(qubits, gates, model.breaks_parity)
    )


def after_kicks(qubits: int, gates: Iterator[list[Hop]], breaks_parity: bool) -> np.ndarray:
    def turn(start: int, angles: np.ndarray) -> None:
        """Mix row `start` with the next, and so on with every fourth row."""
        cos, sin = np.cos(angles), np.sin(angles)
        rotations = np.stack([cos, sin, -sin, cos], axis=1).reshape(-1, 2, 2)
        pairs = sliding_window_view(orbitals.view(float), 2, axis=0, writeable=True)[start::4][: len(angles)]
        pairs.swapaxes(1, 2)[:] = rotations @ pairs.swapaxes(1, 2)

    # The start state pairs the operators off: across the bonds in |+...+>, and within each qubit in |0...0>.
    rows, start = np.eye(2 * qubits + 1), 0 if breaks_parity else 1
    orbitals = (rows[start:-1:2] + 1j * rows[start + 1 :: 2]).T.copy()
    for layer, kicks in enumerate(gates):
        t, p = np.array(kicks).T
        turn(0, np.array([EDGE_FIELD * breaks_parity]))
        turn(2 * (layer % 2) + 1, p)
        turn(2 * (layer % 2) + 2, t)
    return np.sum(orbitals[1::2].conj() * orbitals[2::2], axis=1).imag


def after_hops(qubits: int, gates: Iterator[list[Hop]]) -> np.ndarray:
    orbitals = np.ascontiguousarray(np.eye(qubits, dtype=complex)[:, 1::2])  # The Néel state.
    for layer, hops in enumerate(gates):
        t, p = np.array(hops).reshape(-1, 2).T
        phase, stay, move = np.exp(0.5j * p), np.cos(t), -1j * np.sin(t)
        matrices = np.stack([phase**2 * stay, phase * move, phase * move, stay], axis=1).reshape(-1, 2, 2)
        pairs = orbitals[layer % 2 : layer % 2 + 2 * len(hops)].reshape(len(hops), 2, -1)
        pairs[:] = matrices @ pairs
    return 1 - 2 * np.sum(np.abs(orbitals) ** 2, axis=1)


def after_hubbard_steps(qubits: int, steps: int) -> np.ndarray:
    """With no repulsion. Each spin hops to the same spin of the next site, two qubits on."""
    orbitals = np.eye(qubits, dtype=complex)[:, hubbard_ones(qubits)]
    stay, move = np.cos(HUBBARD_STEP), -1j * np.sin(HUBBARD_STEP)
    for first in steps * hubbard_hops(qubits):
        for pair in [first, first + 2], [first + 1, first + 3]:
            orbitals[pair] = np.array([[stay, move], [move, stay]]) @ orbitals[pair]
    return 1 - 2 * np.sum(np.abs(orbitals) ** 2, axis=1)
