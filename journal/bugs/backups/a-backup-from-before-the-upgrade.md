# The backup that was made for an upgrade could not be put back

**How it showed.** The guide says to back up the store before an upgrade. When that backup was put back under the new release, every data folder "belonged to another store", and the cluster took no work.

**Found by.** An independent test of the operator's tools.

**Cause.** A store of an earlier release has no id. The first leader drew one, and marked the folders with it. The backup's first leader drew another.

**Fix.** Such a store's id now follows from its oldest run: its time of submission, id, owner and key. So the backup gets the same id. The folders' marks then show that it is behind, and it deletes nothing that was saved since.

**Test.** `test_a_backup_from_before_the_upgrade_is_the_same_store` in `tests/simulation/files/test_restored_store.py`.

**Cost.** None. A backup that has no runs, or that is older than the deletion of its oldest run under the earlier release, still counts as another store. The folders are then left untouched, and the message names the way on.
