# The cutoff's error in small steps lay far outside the bars

**How it showed.** At cutoff 1e-8 and 1,000 steps, bars covered 16%, and a tolerance of 2e-3 was met at an error of 2.4e-2.

**Found by.** The outside review of b0c0a14.

**Cause.** Both caps share the cutoff, so its term had no step behind it. It was a fitted power of the discarded weight, but the same
direction is cut off in each step, and amplitudes add.

**Fix.** The term and its three constants are gone. The bar is at least twice the amplitude that the cutoff can have taken along any chain of
gates that leads to the value (`_unseen_amplitude` in `results/evidence.py`). A weak coupling that always falls below the cutoff reaches that.

**Test.** `test_what_the_cutoff_takes_in_small_steps_adds_up_as_amplitudes` in `tests/results/test_shared_errors.py`.

**Cost.** Where the cutoff's cuts are unrelated, bars are about 100 times the error, where they were 7. So the limit on the width in
`test_what_the_cutoff_takes_is_in_the_bar_though_both_caps_agree` went from 30 to 200. At the default cutoff a bar can be 2e-7 for each layer,
and a smaller tolerance needs a lower cutoff.
