"""The circuit's own swaps need no gate: the two qubits can exchange their names instead.

A *wire* is named after the qubit that begins on it, and carries on through each swap:

    q0 --x--[ ]--          wire 0 -------     q1 ends on wire 0,
    q1 --x---|---    =>    wire 1 --[ ]--     and q0 on wire 1.
    q2 -----[ ]--          wire 2 --[ ]--

A swap is known by its matrix, so three CX gates count, and so does one with one-qubit gates fused into it.
"""

import numpy as np

from bondchain.circuit.operations import NONE, Operations, adjoint, multiply
from bondchain.mps.tensor import Array

ROUNDING = 1e-14  # Of an entry of a fused gate.


def without_swaps(operations: Operations, qubit_count: int) -> tuple[Operations, Array] | None:
    """The circuit on wires, and the qubit that ends on each. None if it has no swap. It has no barriers."""
    rows, matrices = operations.rows, operations.matrices
    numbers, factors = _swaps_among(matrices)
    which = np.full(len(matrices), NONE)
    which[numbers] = np.arange(len(numbers))
    places = np.flatnonzero((which[rows[:, 2]] != NONE) & (rows[:, 1] != NONE))
    if len(places) == 0:
        return None

    wired, wire_of, done = rows.copy(), np.array([*range(qubit_count), NONE]), 0  # NONE stays NONE.
    for place, (first, second) in zip(places.tolist(), rows[places, :2].tolist(), strict=True):
        wired[done : place + 1, :2] = wire_of[rows[done : place + 1, :2]]
        wire_of[first], wire_of[second], done = wire_of[second], wire_of[first], place + 1
    wired[done:, :2] = wire_of[rows[done:, :2]]

    # What is left of each swap is a one-qubit gate on either wire.
    factor_numbers = len(matrices) + 2 * which[rows[places, 2]]
    seconds = np.stack([wired[places, 1], np.full_like(places, NONE), factor_numbers + 1], axis=1)
    wired[places, 1], wired[places, 2] = NONE, factor_numbers
    wired = np.insert(wired, places, seconds, axis=0)
    return Operations(wired, np.concatenate([matrices, factors])), np.argsort(wire_of[:-1])


def _swaps_among(matrices: Array) -> tuple[Array, Array]:
    """Which matrices are A on the first qubit, B on the second and then a swap; and each one's A and B."""
    # Such a gate takes |00> and |10> to states that share the first qubit's factor. That rules out most.
    minors = matrices[:, 0, 0] * matrices[:, 2, 2] - matrices[:, 2, 0] * matrices[:, 0, 2]
    (numbers,) = np.nonzero(abs(minors) < 1e-9)
    # In this layout it is the column A times the row B, so any row of it that is not 0 gives B.
    products = matrices[numbers].reshape(-1, 2, 2, 2, 2).transpose(0, 2, 3, 1, 4).reshape(-1, 4, 4)
    weights = np.sum(products.real**2 + products.imag**2, axis=2)
    largest, each, as_row = weights.argmax(axis=1), np.arange(len(numbers)), np.zeros_like(products)
    lengths = np.sqrt(weights[each, largest] / 2)[:, None]
    as_row[:, 0] = (products[each, largest].view(float) / lengths).view(complex)
    as_column = multiply(products, adjoint(as_row)) / 2
    is_swap = np.all(abs((multiply(as_column, as_row) - products).view(float)) < ROUNDING, axis=(1, 2))

    factors = np.zeros((len(numbers), 2, 4, 4), complex)
    factors[:, :, :2, :2] = np.stack([as_column[:, :, 0], as_row[:, 0]], axis=1).reshape(-1, 2, 2, 2)
    return numbers[is_swap], factors[is_swap].reshape(-1, 4, 4)
