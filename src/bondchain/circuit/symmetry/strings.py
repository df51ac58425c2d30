"""Pauli strings that conserve a count only together, such as a fermion's hop past one qubit: XZX + YZY.

Each string is a ladder of CX gates around a rotation, and makes or destroys pairs that the other string takes
back. Fused, the two are a *window*: five gates on three qubits that alternate between an outer and an inner
bond. If the window as a whole is a hop, three gates do the same, and each of them conserves the count:

    far     ------[ ]---[ ]------           -----[ ]-----
    middle  ---[ ][ ][ ][ ][ ]---    =>     --[W][G][V]--        W and V are fermionic swaps, together
    outer   ---[ ]---[ ]---[ ]---           --[ ]---[ ]--        with whatever else was fused into them.

This works on matrices, so it does not matter who wrote or transpiled the strings.
"""

from itertools import product

import numpy as np

from bondchain.circuit import library
from bondchain.circuit.operations import NONE, RoutedGates, adjoint, distinct, multiply
from bondchain.circuit.symmetry.axes import BATCH, RebasedCircuit
from bondchain.circuit.symmetry.charges import conserves_count, patterns_of
from bondchain.mps.basis import SiteBases
from bondchain.mps.tensor import Array

LENGTHS = 9, 7, 5  # Of windows. In the middle of a second-order step, three or four strings meet.
TRIAL_GATES = 2**14  # So many of a circuit's first gates show whether it is written in strings.
SMALLEST_ENTRY = 1e-8  # That counts against a new gate. It decides only what is worth rewriting.
_MIRROR = [0, 2, 1, 3]


def has_strings(gates: RoutedGates, is_count: Array) -> bool:
    """Are CX gates around a rotation, which conserve no count, a fair part of the circuit?"""
    trial = gates.first(TRIAL_GATES)
    openers = gates.matrices[trial.numbers[_windows(trial, is_count[:TRIAL_GATES], 3)[:, 0]]]
    # In any basis, a CX gate is a sum of two products with equal weights. A swap, which routes, has four.
    by_qubit = openers.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)
    purities = _weights(multiply(by_qubit, adjoint(by_qubit)) / 4).sum(axis=(1, 2))
    return bool(np.sum(abs(purities - 1 / 2) < SMALLEST_ENTRY) > len(trial.bonds) / 20)


def rewrite_hops(
    rebased: RebasedCircuit, is_count: Array, tolerance: float
) -> tuple[RebasedCircuit, float] | None:
    """The circuit with three gates for each window that is a hop, and that change's norm. None with no hop.

    Of two windows that share a gate, only the first is rewritten. A second call finds the other.
    """
    gates = rebased.gates
    numbers, matrices = gates.numbers.copy(), [gates.matrices]
    is_kept, is_taken = np.ones(len(numbers), bool), ~rebased.is_alive
    change = 0.0
    for length in LENGTHS:
        windows = _windows(gates, is_count | is_taken, length)
        windows = windows[~is_taken[windows].any(axis=1)]
        is_mirrored = gates.bonds[windows[:, 0]] < gates.bonds[windows[:, 1]]
        kept, which = distinct(np.column_stack([is_mirrored, gates.numbers[windows]]))
        factors, is_hop = np.empty((len(kept), 3, 4, 4), complex), np.empty(len(kept), bool)
        distances = np.empty(len(kept))
        for first in range(0, len(kept), BATCH):
            batch = slice(first, first + BATCH)
            mirrored = is_mirrored[kept[batch]]
            given = _mirror(gates.matrices[gates.numbers[windows[kept[batch]]]], mirrored)
            found, is_hop[batch], distances[batch] = _factor(given, tolerance)
            factors[batch] = _mirror(found, mirrored)
        windows, which = windows[is_hop[which]], which[is_hop[which]]
        is_alone = np.all(np.bincount(windows.ravel(), minlength=len(numbers))[windows] == 1, axis=1)
        windows, which = windows[is_alone], which[is_alone]
        change += float(distances[which].sum())

        # The new gates take the places of the first and the last two, so that all wires end in their bases.
        places = windows[:, [0, -2, -1]]
        is_taken[windows], is_kept[windows[:, 1:-2]] = True, False
        numbers[places] = sum(map(len, matrices)) + 3 * which[:, None] + np.arange(3)
        matrices.append(np.where(is_hop[:, None, None, None], factors, 0).reshape(-1, 4, 4))
    if is_kept.all():
        return None
    gates = RoutedGates(gates.bonds, numbers, np.concatenate(matrices), gates.barriers).only(is_kept)
    bases = SiteBases(rebased.bases.start_axes, rebased.bases.axes, rebased.bases.after_gates[is_kept])
    return RebasedCircuit(gates, bases, rebased.is_alive[is_kept], rebased.has_axes[is_kept]), change


def _windows(gates: RoutedGates, is_count: Array, length: int) -> Array:
    """Each row lists gates that alternate between two bonds, with nothing else on their wires in between."""
    # For each gate and side, the next gate on that wire. The extra row says that nothing follows NONE.
    following = np.full((len(gates.bonds) + 1, 2), NONE, np.int32)
    earlier_legs, later_legs = gates.neighbours()
    following.reshape(-1)[earlier_legs] = later_legs // 2

    found = []
    for side in range(2):  # Of the first gate, where the middle qubit is.
        columns = [np.flatnonzero(~is_count)]
        for step in range(1, length):
            columns.append(following[columns[-1], (side + step - 1) % 2])
            if step > 1:
                fits = (columns[-1] != NONE) & (following[columns[-3], (side + step - 1) % 2] == columns[-1])
                columns = [column[fits] for column in columns]
        found.append(np.stack(columns, axis=1))
    windows = np.concatenate(found)
    barriers_before = np.searchsorted(gates.barriers, windows[:, [0, -1]], "right")
    spans_barrier = barriers_before[:, 0] != barriers_before[:, 1]
    # At an end of the chain, any brickwork has windows of three.
    is_at_an_end = np.isin(gates.bonds[windows[:, 0]], [gates.bonds.min(), gates.bonds.max()])
    return np.asarray(windows[~spans_barrier & ~(is_at_an_end & (length == 3))])


def _mirror(matrices: Array, is_chosen: Array) -> Array:
    """Exchange the two qubits of every gate in the chosen windows."""
    return np.where(is_chosen[:, None, None, None], matrices[:, :, _MIRROR][:, :, :, _MIRROR], matrices)


def _factor(windows: Array, tolerance: float) -> tuple[Array, Array, Array]:
    """For windows whose far qubit is on the left: W, G and V, whether each is such a hop, and how nearly.

    Split by the far qubit's values, the window is four blocks V (g ⊗ 1) W, with g a block of G. A block in
    which the particle hops is non-zero on two states only, and W takes those to where the middle qubit is 0.
    That block, and the two in which nothing hops, then give the other columns of V and W.
    """
    whole = _product(windows)
    whole[_weights(whole) <= tolerance**2] = 0
    # A basis may point either way along its axis. The blocks of the hop are the smaller ones.
    is_flipped = _weights(whole[:, 0, 1]).sum(axis=(1, 2)) > _weights(whole[:, 0, 0]).sum(axis=(1, 2))
    blocks = np.where(is_flipped[:, None, None, None, None], whole[:, ::-1], whole)

    empty = _two_columns(adjoint(blocks[:, 0, 1]))  # The first two columns of W†.
    arrived = _unit_columns(multiply(blocks[:, 0, 1], empty))  # The last two of V.
    last = _unit_columns(multiply(blocks[:, 0, 0], empty) + np.roll(arrived, 2, axis=2))
    first = adjoint(_unit_columns(empty + np.roll(multiply(adjoint(blocks[:, 1, 1]), arrived), 2, axis=2)))

    middle = np.empty_like(first)
    for row, column in product(range(2), repeat=2):
        block = multiply(multiply(adjoint(last), whole[:, row, column]), adjoint(first))
        middle[:, 2 * row : 2 * row + 2, 2 * column : 2 * column + 2] = block[:, ::2, ::2]
    factors = np.stack([first, middle, last], axis=1)
    differences = _weights(_product(factors) - _product(windows)).reshape(len(windows), -1)
    errors = differences.max(axis=1)
    for matrices in first, last:
        off_unitary = _weights(multiply(matrices, adjoint(matrices)) - np.eye(4)).max(axis=(1, 2))
        errors = np.maximum(errors, off_unitary)
    # V may hold the beginning of the next window, and conserves the count once that is rewritten too.
    conserve = conserves_count(patterns_of(_weights(factors) > SMALLEST_ENTRY**2)).reshape(-1, 3)
    return factors, (errors <= tolerance**2) & conserve[:, :2].all(axis=1), np.sqrt(differences.sum(axis=1))


def _product(windows: Array) -> Array:
    """Of each window's gates: [window, far qubit after, far qubit before, 4, 4]."""
    whole = np.zeros((len(windows), 2, 2, 4, 4), complex)
    whole[:, 0, 0] = whole[:, 1, 1] = windows[:, 0]
    for step in range(1, windows.shape[1], 2):
        inner = np.zeros((len(windows), 2, 2, 4, 4), complex)
        blocks = windows[:, step].reshape(-1, 2, 2, 2, 2).transpose(0, 1, 3, 2, 4)
        inner[..., ::2, ::2] = inner[..., 1::2, 1::2] = blocks
        whole = multiply(inner[:, :, :1], whole[:, :1]) + multiply(inner[:, :, 1:], whole[:, 1:])
        whole = multiply(windows[:, step + 1, None, None], whole)
    return whole


def _two_columns(matrices: Array) -> Array:
    """Two orthonormal columns that span a matrix of rank two, and then two columns of zeros."""
    found = np.zeros_like(matrices)
    for column in range(2):
        longest = _weights(matrices).sum(axis=1).argmax(axis=1)
        found[:, :, column] = matrices[np.arange(len(matrices)), :, longest]
        found = _unit_columns(found)
        matrices = matrices - multiply(found, multiply(adjoint(found), matrices))
    return found


def _unit_columns(matrices: Array) -> Array:
    lengths = np.sqrt(_weights(matrices).sum(axis=1, keepdims=True))
    return library.times(matrices, 1 / np.where(lengths > 0, lengths, 1))


def _weights(matrices: Array) -> Array:
    return np.asarray(matrices.real**2 + matrices.imag**2)
