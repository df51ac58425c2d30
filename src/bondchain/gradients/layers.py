"""A parametrised circuit as gates on neighbouring sites, and the chain rule from those gates to the parameters."""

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
    """A gate G is a product of *factors*, the circuit's own gates. Each turn changes it by G K, for some K."""

    def __init__(self, circuit: SlopedCircuit, site_of: Sequence[int], options: CompileOptions) -> None:
        """`site_of` has a place for each qubit. Unless the options keep that order, the router may choose one."""
        rows, matrices = circuit.operations.rows, circuit.operations.matrices
        wires = [(site_of[a],) if b == NONE else (site_of[a], site_of[b]) for a, b, _ in rows.tolist()]
        self.lineup = line_up(wires, len(site_of), options)
        gates = [gate for layer in self.lineup.layers for gate in layer]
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
        self._generators = adjoint(factors[at] @ before[at]) @ _on_pairs(circuit.slopes, seats[at]) @ before[at]
        self._owners, self._columns, self.gate_count = owners[at], circuit.columns, len(gates)
        is_sloped, made = np.isin(np.arange(len(gates)), self._owners).tolist(), iter(range(len(gates)))
        self.layers = [
            [SlopedGate(gate.bond, products[k], k, is_sloped[k]) for gate, k in zip(layer, made, strict=False)]
            for layer in self.lineup.layers
        ]

    def slopes(self, between: Array, parameter_count: int) -> Array:
        """Of the real part of <bra|ket>. `between` is as adjoint.py gives it."""
        of_turns = np.sum(self._generators * between[self._owners], axis=(1, 2)).real
        return np.bincount(self._columns, of_turns, parameter_count).astype(float)


def _on_pairs(matrices: Array, seats: Array) -> Array:
    """The matrix of one qubit is given in the top left corner."""
    on_pairs = np.empty_like(matrices)
    for seat in Seat:
        size = 2 if seat in (Seat.LEFT, Seat.RIGHT) else 4
        on_pairs[seats == seat] = seated(matrices[seats == seat, :size, :size], seat)
    return on_pairs
