# A long absence passed for a restored store

**How it showed.** It was found by reading [the fix for old backups](an-old-backup-deletes-later-points.md). A machine returned after more than 256 terms, and kept the files
of runs that were deleted meanwhile. Status could say that the store is older than the data folders.

**Found by.** A reader of the fix for old backups.

**Cause.** The ledger remembered 256 terms (`protocol/cluster/lineage.py`). A mark of an earlier one looked like a mark that this store had never made.

**Fix.** No term is forgotten. When the key that each term rewrites is full, its terms are copied to a key `ledger/terms/N`, which never changes.

**Test.** `test_a_machine_that_was_off_for_many_terms_loses_the_files_of_a_deleted_job` in `tests/simulation/files/test_restored_store.py`.

**Cost.** About 60 bytes of the store, for good, for each term that saves something. Earlier releases ignore the new keys.

**Considered.** Taking a mark for old if its count is below that of the oldest remembered term. A store that really was restored, 256 terms before, would then delete
what that machine had saved.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. Nothing passes for a restored store any more, and a tombstone lets a deleted job's files go however late. The test is `test_a_machine_that_was_off_for_many_terms_loses_the_files_of_a_deleted_job`, in `tests/simulation/files/test_restored_store.py`.
