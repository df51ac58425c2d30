"""Fitting a circuit to the chain, on which only neighbours can share a gate.

    arranging.py   which of the means below a circuit gets
    ordering.py    an order of the qubits in which few gates cross any bond
    routing.py     swaps that bring distant qubits together
    elastic.py     a router that undoes only the swaps that are worth undoing
    swaps.py       the circuit's own swaps, done by renaming its qubits
    commuting.py   rounds of gates that may be applied in any order

See journal/compiler/ordering.md and journal/compiler/routing.md.
"""
