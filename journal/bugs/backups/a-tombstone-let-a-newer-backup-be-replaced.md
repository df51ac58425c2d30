# A tombstone let a newer backup be replaced

**Found** by a model, in an independent test of [an earlier fix](a-deleted-job-blocked-the-backup.md). A ladder was deleted under an older backup, and that store was moved by a second restore. It then replaced the only backup with the ladder's extension.

**Cause.** Any tombstone passed for proof that the store had had all of the job.

**Fix.** A store whose count of commits has not passed through the earlier backup's is now always refused, which covers the case that was found. Backups from before 0.2 have no count. Each run that such a backup has finished is held against its tombstone.

**Test.** `test_but_a_result_that_its_tombstone_does_not_cover_is` in `tests/launch/test_backups.py`.

**Cost.** None.
