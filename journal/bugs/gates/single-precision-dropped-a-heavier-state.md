# Single precision dropped a heavier state

**How it showed.** With one heavy state and 127 between 1e-9 and 8e-9, 7 of 60 gates lost over 1e-9 more than an SVD.

**Found by.** An independent test of the numerics, by a model.

**Cause.** Rounding of the heavy state put the light ones out of order. The check weighs only the vectors that are kept.

**Fix.** A gate stands in single precision only if every kept weight is above 1e-7. The limit was 1e-11.
States whose weights differ by less than that rounding can still change places.

**Test.** `test_no_light_state_is_dropped_for_a_lighter_one`. The test of a graded pair with lighter weights now expects double precision.

**Cost.** Gates with steep spectra run in double precision, at up to twice the time.
