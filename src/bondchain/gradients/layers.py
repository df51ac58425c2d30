"""A parametrised circuit as gates on neighbouring sites, and the chain rule from those to the parameters."""

from collections.abc import Sequence

import numpy as np

from bondchain.circuit import library
from bondchain.circuit.chain.lineup import Seat, line_up, seated
from bondchain.circuit.operations import NONE, adjoint
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.slopes import SlopedCircuit
from bondchain.gradients.adjoint import SlopedGate
from bondchain.mps.tensor import Array

ROUNDING = 1e-15  # A smaller entry of a gate is zero. It would hide a conserved charge from the kernel.


class SlopedLayers:
    """A gate G is a product of *factors*, the circuit's own gates. A turn's slope of it is G K."""

    def __init__(self, circuit: SlopedCircuit, order: Sequence[int], options: CompileOptions) -> None:
        """`order` has the qubit on each site. Unless the options keep it, the router may choose another."""
        rows, matrices = circuit.operations.rows, circuit.operations.matrices
        site_of = np.argsort(order).tolist()
        wires = [(site_of[a],) if b == NONE else (site_of[a], site_of[b]) for a, b, _ in rows.tolist()]
        layers, start, end, _ = line_up(wires, len(order), options)
        self.start_order, self.end_order = [order[each] for each in start], [order[each] for each in end]
        gates = [gate for layer in layers for gate in layer]
        numbers, seats = np.array([each for gate in gates for each in gate.factors], int).reshape(-1, 2).T
        lengths = np.array([len(gate.factors) for gate in gates], int)
        owners, starts = np.repeat(np.arange(len(gates)), lengths), np.cumsum(lengths) - lengths

        # The router's swap has the number -1, and so is the last of these.
        factors = _on_pairs(np.concatenate([matrices[rows[:, 2]], [library.SWAP]])[numbers], seats)
        products, before = np.tile(np.eye(4, dtype=complex), (len(gates), 1, 1)), np.empty_like(factors)
        longer = np.arange(len(gates))
        for place in range(lengths.max(initial=0)):
            at = starts[longer := longer[lengths[longer] > place]] + place
            before[at] = products[longer]
            products[longer] = factors[at] @ before[at]
        products[abs(products) < ROUNDING] = 0

        at = np.argsort(numbers)[np.sum(numbers < 0) :][circuit.rows]  # The factor of each turn.
        self._generators = (
            adjoint(factors[at] @ before[at]) @ _on_pairs(circuit.slopes, seats[at]) @ before[at]
        )
        self._owners, self._columns, self.gate_count = owners[at], circuit.columns, len(gates)
        is_sloped, made = np.isin(np.arange(len(gates)), self._owners).tolist(), iter(range(len(gates)))
        self.layers = [
            [
                SlopedGate(gate.bond, products[k], k, is_sloped[k])
                for gate, k in zip(layer, made, strict=False)
            ]
            for layer in layers
        ]

    def slopes(self, between: Array, parameter_count: int) -> Array:
        """Of the real part of <bra|ket>. `between` is as adjoint.py gives it."""
        of_turns = np.sum(self._generators * between[self._owners], axis=(1, 2)).real
        return np.bincount(self._columns, of_turns, parameter_count).astype(float)

    def strongest_turn(self) -> float:
        """The most that any parameter turns the state, for each of its units. Its turns add up in squares."""
        squares = np.sum(abs(self._generators) ** 2, axis=(1, 2)) / 4
        return float(np.sqrt(np.bincount(self._columns, squares, 1).max()))


def _on_pairs(matrices: Array, seats: Array) -> Array:
    """The matrix of one qubit is given in the top left corner."""
    on_pairs = np.empty_like(matrices)
    for seat in Seat:
        size = 2 if seat in (Seat.LEFT, Seat.RIGHT) else 4
        on_pairs[seats == seat] = seated(matrices[seats == seat, :size, :size], seat)
    return on_pairs
