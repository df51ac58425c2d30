# A long circuit hid a cut from the warning about slopes

**Fixed.** Found by a model, in a test of [the new warning](slopes-were-far-off-with-no-warning.md).

**How it showed.** After 9,000 gates, cap 1 took slopes of 1e-4 to 0, with no warning. After 9 gates it warned.

**Cause.** All losses were held against the cutoff's allowance for all gates together, so each gate that lost nothing excused a cut elsewhere.

**Fix.** Each layer is held against its own allowance. If one exceeds it, all that the state has lost counts.

**Cost.** One more sum over the sites for each layer.

**Test.** `test_a_long_circuit_hides_no_cut_of_the_cap` in `tests/gradients/test_gradient.py`.
