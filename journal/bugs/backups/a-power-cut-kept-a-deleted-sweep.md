# A power cut kept a deleted sweep on the disks

**Found** by a model, in an independent test of [an earlier fix](a-plain-copy-deleted-a-newer-result.md). A late machine showed one unsaved batch of a deleted sweep. All its files then stayed, and were copied to another disk. No store had been put back.

**Cause.** Any batch or final point beyond the tombstone passed for a newer store's. The simulator had shown that, and we had loosened its last check.

**Fix.** [The machines' notes](../../saving/progress-notes.md) tell whether the job has had only one store. If so, its tombstone covers all that its attempts wrote. It also covers what the deleting term named. The simulator's check is as it was before.

**Test.** The first two in `tests/simulation/files/test_deleted_jobs.py`, and the seeds 1000000000000000062 and 9000000000000000030.

**Cost.** Each machine overwrites one sector after a commit, in the background.
