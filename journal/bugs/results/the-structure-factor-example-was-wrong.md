# The example of a structure factor drew a wrong one

**Fixed.** Found by an independent test of the numerics, by a model. On 10 spins it was off by up to 0.135, and was 0.05 at q = 0.

**Cause.** The term of t = 0 had only the spin's correlation with itself. Its test looked at one printed number, and not at what was drawn.

**Fix.** It takes the whole row of equal-time correlations. What is left, 0.01, is Trotter's error.

**Test.** `test_the_structure_factor_that_is_drawn_is_that_of_exact_diagonalisation` in `tests/test_examples.py`.

**Cost.** None.
