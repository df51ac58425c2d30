"""Cut a circuit into *passes*: stretches in which no pair of qubits has two gates.

A Trotter step of first order is one pass, and one of second order is two, in whatever order a transpiler has
written their gates. No pass spans a barrier. The *pattern* of a pass is all that a router needs to know of
it: for each gate its two qubits, and its turn (turns.py) on either, counted from 0. Most circuits have few
patterns, and each is routed once.
"""

from typing import NamedTuple

import numpy as np

from bondchain.circuit.chain.annealing import native
from bondchain.mps.tensor import Array


class GatePass(NamedTuple):
    gates: Array  # Their places among the circuit's two-qubit gates, sorted by their qubits.
    pattern: Array  # int64[gate, 4].
    barriers: int  # How many come before it.


def in_passes(qubits: Array, turns: Array, barriers: Array) -> list[GatePass]:
    """`barriers` counts those before each gate.

    Gates that prepare a state would shift all later passes against the steps, and so cut their turns.
    So passes are also counted from the circuit's end, and those that cut fewer turns are taken.
    """
    early = _earliest(qubits, turns, barriers)
    late = _earliest(qubits[::-1], turns[::-1], barriers[::-1])[::-1]
    numbers = min(early, late.max() - late, key=lambda each: _cut_turns(each, turns))
    gates = np.lexsort((qubits[:, 1], qubits[:, 0], numbers))
    _, wires = np.unique(numbers[:, None] * (qubits.max() + 1) + qubits, return_inverse=True)
    patterns = np.hstack([qubits, _from_zero(turns, wires.reshape(-1, 2))])[gates]
    starts = np.flatnonzero(np.diff(numbers[gates])) + 1
    parts = zip(np.split(gates, starts), np.split(patterns, starts), strict=True)
    return [GatePass(own, pattern, int(barriers[own[0]])) for own, pattern in parts]


def pass_count_as_written(qubits: Array) -> int:
    """If no gates commuted, and there were no barriers."""
    turns = np.arange(1, qubits.size + 1).reshape(-1, 2)
    return int(_earliest(qubits.astype(np.int64), turns, np.zeros(len(qubits), np.int64)).max()) + 1


def backwards(pattern: Array) -> Array:
    """The pattern of the same gates, applied from the last to the first."""
    return np.hstack([pattern[:, :2], _from_zero(-pattern[:, 2:], pattern[:, :2])])


def levels(one: GatePass) -> Array:
    """For each gate, the length of the longest chain of gates that must come before it."""
    as_written = np.argsort(one.gates)
    qubits, turns = np.hsplit(one.pattern[as_written], 2)
    return _earliest(qubits, turns, np.zeros_like(as_written), wait=1)[np.argsort(as_written)]


def _earliest(qubits: Array, turns: Array, barriers: Array, wait: int = 0) -> Array:
    """The earliest pass of each gate, if it must come `wait` passes after the gates of earlier turns."""
    size = int(qubits.max()) + 1
    pairs, which = np.unique(qubits[:, 0] * size + qubits[:, 1], return_inverse=True)
    gates = np.ascontiguousarray(np.column_stack([qubits, turns, which, barriers]), np.int64)
    progress, free_from, numbers = (np.zeros(each, np.int64) for each in (3 * size, len(pairs), len(gates)))
    native.earliest_passes(gates, len(gates), wait, progress, free_from, numbers)
    return numbers


def _cut_turns(numbers: Array, turns: Array) -> int:
    """How many legs are in a later pass than another of their turn."""
    return int(np.count_nonzero(_from_zero(np.stack([numbers, numbers], axis=1), turns)))


def _from_zero(values: Array, groups: Array) -> Array:
    """Each value less the least of its group."""
    least = np.full(groups.max() + 1, values.max())
    np.minimum.at(least, groups.ravel(), values.ravel())
    return np.asarray(values - least[groups])
