# A lineage left out the precision

**Found** by a model, in a reading of the code. It was not shown on real processes.

**Cause.** An old release may have given one id to two jobs with the same key. If they differed only in their precision or rule, one could adopt the other's result.

**Fix.** The lineage of a job without a tag covers both, unless they are the defaults.

**Test.** `tests/protocol/cluster/test_leftovers.py`.

**Cost.** None.
