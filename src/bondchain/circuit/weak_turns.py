"""How weak a circuit's gates are. A weak gate can make a pair of qubits that every rung of a climb drops.

A gate on one qubit is as weak as its angle from the nearest Pauli, and one on two qubits as its angle from
the nearest product of two gates. results/climb_estimates.py counts those that a cut can hide.
"""

import numpy as np

from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import TURN_OCTAVES
from bondchain.mps.tensor import Array

MATRICES_AT_ONCE = 2**14  # More would only take memory.
_PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])


def turns_by_octave(operations: Operations, options: CompileOptions) -> Array | float:
    """Entry k is the sum of the gates' angles from 2⁻ᵏ up to twice that. Smaller ones are rounding."""
    if not options.notes_turns:
        return 0.0
    rows, sums = operations.rows, np.zeros(TURN_OCTAVES)
    is_gate, is_pair = rows[:, :2].T != NONE
    for angles_of, chosen in (_from_pauli, is_gate & ~is_pair), (_from_product, is_pair):
        counts = np.bincount(rows[chosen, 2])
        used = np.flatnonzero(counts)
        for part in np.split(used, range(MATRICES_AT_ONCE, len(used), MATRICES_AT_ONCE)):
            some = part[operations.matrices[part].any(axis=(1, 2))]  # An event's matrix is zero.
            angles = 2 * np.arcsin(np.sqrt(angles_of(operations.matrices[some]).clip(0, 1)))
            octaves = np.ceil(-np.log2(angles.clip(2.0**-TURN_OCTAVES, 1)) - 1e-6).astype(int)
            sums += np.bincount(octaves, angles * counts[some], TURN_OCTAVES + 1)[:TURN_OCTAVES]
    return sums


def _from_pauli(matrices: Array) -> Array:
    """The share of each gate's weight that is not on its nearest Pauli."""
    shares = abs(np.einsum("aij,gji->ga", _PAULIS, matrices[:, :2, :2]) / 2) ** 2
    return np.asarray(np.sort(shares)[:, :-1].sum(axis=1))


def _from_product(matrices: Array) -> Array:
    """The same for a product. Written qubit by qubit, that is a matrix whose rows are all parallel."""
    rows = matrices.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)
    longest = rows[np.arange(len(rows)), np.sum(abs(rows) ** 2, axis=2).argmax(axis=1)]
    along = np.einsum("gi,gij->gj", np.einsum("gij,gj->gi", rows, longest.conj()).conj(), rows)
    along /= np.linalg.norm(along, axis=1, keepdims=True)
    rest = rows - np.einsum("gij,gj->gi", rows, along.conj())[:, :, None] * along[:, None]
    return np.asarray(np.sum(abs(rest) ** 2, axis=(1, 2)) / 4)
