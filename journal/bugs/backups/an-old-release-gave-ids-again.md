# A release before 0.2 gave later jobs' ids again

**Found** by an independent test of [an earlier fix](a-restore-made-an-old-release-erase-jobs.md), by a model. On its restored backup, the old release's next job erased the readings of its namesake.

**Cause.** Those releases erase the folder of each number up to their last that has no run. So the restore could not skip numbers for them.

**Fix.** The restore skips the later jobs' numbers, and leaves a cancelled run with no attempt and no checkpoint for each. The old releases erase nothing of such a run but its working copies, and the migration removes it.
A negative last number would have needed no such runs, but b0c0a14 lists no file under such an id.

**Test.** `test_release_0_1_would_neither_use_nor_erase_the_folder_of_a_later_job` in `tests/launch/test_backups.py`. Builds of 5b088a6 and b0c0a14 were also run on such a store: each gave a new number, and kept all 12 files of two later jobs.

**Cost.** The old release lists those runs to the operator. If the host has neither the replaced store nor all disks, 1,000 further numbers are skipped, and a job beyond those can still lose its number. At most 10,000 are skipped.
