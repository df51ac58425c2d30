# The loss of a sorted copy was forgotten at the next point

**Fixed.** Found by an independent test of the numerics, by a model. An early point had 4 bits of entropy for a true 8, in a result with the fidelity 1 and no warning.

**Cause.** What sorting a copy discarded counted only at that point, and a result shows the losses of its last one.

**Fix.** Each point has the worst losses of any copy so far. They are not added, as no copy is made from another.

**Test.** `tests/reference/test_sorted_copy.py`.

**Cost.** Final observables, which no copy touches, may now look less accurate than they are.
