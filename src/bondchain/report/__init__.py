"""Showing a finished run to people.

    page.py     one self-contained HTML page
    figures.py  figures for a paper, in the style of figures.mplstyle
    trace.py    where the nodes' time went

It may import every folder but cli/.
"""
