"""A Hamiltonian in place of a circuit.

model.py      what the compiler is given
splitting.py  its terms become gates
writing.py    and those a program, or two for a ladder
"""
