"""Which terms share a light cone.

The cone of a sum over a whole graph is the whole circuit, while that of each term may be small enough to be
exact. So terms are put in groups, and each group gets a cone of its own, wherever a model says that this is
cheaper, or far less entangled. The model knows no cap, so that runs at several caps have one program.
See journal/compiler/light-cone.md.
"""

from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from bondchain.circuit.chain.ordering import Graph
from bondchain.circuit.operations import NONE
from bondchain.mps.cost import gate_cost_s
from bondchain.mps.tensor import Array

MODELLED_BITS = 8  # No bond of the model is above 2 to this power.
HARMLESS_BITS = 4  # A cone may grow to bonds of so many bits, as hardly any cap would cut them.
# Separate cones may cost so many times as much as one, if they have at most this share of its entanglement.
MOST_EXTRA_COST, LESS_ENTANGLED = 16, 0.75


class _Size(NamedTuple):
    cost_s: float
    bits: int  # Of the largest bond without a cap, if every gate across it added one.


class Group(NamedTuple):
    terms: list[int]
    gates: Array  # The numbers of its rows, ascending.
    size: _Size


def group_terms(rows: Array, cones: list[Array]) -> list[Group] | None:
    """From the rows in the cone of each term. None if one cone for all of them is better."""
    groups: list[Group] = []
    holders: dict[int, list[int]] = defaultdict(list)  # For each row: the groups that have it.
    for term in sorted(range(len(cones)), key=lambda term: -len(cones[term])):
        own = Group([term], cones[term], _size(rows[cones[term]]))
        near = holders[own.gates.item(-1)] if len(own.gates) else list(range(len(groups)))[:1]
        at = max(near, key=lambda at: _overlap(groups[at].gates, own.gates), default=None)
        if at is not None and (joined := _joined(rows, groups[at], own)):
            added, groups[at] = np.setdiff1d(own.gates, groups[at].gates), joined
        else:
            at, added = len(groups), own.gates
            groups.append(own)
        for row in added.tolist():
            holders[row].append(at)

    shared = _size(rows[np.unique(np.concatenate(cones))])
    cost_s = float(np.cumsum([group.size.cost_s for group in groups])[-1])
    typical_bits = np.median([group.size.bits for group in groups for _ in group.terms])
    is_more_exact = shared.bits > HARMLESS_BITS and typical_bits <= LESS_ENTANGLED * shared.bits
    is_better = cost_s < shared.cost_s * (MOST_EXTRA_COST if is_more_exact else LESS_ENTANGLED)
    return groups if len(groups) > 1 and is_better else None


def _overlap(gates: Array, others: Array) -> int:
    return len(np.intersect1d(gates, others, assume_unique=True))


def _joined(rows: Array, group: Group, other: Group) -> Group | None:
    """None if the two would cost more together, or be more entangled than either."""
    gates = np.union1d(group.gates, other.gates)
    size = group.size if len(gates) == len(group.gates) else _size(rows[gates])
    is_cheaper = size.cost_s <= group.size.cost_s + other.size.cost_s
    is_as_exact = size.bits <= max(HARMLESS_BITS, min(group.size.bits, other.size.bits))
    is_free = len(other.gates) == 0
    return Group(group.terms + other.terms, gates, size) if is_free or (is_cheaper and is_as_exact) else None


def _size(rows: Array) -> _Size:
    pairs = np.sort(rows[rows[:, 1] != NONE, :2], axis=1)
    qubits, pairs = np.unique(pairs.ravel(), return_inverse=True)
    keys, counts = np.unique(pairs[::2] * len(qubits) + pairs[1::2], return_counts=True)
    return _size_of_graph(keys.tobytes(), counts.tobytes(), len(qubits)) if len(keys) else _Size(0.0, 0)


@lru_cache(maxsize=256)
def _size_of_graph(keys: bytes, counts: bytes, qubit_count: int) -> _Size:
    """Each gate costs a decomposition on every bond that it spans."""
    graph = Graph(np.frombuffer(keys, np.int64), np.frombuffer(counts, np.int64), qubit_count)
    loads = graph.loads(min([np.arange(qubit_count), *graph.greedy_orders()], key=graph.cost))
    on_the_left = np.arange(qubit_count + 1)
    bits = np.minimum(loads, np.minimum(on_the_left, on_the_left[::-1]))
    bonds = (2 ** np.minimum(bits, MODELLED_BITS)).astype(float)
    return _Size(float(np.cumsum(loads[1:-1] * gate_cost_s(bonds[:-2], bonds[2:]))[-1]), int(bits.max()))
