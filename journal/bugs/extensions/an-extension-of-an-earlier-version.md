# An extension that an earlier version began had nothing to go back to

**How it showed.** Cancelling it after the upgrade [dropped the finished job's kept state](cancelling-destroyed-the-finished-result.md), and left its values to `result --partial`.
The arithmetic has changed, so the extension could not finish either.

**Found by.** An attack on the earlier fixes.

**Cause.** Such a job has no `finished_form`. Only its history says that it was ever done.

**Fix.** A new leader reads the histories of those jobs, and works the form out (`recall_finished_form` in `protocol/leader/jobs.py`). That covers an extension which
had already failed, too. A history may have been shortened beyond that event. So cancelling never drops the state of a rung that an earlier version has finished.

**Tests.** `test_cancelling_an_extension_brings_back_the_finished_job_with_its_state` in `tests/release/test_jobs_of_every_kind.py`, on a real cluster of b0c0a14;
the last two in `tests/simulation/files/test_extensions.py`.

**Cost.** The first tolerance was recorded nowhere, so such a job comes back as the ladder of the caps that it had run: the same values and state, with bars, but no verdict.

At first a leader also passed over a history that was only out of reach for a moment, and for that term a cancellation took the finished job along.
It now resigns then, as at any other failed read (`test_nobody_leads_without_a_history_that_could_be_read_later`).
