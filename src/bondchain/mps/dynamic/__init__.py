"""Dynamic programs: measurement, reset, feed-forward and noise, one *trajectory* at a time.

recipes.py      how a program says that a gate's matrix is chosen at run time. Start here.
expressions.py  conditions on classical bits
table.py        the recipes of one page: their bytes, and what is checked when they are loaded
trajectory.py   a shot's random numbers, and the shots that draw the same outcomes
drawing.py      following a recipe: probabilities, the matrix and the bits
following.py    doing that when the kernel asks, which then applies the matrix
"""
