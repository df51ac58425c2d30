"""`--method density`: the means of a noisy circuit from its density matrix, with no trajectories.

    chain.py      an operator as a chain of real sites of dimension 4
    meeting.py    the density matrix forwards, each Pauli string backwards, and a mean from the two
    rivals.py     a second value for a long string, which keeps cat states
    ladder.py     several caps, the error estimates, and the result

It runs in one process, in NumPy. See docs/density.md. It may import circuit/ and all that is below that.
"""
