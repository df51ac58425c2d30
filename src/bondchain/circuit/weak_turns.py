"""How weak a circuit's gates are. A weak gate can make a pair of qubits that every rung of a climb drops.

A gate on one qubit is as weak as its angle from the nearest Pauli, and one on two qubits as its angle from
the nearest product of two gates. results/climb_estimates.py counts those that a cut can hide. Those
that one qubit gets again and again may add up in full, as in a slow resonance, so they are counted apart.
results/weighted_sums.py counts only those on two qubits, once the others have been fused into them.
"""

from typing import Any

import numpy as np

from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import TURN_OCTAVES
from bondchain.mps.tensor import Array

MATRICES_AT_ONCE = 2**14  # More would only take memory.
QUBIT_ROWS = 2048  # On a longer chain qubits share a row, which errs on the safe side.
_PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])


def turns_by_octave(operations: Operations, options: CompileOptions) -> Array | float:
    """Column k has sums of the gates' angles from 2⁻ᵏ up to twice that. Smaller ones are rounding.

    Row 0 is of all gates, and each other of one qubit's. The parts of a circuit can be added up.
    """
    if not options.notes_turns:
        return 0.0
    return np.asarray(_of_gates(operations, 1) + _of_gates(operations, 2))


def turns_for_header(unfused: Array | float, fused: Operations, options: CompileOptions) -> dict[str, Any]:
    """Strong gates that nearly cancel are weak once they are fused."""
    found: dict[str, Array] = {}
    if options.notes_turns or options.notes_pair_turns:
        of_pairs = _of_gates(fused, 2)
        found["pair_turns"] = np.trim_zeros(of_pairs[1:].max(axis=0), "b")
        if options.notes_turns:
            turns = np.maximum(unfused, of_pairs + _of_gates(fused, 1))
            found |= {"turns": turns[0], "repeated_turns": turns[1:].max(axis=0)}
    return {name: tuple(float(f"{each:.2g}") for each in own) for name, own in found.items()}


def _of_gates(operations: Operations, width: int) -> Array:
    """Of those on so many qubits."""
    rows = operations.rows[np.count_nonzero(operations.rows[:, :2] != NONE, axis=1) == width]
    counts, angles_of = np.bincount(rows[:, 2]), _from_product if width == 2 else _from_pauli
    used, angles = np.flatnonzero(counts), np.zeros(len(counts))
    for part in np.split(used, range(MATRICES_AT_ONCE, len(used), MATRICES_AT_ONCE)):
        some = part[operations.matrices[part].any(axis=(1, 2))]  # An event's matrix is zero.
        angles[some] = 2 * np.arcsin(np.sqrt(angles_of(operations.matrices[some]).clip(0, 1)))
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
    """The same for a product. Written qubit by qubit, that is a matrix whose rows are all parallel."""
    rows = matrices.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)
    longest = rows[np.arange(len(rows)), np.sum(abs(rows) ** 2, axis=2).argmax(axis=1)]
    along = np.einsum("gi,gij->gj", np.einsum("gij,gj->gi", rows, longest.conj()).conj(), rows)
    along /= np.linalg.norm(along, axis=1, keepdims=True)
    rest = rows - np.einsum("gij,gj->gi", rows, along.conj())[:, :, None] * along[:, None]
    return np.asarray(np.sum(abs(rest) ** 2, axis=(1, 2)) / 4)
