"""Where a circuit's steps end. Nothing here changes a gate: it only reads marks, and adds some.

    marks.py       the places that the user has marked, with barriers or with a loop
    adding.py      the pass that adds those which a reading or a dynamic circuit needs
    layers.py      counts the layers, and finds the user's marks between them
    guessing.py    infers the ends of steps where there is no mark
    half_steps.py  whether half steps of second order have been joined

They may import the files of circuit/, and whatever that folder may.
"""
