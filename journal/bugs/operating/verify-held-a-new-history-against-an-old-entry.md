# `verify` held a new history against an old entry

**Found by** an independent test of the operator's tools.

**How it showed.** A finished run was given more caps while `verify` went through other jobs. It reported a breach.

**Cause.** The ledger was read at the start, and each history later. The events of all rungs were taken for those of one run.

**Fix.** If a history has grown or has a gap, the job's entry is read again after it.

**Test.** `test_a_run_that_is_given_more_caps_meanwhile_is_no_breach` in `tests/launch/test_verify.py`.

**Cost.** A few more reads for each such job.
