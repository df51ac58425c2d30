# A loss below rounding was not counted

**How it showed.** A full bond cut a gate of angle 2e-8. A value was off by 2.2e-9, with a bar of 1.6e-12.

**Found by.** An independent test of the numerics, by a model.

**Cause.** The lost weight, 1e-16, is within the rounding of a Gram matrix's eigenvalues. A negative sum was taken for 0.

**Fix.** A component that drops states by such a route is charged at least 4e-16 of its weight, at the cap or below it.
Measuring the residual instead would take another product, and another round for a lent gate.

**Test.** `test_a_loss_below_rounding_is_charged`.

**Cost.** A gate that drops only true zeros counts an amplitude of 2e-8 too, so bars of exact runs can be wider.
