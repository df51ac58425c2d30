# More shots that were sent during a deletion blocked the key

**How it showed.** The submission waited for 32 s and was refused, as was every repeat. A job stayed `not confirmed`.

**Found by.** A record of clients' calls under faults that was checked against the promises.

**Cause.** It had been given the old job's files in place of its own, and then made a new job without them.

**Fix.** A submission names the job against which it was prepared. If the key no longer has that job, the client is told to begin anew, which it does by itself.

**Test.** `test_a_submission_whose_job_is_deleted_first_is_told_to_begin_anew` in `tests/simulation/test_changed_jobs.py`.

**Cost.** It is compiled once more. The field is never stored.
