"""Fuse and route operations whose matrices the compiler cannot multiply: channels, or gates with slopes.

The router (arranging.py) sees one stand-in for each run of operations on a pair of qubits. The caller gets
back which operations make up each gate on the chain, and multiplies them in its own way.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from bondchain.circuit import library
from bondchain.circuit.chain.arranging import arrange
from bondchain.circuit.operations import Operations
from bondchain.circuit.options import CompileOptions
from bondchain.mps.tensor import Array

ROUTING_SWAP = -1  # In place of the number of an operation.
# It is no swap, and commutes with nothing in any basis, so no router takes it out of its turn.
_STAND_IN = np.linalg.qr(library.turn(np.arange(16.0) ** 2.5).reshape(4, 4)).Q

Wires = tuple[int, ...]  # The one or two qubits of an operation, or its sites.


class Seat(IntEnum):
    """Where on a pair of sites an operation acts."""

    LEFT = 0
    RIGHT = 1
    BOTH = 2
    MIRRORED = 3  # On both, with its first qubit on the right.


class FusedGate(NamedTuple):
    bond: int
    factors: tuple[tuple[int, Seat], ...]  # The numbers of its operations, in the order of time.


class Lineup(NamedTuple):
    layers: list[list[FusedGate]]  # The gates of a layer do not overlap, and their bonds ascend.
    start_order: tuple[int, ...]  # The qubit on each site. Neither order is ever empty.
    end_order: tuple[int, ...]
    swap_count: int


def line_up(wires: Sequence[Wires], site_count: int, options: CompileOptions) -> Lineup:
    """`wires` has the qubits of each operation, in the order of time."""
    runs, lone = _runs(enumerate(wires))
    rows = np.array([(*pair, 0) for pair, _ in runs], np.int32).reshape(-1, 3)
    routed, swap_count, orders = arrange(Operations(rows, _STAND_IN[None]), site_count, options)
    start_order, waiting = orders.start or tuple(range(site_count)), defaultdict[Wires, deque[Wires]](deque)
    for pair, numbers in runs:
        waiting[pair].append(tuple(number for number, _ in numbers))

    qubit_at, on_sites = list(start_order), list[tuple[int, Wires]]()
    for site, qubit in enumerate(qubit_at):
        on_sites += [(number, (site,)) for number, _ in lone[qubit]]
    is_swap = np.all(routed.matrices == library.SWAP, axis=(1, 2))
    for first, second, matrix in routed.rows.tolist():
        site_of = {qubit_at[first]: first, qubit_at[second]: second}
        if is_swap[matrix]:
            on_sites.append((ROUTING_SWAP, (first, second)))
            qubit_at[first], qubit_at[second] = qubit_at[second], qubit_at[first]
        else:
            run = waiting[tuple(sorted(site_of))].popleft()
            on_sites += [(number, tuple(site_of[qubit] for qubit in wires[number])) for number in run]
    assert not any(waiting.values()), "the router has lost a gate"
    return Lineup(_layers(on_sites, site_count), start_order, tuple(qubit_at), swap_count)


def seated(matrices: Array, seat: Seat) -> Array:
    """Matrices of one site or of two, of any dimension, as those of a pair. The left site is the higher."""
    size, stack = matrices.shape[-1], matrices.shape[:-2]
    if seat == Seat.BOTH:
        return matrices
    if seat == Seat.MIRRORED:
        legs = matrices.reshape(-1, *[round(size**0.5)] * 4)
        return legs.transpose(0, 2, 1, 4, 3).reshape(matrices.shape)
    outer = "...ps,qt->...pqst" if seat == Seat.LEFT else "...qt,ps->...pqst"
    return np.asarray(np.einsum(outer, matrices, np.eye(size)).reshape(*stack, size**2, size**2))


_Run = list[tuple[int, Wires]]


def _runs(operations: Iterable[tuple[int, Wires]]) -> tuple[list[tuple[Wires, _Run]], dict[int, _Run]]:
    """The runs on a pair, each with its wires ascending; and the operations of wires that meet no other."""
    runs, lone, latest = list[tuple[Wires, _Run]](), defaultdict[int, _Run](list), dict[int, _Run]()
    for number, wires in operations:
        if len(wires) == 2 and latest.get(wires[0], []) is not latest.get(wires[1]):
            run = latest[wires[0]] = latest[wires[1]] = lone.pop(wires[0], []) + lone.pop(wires[1], [])
            runs.append((tuple(sorted(wires)), run))
        (latest[wires[0]] if wires[0] in latest else lone[wires[0]]).append((number, wires))
    return runs, lone


def _layers(on_sites: _Run, site_count: int) -> list[list[FusedGate]]:
    runs, lone = _runs(on_sites)
    carriers = [(min(site, site_count - 2), run) for site, run in lone.items()]
    layers, depths = list[list[FusedGate]](), [0] * site_count
    for bond, run in carriers + [(pair[0], run) for pair, run in runs]:
        layer = max(depths[bond : bond + 2])
        depths[bond] = depths[bond + 1] = layer + 1
        layers += [[]] * (layer == len(layers))
        factors = tuple((number, Seat(2 * len(sites) - 2 + sites[0] - bond)) for number, sites in run)
        layers[layer].append(FusedGate(bond, factors))
    return list(map(sorted, layers))
