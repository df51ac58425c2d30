# A loss below rounding was not counted

**How it showed.** A full bond cut a gate of angle 2e-8. A value was off by 2.2e-9, with a bar of 1.6e-12.

**Found by.** An independent test of the numerics, by a model.

**Cause.** The lost weight, 1e-16, is within the rounding of a Gram matrix's eigenvalues. A negative sum was taken for 0.

**Fix.** Where such a route drops states and finds a loss below 2e-15, the gate measures its residual. The first fix charged a fixed amount, [which was a bug](an-exact-cut-was-charged.md).

**Test.** `test_a_loss_below_rounding_is_charged`.
