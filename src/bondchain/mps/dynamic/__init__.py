"""Dynamic programs: measurement, reset, feed-forward and noise, one *trajectory* at a time.

recipes.py      how a program says that a gate's matrix is chosen at run time
expressions.py  conditions on classical bits
"""
