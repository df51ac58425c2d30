# Shots that all agreed had a standard error of exactly 0

**How it showed.** Weak damping gave 0.001 ± 0 for 0.002, since no shot saw a decay. Apart from that, a weight of 1e200 gave a result that
could not be decoded.

**Found by.** The outside review of b0c0a14.

**Cause.** The scatter of N shots says nothing of outcomes that are rarer than 1 in N. The square of the weight overflowed.

**Fix.** The squared deviations of each value get a part for one unseen shot that flips its terms, so a Pauli string's error is at least 2 /
N. It is taken off and added again at each join of the tree, so no bit depends on the groups. Points before the first draw stay exact.
Weights may add up to 1e100.

**Test.** `tests/frontend/test_shots.py`.

**Cost.** Errors of a few dozen shots are markedly wider. A value that truly has no scatter no longer says so.
