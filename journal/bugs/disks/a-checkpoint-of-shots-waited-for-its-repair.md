# A checkpoint of shots waited out the grace period with one copy

**Found by.** An independent test of the operator's tools and of the core, by a model.

**How it showed.** With `grace_s = 90`, the newest checkpoint of a run of shots still had one copy 20 s after a holder had died. The manual says that it is copied at once.

**Cause.** A list of the kinds of file that a restart needs left out the checkpoints of batches.

**Fix.** The list is gone. All files of an unfinished job are urgent, but for its older checkpoints. Readings come after the rest, as there may be thousands. The copy now takes under a second.

**Test.** `test_the_files_of_an_unfinished_job_do_not_wait_for_the_grace_period[a list]`, in `tests/simulation/files/test_last_copies.py`.

**Cost.** A silence of a few seconds now also has the readings of unfinished jobs copied.
