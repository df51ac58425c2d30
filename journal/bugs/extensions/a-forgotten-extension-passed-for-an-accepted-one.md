# After a restore, a waiter took the smaller result for what it had waited for

**How it showed.** A job had been extended from 64 shots to 128. After a backup it was given 50,000, `result --wait` waited, and the store was restored. The waiter exited with 0, and wrote 128 shots.

**Found by.** A test of the change that let a waiter accept a looser tolerance. No release had it.

**Cause.** If no `extended` event had the client's wish, the client took that for the wish with which the job began. The earlier extension then looked like the owner's choice of less.

**Fix.** An extension, and an `accept` of shots, say in the history what the job was asked for `before`. A wish that neither an extension nor the first `before` has was forgotten, and the waiter gets an error.
Going only by the changes before the first `done` was not enough: a climb may be given a tighter tolerance before it has ever been done.

**Test.** `test_a_waiter_does_not_take_an_earlier_extension_for_the_end_of_one_that_is_forgotten` in `tests/simulation/test_changed_jobs.py`, and two cases of `tests/test_client_waiting.py`.

**Cost.** One more field in those events. An extension that an earlier release recorded lacks the field, and [was mended later](an-earlier-releases-extension-misled-a-waiter.md).
