"""The compiler's search for a conserved charge, which lets gates work on blocks (docs/symmetry.md).

    search.py   the search as a whole
    axes.py     carrying each qubit's axis through the gates
    charges.py  naming the charges from the zeros of the gates
    strings.py  Pauli strings that conserve a charge only together

It may import the files of circuit/, and whatever that folder may.
"""
