# A large constant made a Hermitian operator complex

**This is fixed.**

**How it showed.** U†(100 I + 1e-4 Z)U got the keys `Re energy` and `Im energy`.

**Found by.** An independent test of the fixes to circuits, by a model.

**Cause.** The relative threshold for imaginary parts left the constant out, but its rounding reaches all weights.

**Fix.** Anything below 4e-16 of the largest weight is rounding too.

**Test.** `test_the_rounding_of_a_large_constant_makes_no_weight_complex`.

**Cost.** None.
