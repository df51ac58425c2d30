# A continued run differed from the unbroken one

**How it showed.** A run that went on from a saved state differed from the same gates in one run by 1.2e-4.

**Found by.** The outside review of b0c0a14.

**Cause.** The kernel chooses between warm, thorough and full gates, and between precisions, by a site's clock and three counters. A start state lost them all.

**Fix.** A start state keeps its misses and its caution. Its clock and its count of warm gates, which a run must begin at 0, are added to two
new fields, `earlier_gates` and `earlier_warm_gates`, and the kernel goes by the sums (`steering_of` in `mps/site.py`).

**Test.** `test_a_run_that_is_continued_makes_the_choices_of_an_unbroken_one` in `tests/reference/test_state.py`.

**Cost.** Shards have two more fields for each site. Older shards still load, and older code refuses the new ones.
