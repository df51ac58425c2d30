# A deleted job blocked the nightly backup

**Found** by a model, in a test of [an earlier fix](an-older-store-replaced-a-newer-backup.md). After a store had been moved by a restore, each nightly backup was refused.

**Cause.** Any job that the earlier backup had and the store lacked passed for lost work.

**Fix.** It does not if the store's count of commits has passed through that backup's, or if the store has the backup's newest job or its tombstone.

**Test.** `test_a_deleted_job_is_no_work_that_a_restored_store_has_lost` in `tests/launch/test_backups.py`.

**Cost.** None.
