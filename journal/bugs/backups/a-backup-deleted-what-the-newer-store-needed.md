# A backup that went on with a run deleted what the newer store needed

**How it showed.** In two ways. With the newer store put back, the run then waited for ever, and after `machine gone` began at its first gate.

- A run had saved nothing since the backup. The backup ran it on, and retired the checkpoints that were the newest of both stores.
- A run's folders were on another disk while the backup started, and were then moved back. Their checkpoints went as soon as the backup had given out the same serials.

**Found by.** An attack on the fixes for backups.

**Cause.** A store that was behind spared only the folders that it did not know, and only those that it saw in one pass over each machine.

**Fix.** Each time a store is found behind, all the jobs that it has become *shared* (`protocol/cluster/lineage.py`, `protocol/lineage_entry.py`). That needs no listing.
Their points stay until the job is deleted, and so does every checkpoint up to a serial that no store has reached. Their runs go on from that serial, and those later checkpoints are retired as usual.
The serial has the date in it, so that two restorings of one backup do not use the same ones.
A shared job that is erased as an abandoned upload leaves its files, and `machine drain` names a shared job's files that only another store knows.

**Tests.** In `tests/simulation/files/test_restored_store.py`, from `test_a_backup_that_goes_on_with_a_run_keeps_the_checkpoints_that_the_newer_store_has_too` on.

**Cost.** None for a store that has never been behind. Otherwise, until it is deleted, a shared run keeps the two or three checkpoints that it had, and the points of attempts that died.
The newer store pays the same when it is put back after a backup has run. Only an operator can remove the folder of a shared upload that was abandoned.
Checkpoint folders of shared runs get numbers of thirteen digits. Format: three more fields in `ledger/lineage`, which earlier releases ignore.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. A checkpoint that both stores know has an earlier term's tag, so it stays as a leftover. Shared jobs and spared folders are gone. The test is `test_a_backup_that_goes_on_with_a_run_keeps_the_checkpoints_that_the_newer_store_has_too`, in `tests/simulation/files/test_restored_store.py`.
