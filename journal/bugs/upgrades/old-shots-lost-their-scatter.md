# The standard errors of an earlier version's shots shrank when they were fetched

**How it showed.** A cluster of b0c0a14 finished 2,000 shots, and gave 0.407 ± 0.0030. After the upgrade the same job gave 0.407 ± 0.0015.

**Found by.** Not recorded.

**Cause.** A result is put together from its saved groups of shots at each fetch. Today each group's error has [a part for one unseen shot](../series/shots-that-agree-had-no-error.md),
which is taken off at each join. The old groups never had it, so their own scatter was taken off instead.

**Fix.** Groups without `dynamic_from`, which came in with that part, are joined as they were then (`results/mixture.py`). The job keeps its errors to the bit.

**Test.** `test_a_finished_job_keeps_its_result[shots]` now compares the standard errors too.

**Cost.** None. Old shots that all agreed still have an error of 0.
