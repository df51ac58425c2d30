# The model of a gate's time decided bits, and was not in the fingerprint

**How it showed.** It has not. No release had this fault.

**Found by.** Looking up who imports each thing that the fingerprint lists as deciding no bit.

**Cause.** The compiler gives up its search for a symmetry where that would take longer than it saves, by `mps/cost.py`. Nodes compile the points of a sweep.
So a release with a refitted model could have run some of an unfinished sweep's points in other bases, with other rounding, and the result would have named one arithmetic.

**Fix.** The model counts in the compiler's part of the fingerprint. Refitting it still pauses no job but a sweep.

**Test.** The row `COST_TERMS_S` of `test_a_constant_counts_only_for_the_jobs_whose_bits_it_decides`.
