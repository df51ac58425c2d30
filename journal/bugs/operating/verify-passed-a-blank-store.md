# `verify` passed a blank store, and the inputs of failed jobs

**Found** by a model, in a reading of the code.

**Cause.** A store with no job had nothing to check, and inputs were read only for jobs that were active or done.

**Fix.** A blank store is refused if this host shows that the cluster has had jobs. Every input that the store names is read.

**Test.** `test_a_blank_store_does_not_pass_for_that_of_a_new_cluster` and the next, in `tests/launch/test_verify.py`.

**Cost.** None.
