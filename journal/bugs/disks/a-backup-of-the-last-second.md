# A backup that lacks only the cluster's last second is not noticed

**This bug is open.** It changes no answer, and what it deletes can be computed again.

**How it shows.** The store is copied while it runs. Within a second a run saves a reading or a checkpoint, and then both holders lose power. If that copy is put back,
the reading is deleted, and the run computes it again. If the newer store is put back after that, it waits for the reading until `machine gone` is said of its holders.

**Cause.** A folder's [mark of progress](an-old-backup-deletes-later-points.md) follows its commit. Until it is written, the store and the disks are bit for bit what a crash
*before* the commit leaves, and the files of that must go. No rule that looks only at those can tell the two apart.

**Test.** `test_a_backup_that_lacks_only_the_commit_before_a_power_cut_deletes_nothing_of_it` in `tests/simulation/files/test_restored_store.py` is expected to fail.

**What is left to try.** Commit only once the holders have the commit's mark, and spare in silence what is just one commit ahead. That adds a round trip and four syncs to
each commit that saves something, and leaves dead files after some crashes. Or keep the count beside `last-job`. That helps only if the same coordinator leads again.
