# A restore replaced the store under a running coordinator of 0.2

**Found** by an independent test of the operator's tools, by a model. The coordinator went on to confirm and finish a job. After a restart the store was damaged, and the job could not be had.

**Cause.** The restore looked only for locks that releases from 0.3 on take.

**Fixed.** It also looks for SQLite's own locks, and calls the port of each coordinator on this host. A cluster in one folder is not called, since another program may have its port, and its folder has a lock.

**Test:** `test_a_coordinator_of_a_release_that_takes_no_lock_of_ours_keeps_a_restore_out` in `tests/launch/test_backups.py`.

**Cost.** Any program that has the store open, even to read it, keeps a restore out.
