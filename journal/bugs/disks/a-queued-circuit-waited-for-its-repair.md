# The circuit of a queued run waited out the grace period with one copy

**Found by.** An independent test of the operator's tools and of the core, by a model.

**How it showed.** With `grace_s = 90`, the circuit of a run that had not begun still had one copy 20 s after two holders had died.

**Cause.** Nothing was urgent before a run's first attempt. The rule also went by the run, so the circuit of a climb stopped being urgent once its first cap was done.

**Fix.** Urgency goes by whether the job is unfinished. The copy now takes about a second.

**Test.** `test_the_files_of_an_unfinished_job_do_not_wait_for_the_grace_period`, for a run that has not begun and for a climb, in `tests/simulation/files/test_last_copies.py`.

**Cost.** If two holders fall silent together, the circuits of all queued jobs are copied, even if they soon return.
