# A ladder from before 0.2 went on with bars that were too narrow

**How it showed.** Commit b0c0a14 was killed in the middle of a ladder, which then went on with `--new-arithmetic`. Values were off by up to 50 bars.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Its checkpoints do not say along which gates a loss went. Those totals were read as 0, so no loss seemed to reach any value.

**Fix.** Such a site is read as `UNTRACED` (`mps/site.py`), as old points are. Gates hand that on, and a bar then counts all losses within reach as one chain.

**Test.** `tests/release/test_unfinished_ladder.py`.

**Cost.** Such a ladder has wider bars than one that is begun again.
