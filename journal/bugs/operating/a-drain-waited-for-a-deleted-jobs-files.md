# A drain waited for the files of a deleted job

**How it showed.** A restore brought back a job whose files had been erased. A machine that had held them was then never drained.

**Cause.** Its folder lacked saved files, and so looked like that of an unmounted disk.

**Fix.** A drain now asks only whether the folder is [formatted](../../saving/formatted-disks.md). The expected failure began to pass with that change.

**Test.** `test_a_job_that_was_deleted_since_the_backup_holds_up_no_drain` in `tests/simulation/files/test_draining.py`.

**Cost.** None.
