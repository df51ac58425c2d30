# An old middle stage hid the bits before it

**Found by** an independent test of the fixes to circuits, by a model.

**How it showed.** A first stage set a bit, and 7a6028b3 ran the second. A third read that bit as 0, and was not refused.

**Cause.** Results of 0.2 do not pass on the bits of earlier stages, and none was taken to mean that none was set.

**Fix.** After such a result that began from a state, any bit may be set. That is passed on to all later stages.

**Test.** `test_the_stages_before_an_old_result_may_have_set_any_bit` in tests/results/test_past.py.

**Cost.** Such a result does not tell `after` from `start_state`, so after either a circuit must write a bit before it reads it.
