# A drain waited for the files of a deleted job

**How it showed.** A restore brought back a job whose files had been erased. A machine that had held them was then never drained.

**Cause.** Its folder lacked saved files, and so looked like that of an unmounted disk.

**Fix.** A drain now asks only whether the folder is [formatted](../../saving/formatted-disks.md). The expected failure began to pass with that change.

**That was luck.** The scene cuts the power, which brought the erased files back in 8 draws of 12. In the others the drain still waited, as the ledger named copies that no repair could move.
A drain now ends if all such copies are of a backup's finished jobs, and every holder answers without them. The test has a further case, in which nothing comes back.

**Test.** `test_a_job_that_was_deleted_since_the_backup_holds_up_no_drain` in `tests/simulation/files/test_draining.py`.

**Cost.** None.
