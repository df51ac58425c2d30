"""Where a circuit is cut, so that it can be read every so many layers.

A reading must be of a state that the circuit passes through: some beginning of it, as it was written. The
layers of an ordinary program are no such states, because the compiler folds one-qubit gates into their
neighbours and moves every gate as early as it can go. So the layers are counted here, before anything is
fused, and a barrier is put at each point. Nothing crosses a barrier.

A *layer* of a circuit is a run of two-qubit gates, in written order, on pairs that do not overlap. Further
gates on one of those pairs belong to it too. See journal/front-end.md.
"""

import math

import numpy as np

from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.refusals import Refusal
from bondchain.mps.request import MAX_POINTS
from bondchain.mps.site import Array


def cut_every(layer_count: int, operations: Operations) -> Operations:
    """Put a barrier after every `layer_count` layers, but none after the last layer.

    One-qubit gates between two layers may end one step of a periodic circuit or begin the next. The end of
    the circuit shows which: if the gates that follow its last layer also follow this one, the cut comes after
    them. Otherwise it comes straight after the layer.
    """
    if not 0 < layer_count < 2**63:
        raise Refusal(f"cannot read every {layer_count} layers.", "choose a number of 1 or more.")
    ends = _layer_ends(operations.rows)
    if len(ends) <= layer_count:
        return operations
    if len(ends) > layer_count * (MAX_POINTS - 1):
        raise Refusal(
            f"the circuit has {len(ends):,} layers, and a time series may have {MAX_POINTS:,} points.",
            f"read every {math.ceil(len(ends) / (MAX_POINTS - 1)):,} layers or more. In a sweep along the "
            "chain each gate is a layer; there, put a barrier after each step, and read at the barriers.",
        )
    cuts, closing = ends[layer_count - 1 : -1 : layer_count], operations.rows[ends[-1] :]
    if len(closing):
        cuts = cuts + len(closing) * np.array([_comes_at(cut, closing, operations) for cut in cuts])
    return Operations(np.insert(operations.rows, cuts, (NONE, NONE, 0), axis=0), operations.matrices)


def _layer_ends(rows: Array) -> Array:
    """For each layer, the index of the row after its last two-qubit gate."""
    places = np.flatnonzero(rows[:, 1] != NONE)
    starts: list[int] = []  # Which of those gates begin a new layer.
    partners: dict[int, int] = {}  # The pairs of the present one.
    for number, (first, second) in enumerate(zip(rows[places, 0].data, rows[places, 1].data, strict=True)):
        if first in partners or second in partners:
            if partners.get(first) == second:
                continue
            starts.append(number)
            partners.clear()
        partners[first], partners[second] = second, first
    return np.append(places[np.array(starts, int) - 1], places[-1:]) + 1


def _comes_at(start: int, wanted: Array, operations: Operations) -> bool:
    """Do the rows from `start` on begin with the same gates as `wanted`?"""
    found, matrices = operations.rows[start : start + len(wanted)], operations.matrices
    is_gate = wanted[:, 0] != NONE
    return np.array_equal(found[:, :2], wanted[:, :2]) and np.array_equal(
        matrices[found[is_gate, 2]], matrices[wanted[is_gate, 2]]
    )
