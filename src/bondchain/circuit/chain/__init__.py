"""Fitting a circuit to the chain, on which only neighbours can share a gate.

    arranging.py   which of the means below a circuit gets
    ordering.py    an order of the qubits in which few gates cross any bond
    routing.py     swaps that bring distant qubits together
    elastic.py     a router that undoes only the swaps that are worth undoing
    swaps.py       the circuit's own swaps, done by renaming its qubits
    commuting.py   rounds of gates that may be applied in any order
    strain.py      the measure by which routes are compared
    weaving.py     a router of whole layers, which moves many qubits at once
    turns.py       which gates it may reorder, in whatever bases they are written
    passes.py      the stretches of a circuit that it routes as one
    timetable.py   its search for the swaps of such a stretch
    lineup.py      all this for operations that are no plain matrices: channels, and gates with slopes
    annealing.py   the inner loops of these searches, whose C is in _annealing.c

See journal/compiler/ordering.md, journal/compiler/routing.md and journal/compiler/weaving.md.
"""
