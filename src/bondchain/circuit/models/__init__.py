"""A Hamiltonian in place of a circuit.

model.py       what the compiler is given
flips.py       which of its strings must stay together
bond_terms.py  its strings are sorted into groups of gates
splitting.py   the steps go through those
step_error.py  how far that may move the state
writing.py     the program, or two for a ladder
"""
