# A cancelled job held up a drain

**Found by** a model's test of the operator's tools.

**How it showed.** A cancelled job was deleted after a backup, and left the trash. Under that backup, a drain of its holders waited for good.

**Cause.** Only the missing files of finished jobs were excused.

**Fix.** So are those of any job that has ended. Under a plain copy, which knows of no restore, the job must still be deleted again.

**Test.** `test_a_cancelled_job_that_has_left_the_trash_since_the_backup_holds_up_no_drain` in `tests/simulation/files/test_trash.py`.

**Cost.** None.
