"""Compiling *dynamic* circuits: those with measurement, reset, feed-forward or noise before their end.

    events.py      what such a circuit has besides gates
    noise.py       noise models and channels, as checked data
    transfers.py   gates and channels as the density method takes them
    lowering.py    the passes, in order
    staircases.py  putting gates and events into steps, with those that a draw from the state needs
    canonical.py   checking that a program from elsewhere has those
    carrying.py    handing classical bits from site to site
    bases.py       keeping a conserved charge visible

What the steps mean is in mps/dynamic/recipes.py. These files may import what circuit/ may, but not Qiskit.
"""
