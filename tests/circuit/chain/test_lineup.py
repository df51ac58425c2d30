"""Each router must leave the operations on every qubit in their order, though it sees only stand-ins."""

from itertools import combinations

import numpy as np
import pytest

from benchmarks.noisy_circuits import bonds, grid_edges
from bondchain.circuit.chain.lineup import ROUTING_SWAP, Seat, line_up
from bondchain.circuit.options import CompileOptions

GRAPHS = {
    "chain": bonds(9),
    "ring": [*bonds(30), (29, 0)],
    "grid": grid_edges(36, 6),
    "complete": list(combinations(range(14), 2)),
    "star": [(7, other) for other in range(20) if other != 7],
    "random": np.random.default_rng(0).permuted(np.tile(np.arange(16), (24, 1)), axis=1)[:, :2].tolist(),
}


@pytest.mark.parametrize("keep_order", [False, True])
@pytest.mark.parametrize("graph", GRAPHS)
def test_each_qubit_has_its_operations_in_order(graph, keep_order):
    rng, count = np.random.default_rng(1), int(np.max(GRAPHS[graph])) + 2  # The last qubit meets no other.
    wires = []
    for edge in GRAPHS[graph] * 4:
        wires += [tuple(edge), (int(rng.integers(count)),), tuple(edge[::-1])][: rng.integers(1, 4)]
    lineup = line_up(wires, count, CompileOptions(keep_order=keep_order))
    qubit_at, found = list(lineup.start_order), [[] for _ in range(count)]
    for layer in lineup.layers:
        assert np.all(np.diff([gate.bond for gate in layer]) > 1)
        for bond, factors in layer:
            for number, seat in factors:
                left, right = qubit_at[bond : bond + 2]
                if number == ROUTING_SWAP:
                    qubit_at[bond : bond + 2] = right, left
                    continue
                seats = {Seat.LEFT: (left,), Seat.RIGHT: (right,), Seat.BOTH: (left, right)}
                assert wires[number] == seats.get(seat, (right, left))
                for qubit in wires[number]:
                    found[qubit].append(number)
    assert found == [[at for at, own in enumerate(wires) if qubit in own] for qubit in range(count)]
    assert tuple(qubit_at) == lineup.end_order
    assert not keep_order or lineup.start_order == lineup.end_order == tuple(range(count))
