"""Sort a circuit into *rounds*: sets of gates that may be applied in any order.

A gate *keeps* a qubit if it does not change that qubit's 0 or 1, as RZZ does with both and CX with its
control. Two gates commute if both keep each qubit that they share. Fusing hides this, because the first and
last gates of a cost layer have taken in the one-qubit gates around it. So those are first *peeled* off again.
"""

import numpy as np

from bondchain.circuit.chain.swaps import ROUNDING
from bondchain.circuit.dynamic.events import mirrored
from bondchain.circuit.operations import NONE, Operations, adjoint, multiply
from bondchain.mps.tensor import Array


def in_rounds(operations: Operations, qubit_count: int) -> tuple[Operations, Array]:
    """The same circuit sorted by round, and by qubits within a round; and each row's round."""
    operations, keeps = _peeled(operations)
    rows = operations.rows
    rounds = _rounds(rows, keeps, qubit_count)
    is_pair = rows[:, 1] != NONE
    lefts, rights = np.sort(rows[:, :2], axis=1).T * is_pair  # The other rows must stay in their order.
    order = np.lexsort((rights, lefts, rounds))
    return Operations(rows[order], operations.matrices), rounds[order]


def _rounds(rows: Array, keeps: Array, qubit_count: int) -> Array:
    """The earliest round for each row. Two-qubit gates get odd rounds, and all other rows even ones."""
    latest = [0] * qubit_count  # The last round in which each qubit has a gate,
    changed = [0] * qubit_count  # and the last in which a gate does not keep it.
    rounds = []
    for first, second, keeps_first, keeps_second in np.column_stack([rows[:, :2], keeps]).tolist():
        if first == NONE:  # A barrier.
            number = _even_from(max(latest))
            latest, changed = [number] * qubit_count, [number] * qubit_count
        elif second == NONE:
            number = latest[first] = changed[first] = _even_from(latest[first])
        else:
            waits_for = (
                (changed if keeps_first else latest)[first],
                (changed if keeps_second else latest)[second],
            )
            number = _even_from(max(waits_for)) + 1  # The next odd number.
            for qubit, is_kept in (first, keeps_first), (second, keeps_second):
                latest[qubit] = max(latest[qubit], number)
                changed[qubit] = changed[qubit] if is_kept else number
        rounds.append(number)
    return np.array(rounds)


def _even_from(number: int) -> int:
    return number + number % 2


def _peeled(operations: Operations) -> tuple[Operations, Array]:
    """The circuit with one-qubit gates set free where that helps; and whether each row keeps each qubit."""
    rows = operations.rows
    is_pair = rows[:, 1] != NONE
    used, which = np.unique(rows[is_pair, 2], return_inverse=True)
    cores, freed, count = operations.matrices[used], [], len(operations.matrices)
    # Each row becomes five: a gate before it on either qubit, its core, and a gate after it on either.
    parts = np.full((len(rows), 5, 3), NONE, np.int32)
    parts[:, 2], keeps = rows, np.zeros((len(rows), 5, 2), bool)
    for side in 0, 1:
        for slot in 3 + side, side:  # What comes before a gate comes after its adjoint.
            cores, is_freed, gates = _peel_after(cores)
            freed.append(gates if slot > 2 else adjoint(gates))
            numbers = np.where(is_freed, count + np.cumsum(is_freed) - 1, NONE)
            parts[is_pair, slot, 0], parts[is_pair, slot, 2] = rows[is_pair, side], numbers[which]
            cores, count = adjoint(cores), count + len(gates)
        keeps[is_pair, 2, side] = _keeps_first(cores)[which]
        cores = mirrored(cores)
    parts[is_pair, 2, 2] = count + which
    is_there = parts[:, :, 2] != NONE
    return Operations(parts[is_there], np.concatenate([operations.matrices, *freed, cores])), keeps[is_there]


def _peel_after(matrices: Array) -> tuple[Array, Array, Array]:
    """Split each gate, if possible, into one that keeps its first qubit and then a gate on that qubit.

    Returns the first parts, which gates were split, and the second parts of those.
    """
    # The second part takes |0> to the first qubit's state after the gate has met |00>.
    outcomes = matrices[:, :, 0].reshape(-1, 2, 2)
    weights, each = np.sum(outcomes.real**2 + outcomes.imag**2, axis=1), np.arange(len(matrices))
    larger = weights.argmax(axis=1)
    state = np.ascontiguousarray(outcomes[each, :, larger]).view(float) / np.sqrt(weights[each, larger, None])
    up, down = state.view(complex).T
    singles, on_pair = np.zeros((2, len(matrices), 4, 4), complex)
    singles[:, :2, :2] = np.stack([up, -down.conj(), down, up.conj()], axis=1).reshape(-1, 2, 2)
    on_pair[:, ::2, ::2] = on_pair[:, 1::2, 1::2] = singles[:, :2, :2]
    cores = multiply(adjoint(on_pair), matrices)
    is_split = _keeps_first(cores) & ~_keeps_first(matrices)
    return np.where(is_split[:, None, None], cores, matrices), is_split, singles[is_split]


def _keeps_first(matrices: Array) -> Array:
    flips = np.concatenate([matrices[:, 2:, :2], matrices[:, :2, 2:]], axis=1)
    return np.asarray(np.all(flips.real**2 + flips.imag**2 < ROUNDING**2, axis=(1, 2)))
