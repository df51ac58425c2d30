"""Reading observables, entropies, amplitudes and samples from the state, in steps that any node can run.

    request.py      what the researcher wants to read, and when
    point.py        all that was read at one layer, and the plan for finding it
    steps.py        the plain data that a reading is made of
    reading.py      carrying out those steps
    board.py        which step can run next on one node
    environment.py  the contraction of one side of the chain
    stretches.py    carrying environments along all stretches of the chain at once
    survey.py       what is read from one site or two
    walks.py        longer Pauli strings, amplitudes and samples
    probes.py       what is recorded for error bars

It may import mps/ and system/.
"""
