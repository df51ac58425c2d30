# Cancelling added shots failed a job that was making a lost batch again

**How it showed.** The job was `failed`, with the advice to submit it again. The extension was then refused.

**Found by.** A record of clients' calls under faults that was checked against the promises.

**Cause.** Ending the extension fell through to ending the run.

**Fix.** `Draft.go_back` ends only the extension, as that of a ladder does. The run drops its attempt, and goes on with the shots that it had.

**Test.** `test_an_extension_that_ends_while_a_batch_is_lost_makes_that_again` in `tests/simulation/test_changed_jobs.py`.

**Cost.** Nothing.
