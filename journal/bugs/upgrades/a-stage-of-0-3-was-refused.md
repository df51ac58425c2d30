# A stage that release 0.3 began was refused under its own command

**How it showed.** It was refused with `--keep-program` too.

**Found by.** A test of the operator's tools and of upgrades.

**Cause.** Today's request for such a stage says `exact_readout`. The stored one does not, though its job reads in that way.

**Fix.** That field does not count for a job that reads by traversal anyway.

**Test.** `test_a_job_that_reads_exactly_anyway_may_be_asked_to` in `tests/service/test_same_job.py`.

**Cost.** Nothing.
