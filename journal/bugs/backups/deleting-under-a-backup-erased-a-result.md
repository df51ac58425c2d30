# Deleting a job under a backup erased its result

**Found** by a model that went through this journal for costs that were really losses, and showed it on real processes. A job waited during a backup, and then finished. Under the backup it had no result, and its owner cleared it away.
With the restore undone, it was `done` and had no files. The same held for the caps of an extension.

**Cause.** A deletion left a tombstone, on which every disk erases the job's whole folder.

**Fixed.** No tombstone is written if another store may have got further: the disks have members that this store never began, or further work under numbers that it never gave, or the job rests on adopted work.
After `store restore`, any further work counts, and so do two disks that are out of sight. The files then stay as strays.

**What failed.** At first any leftover that might be further on counted. But every crash leaves one, so a plain `cancel` and `delete` after a change of leader would have freed nothing.

**Tests:** `test_deleting_a_job_under_a_backup_leaves_the_newer_stores_result` and the two after it, in `tests/simulation/files/test_adoption.py`. `test_a_full_disk_that_is_ahead_can_still_be_freed` had demanded the loss.
It now demands that the files outlast the deletion, and that a prune frees the disk.

**Cost.** Such a deletion frees its room only at `store prune --strays`. A new leader puts off deleting an earlier term's job until the machines have listed their files.

**Left.** A plain copy of the store has no note of a restore. If it sees no disk with the newer work, it wrote the tombstone, which has [since been fixed](a-plain-copy-deleted-a-newer-result.md).
