# Submissions that were sent at once passed the quota

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a limit of 2 runs, a researcher who sent eight at once kept more than 2 (P64).

**Cause.** The quota was checked only before compiling.

**Fix.** The command carries the limits, and the leader checks them again in the commit. It counts the jobs that the same commit makes, and the inputs that are still being copied.

**Test.** `test_submissions_that_are_sent_at_once_keep_to_the_quota`, in `tests/service/test_submitting.py`.

**Cost.** The leader goes through a researcher's files twice for each new job, instead of once.
