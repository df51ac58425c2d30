# A plain copy replaced a newer backup from before 0.2

**Found by** a model, in a reading of the code.

**How it showed.** Under a plain copy of the store, `store backup` replaced a backup that had a later job, if only other hosts held that job's readings.

**Cause.** Those releases neither count commits nor leave tombstones. A job that the store lacked passed for deleted if this host had none of its readings. Nor did we notice a job whose id had been given again, or one that was no longer finished.

**Fix.** Such a backup is replaced only if each of its jobs is accounted for: it is the same job and still has its result, or it has a tombstone, or the store knows the backup's newest job, or all disks are on this host and none has its readings.
Asking the leader for strays was rejected, as machines that are off would hide them.

**Test.** `test_a_backup_of_release_0_1_is_kept_if_other_hosts_may_have_its_last_result` in `tests/launch/test_backups.py`. The test after it now has its cluster in one folder.

**Cost.** On fixed machines, such a backup is also kept if a release without tombstones has really deleted its newest job. The operator names a new file, once.
