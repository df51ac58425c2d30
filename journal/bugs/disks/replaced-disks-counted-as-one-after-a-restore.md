# Replaced disks counted as one machine after a restore

**Found by** an independent test of the operator's tools.

**How it showed.** A restore brought back a job that had left the trash. Two disks were drained and replaced, and then no drain ended and no submission was confirmed.

**Cause.** A drain ends in spite of such a job's files, but the ledger still names them. So each new disk lacked a missing file, and was taken for the mount point of a late one.

**Fix.** Files that were erased since a backup make no stand-in of a folder that the operator has formatted. A bare folder still is one, as two late disks also lack every file.

**Test.** `test_disks_that_are_drained_and_replaced_do_not_count_as_one_for_a_job_that_has_left_the_trash` in `tests/simulation/files/test_deleted_since_backup.py`.

**Cost.** Two more passes over the saved files for each search, while such a disk has no mark of the store.
