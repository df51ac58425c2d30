# A late repeat was refused once the job had more shots

**How it showed.** It got 409 in place of its id.

**Found by.** A test of the clients and connectors.

**Cause.** The job was passed as the new submission to `asked_counts`, which counts added shots only of the stored one.

**Fix.** The job is passed as the stored one.

**Test.** `test_a_late_repeat_finds_a_job_that_has_been_given_more_shots` in `tests/simulation/test_changed_jobs.py`.

**Cost.** Nothing.
