"""Showing a run to people.

    page.py            one self-contained HTML page
    figures.py         the list of figures, which are fit for a paper, in the style of figures.mplstyle
    value_figures.py   those of expectation values
    state_figures.py   those of entanglement, bonds and truncation
    member_figures.py  those of a sweep or a list
    families.py        which observables share a panel, and which get a curve of their own
    drawing.py         the panels, curves and heat maps that figures are made of
    fonts.py           fonts for names in other scripts
    repeating.py       the command that repeats a run
    trace.py           where the nodes' time went

It may import every folder but cli/.
"""
