"""How weak a circuit's gates are. A weak gate can make a pair of qubits that every rung of a climb drops.

A gate on one qubit is as weak as its angle from the nearest Pauli, and one on two qubits as its angle from
the nearest product of two gates. results/climb_estimates.py counts those that a cut can hide. Those
that one qubit gets again and again may add up in full, as in a slow resonance, so they are counted apart.
So is the weak part of a stronger gate, such as a faint hopping beside an interaction.
results/weighted_sums.py counts only those on two qubits, once the others have been fused into them.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import TURN_OCTAVES
from bondchain.mps.tensor import Array

MATRICES_AT_ONCE = 2**14  # More would only take memory.
QUBIT_ROWS = 2048  # On a longer chain qubits share a row, which errs on the safe side.
WEAK_PART = 1 / 8  # Of a gate's angle. A larger part is as weak as the gate itself.
_PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])


def turns_by_octave(operations: Operations, options: CompileOptions) -> Array | float:
    """Column k has sums of the gates' angles from 2⁻ᵏ up to twice that. Smaller ones are rounding.

    Row 0 is of all gates, and each other of one qubit's. The parts of a circuit can be added up.
    """
    if not options.notes_turns:
        return 0.0
    return np.asarray(_of_gates(operations, 1, _from_pauli) + _of_gates(operations, 2, _from_product))


def turns_for_header(unfused: Array | float, fused: Operations, options: CompileOptions) -> dict[str, Any]:
    """Strong gates that nearly cancel are weak once they are fused."""
    found: dict[str, Array] = {}
    if options.notes_turns or options.notes_pair_turns:
        of_pairs = _of_gates(fused, 2, _from_product)
        found["pair_turns"] = np.trim_zeros(of_pairs[1:].max(axis=0), "b")
        if options.notes_turns:
            of_all = of_pairs + _of_gates(fused, 1, _from_pauli)
            of_all[1:] += _of_gates(fused, 2, _of_weak_part)[1:]
            turns = np.maximum(unfused, of_all)
            found |= {"turns": turns[0], "repeated_turns": turns[1:].max(axis=0)}
    return {name: tuple(float(f"{each:.2g}") for each in own) for name, own in found.items()}


def _of_gates(operations: Operations, width: int, shares_of: Callable[[Array], Array]) -> Array:
    """Of those on so many qubits. `shares_of` gives the share of a matrix's weight that is its turn."""
    rows = operations.rows[np.count_nonzero(operations.rows[:, :2] != NONE, axis=1) == width]
    counts = np.bincount(rows[:, 2])
    used, angles = np.flatnonzero(counts), np.zeros(len(counts))
    for part in np.split(used, range(MATRICES_AT_ONCE, len(used), MATRICES_AT_ONCE)):
        some = part[operations.matrices[part].any(axis=(1, 2))]  # An event's matrix is zero.
        angles[some] = 2 * np.arcsin(np.sqrt(shares_of(operations.matrices[some]).clip(0, 1)))
    octaves = np.ceil(-np.log2(angles.clip(2.0**-TURN_OCTAVES, 1)) - 1e-6).astype(np.int32)
    sums = np.zeros((1 + QUBIT_ROWS, TURN_OCTAVES + 1))
    sums[0] = np.bincount(octaves, angles * counts, TURN_OCTAVES + 1)
    for qubits in rows[:, :width].T:
        places = (1 + qubits % QUBIT_ROWS) * (TURN_OCTAVES + 1) + octaves[rows[:, 2]]
        found = np.bincount(places, angles[rows[:, 2]])
        sums.reshape(-1)[: len(found)] += found
    return sums[:, :TURN_OCTAVES]


def _from_pauli(matrices: Array) -> Array:
    """The share of each gate's weight that is not on its nearest Pauli."""
    shares = abs(np.einsum("aij,gji->ga", _PAULIS, matrices[:, :2, :2]) / 2) ** 2
    return np.asarray(np.sort(shares)[:, :-1].sum(axis=1))


def _from_product(matrices: Array) -> Array:
    """The same for a product."""
    return _share(_less_a_product(_by_qubit(matrices)))


def _of_weak_part(matrices: Array) -> Array:
    """The same for a sum of two products, which any turn about one axis is. 0 unless it is far smaller."""
    rest = _less_a_product(_by_qubit(matrices))
    of_part = _share(_less_a_product(rest))
    of_part *= of_part < WEAK_PART**2 * _share(rest)
    some = np.flatnonzero(of_part > 4.0**-TURN_OCTAVES)
    of_part[some] = np.minimum(of_part[some], _of_second_coupling(matrices[some]))
    return of_part


def _of_second_coupling(matrices: Array) -> Array:
    """The same in the gate's Hamiltonian, or 1 if its angles are too large to tell.

    A step of one coupling and some fields has a weak part too. But that is of third order, and no term.
    """
    centred = matrices * np.exp(-1j * np.angle(np.einsum("gii->g", matrices)))[:, None, None]
    sines, vectors = np.linalg.eigh((centred - centred.conj().swapaxes(1, 2)) / 2j)
    cosines = np.einsum("gik,gij,gjk->gk", vectors.conj(), centred, vectors).real
    hamiltonians = np.einsum("gik,gk,gjk->gij", vectors, np.arctan2(sines, cosines), vectors.conj())
    paulis = _PAULIS[1:].reshape(3, 4).conj()
    couplings = paulis @ _by_qubit(hamiltonians) @ paulis.T / 2
    return np.where(cosines.min(axis=1, initial=1) > 0, _share(_less_a_product(couplings)), 1)


def _by_qubit(matrices: Array) -> Array:
    """Written so, a product is a matrix whose rows are all parallel."""
    return matrices.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)


def _less_a_product(rows: Array) -> Array:
    longest = rows[np.arange(len(rows)), np.sum(abs(rows) ** 2, axis=2).argmax(axis=1)]
    along = np.einsum("gi,gij->gj", np.einsum("gij,gj->gi", rows, longest.conj()).conj(), rows)
    along /= np.linalg.norm(along, axis=1, keepdims=True).clip(1e-150)
    return np.asarray(rows - np.einsum("gij,gj->gi", rows, along.conj())[:, :, None] * along[:, None])


def _share(rows: Array) -> Array:
    return np.asarray(np.sum(abs(rows) ** 2, axis=(1, 2)) / 4)
