"""Which qubit each site holds in the middle of a program, while swaps take qubits to their distant partners.

A swap is fused with the gates beside it, so the compiler notes which gates *exchange* their two qubits. Where
it has not, we judge each gate by its matrix, and believe that only if it brings every qubit to its place at
each barrier and at the end, with just as many swaps as the program has.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

import numpy as np

from bondchain.mps.program import Program
from bondchain.mps.tensor import Array

GATES_AT_ONCE = 2**12
Exchange = tuple[int, int]  # A layer and a bond.


def order_at(program: Program, layer: int) -> tuple[int, ...] | None:
    """After all gates below this layer, as `Header.qubit_order`. None if the program does not show it.

    If the compiler has done the circuit's own swaps by renaming qubits, they count as not yet applied.
    """
    header = program.header
    if layer == program.depth or layer in header.barrier_layers:
        return header.order_read_at(layer)
    if not header.swap_count:
        return header.start_order
    if (is_exchange := program.exchanges()) is not None:
        gates = zip(program.stored_gates(), is_exchange.tolist(), strict=True)
        return _orders(program, (gate[:2] for gate, is_one in gates if is_one), [layer])[layer]
    if program.is_dynamic:  # A recipe's gates do not show in the matrix.
        return None
    judged, known = list(_judged_exchanges(program)), {*header.barrier_layers, program.depth}
    orders = _orders(program, judged, sorted({layer, *known}))
    is_borne_out = len(judged) == header.swap_count and all(
        orders[each] == header.order_read_at(each) for each in known
    )
    return orders[layer] if is_borne_out else None


def _orders(program: Program, exchanges: Iterable[Exchange], layers: list[int]) -> dict[int, tuple[int, ...]]:
    """At each of these layers, which ascend."""
    order, found = list(program.header.start_order or range(program.site_count)), {}
    remaining = iter(exchanges)
    exchange = next(remaining, None)
    for layer in layers:
        while exchange and exchange[0] < layer:
            bond, exchange = exchange[1], next(remaining, None)
            order[bond], order[bond + 1] = order[bond + 1], order[bond]
        found[layer] = () if order == sorted(order) else tuple(order)
    return found


def _judged_exchanges(program: Program) -> Iterator[Exchange]:
    """The gates that are nearer to a swap than to none, whatever one-qubit gates they have on either side."""
    gates = program.stored_gates()
    while some := list(islice(gates, GATES_AT_ONCE)):
        legs = np.array([matrix for _, _, matrix in some]).reshape(-1, 2, 2, 2, 2)
        is_exchange = _purity(legs.transpose(0, 2, 3, 1, 4)) > _purity(legs.transpose(0, 1, 3, 2, 4)) + 1e-9
        yield from (gate[:2] for gate, is_one in zip(some, is_exchange.tolist(), strict=True) if is_one)


def _purity(legs: Array) -> Array:
    """It is largest for a product of a matrix on the first two legs and one on the last two."""
    matrices = legs.reshape(-1, 4, 4)
    return np.asarray(np.sum(abs(matrices @ matrices.conj().swapaxes(1, 2)) ** 2, axis=(1, 2)))
