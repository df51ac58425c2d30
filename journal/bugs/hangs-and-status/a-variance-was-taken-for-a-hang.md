# The reading of a variance was taken for a hang

**Fixed.** Found by a model, in a test of limits.

**How it showed.** For 120 spins that were all coupled, at cap 4, the node ended itself while it read the variance, and another user's run was rolled back.

**Cause.** Each site moves 14,400 tiny branches in Python. The kernel tells its watch of work only after millions of terms, so nothing was counted. The step's cost and memory left Python's share out too.

**Fix.** `cross_site` counts each branch on the watch, and stops if told to. That also serves density matrices, charges and matrix elements. The energy's walk counts Python's time and memory for a branch, and no longer multiplies two matrices for each move.
The run ended 83 s after its last gate, on two shared cores, with no restart. The variance of N such spins still takes N³ moves.

**Cost.** None.

**Test.** `test_small_branches_count_their_work_and_can_be_stopped` in `tests/readout/test_energy.py`.
