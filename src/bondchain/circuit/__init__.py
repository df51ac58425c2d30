"""The compiler: a circuit goes in, and a program comes out.

Its subfolders read files (readers/), mark the ends of steps (steps/), fit the gates to a chain (chain/), find
a conserved charge (symmetry/), lower measurements and noise (dynamic/), make the gates of a Hamiltonian
(models/), and do it all in a confined process (sandbox/).

    compiler.py     the passes, in order
    options.py      what a caller may choose
    operations.py   a circuit as two arrays
    library.py      the standard gates
    barriers.py     where a circuit may be read before its end
    light_cone.py   which gates can affect the observables
    cone_groups.py  which terms share a light cone
    weak_turns.py   how weak the gates are, for a tolerance
    fans.py         layers of distant gates that are phases on the sectors of bonds
    qpy_lists.py    splits a QPY file that has several circuits
    sweep.py        a parametrised circuit and its values become the members of a list
    shape.py        what the points of a sweep have in common
    precompiled.py  accepting a program that is already compiled
    qiskit_private.py  all that we use of Qiskit's private names
    refusals.py     why a circuit is refused
    loops.py        the inner loops, whose C is in _loops.c

It may import Qiskit, reference/, results/, readout/, mps/ and system/.
"""
