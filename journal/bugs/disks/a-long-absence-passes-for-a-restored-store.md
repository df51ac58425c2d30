# A long absence passes for a restored store

**This bug is open.** It loses no data and changes no answer.

**How it shows.** It was found by reading [the fix for old backups](an-old-backup-deletes-later-points.md). A machine returns after more than 256 terms, and keeps the files
of runs that were deleted meanwhile. Status may say that the store is older than the data folders.

**Cause.** The ledger remembers 256 terms (`protocol/cluster/lineage.py`). A mark of an earlier one looks like a mark that this store has never made.

**Test.** `test_a_machine_that_was_off_for_many_terms_loses_the_files_of_a_deleted_job` in `tests/simulation/files/test_restored_store.py` is expected to fail with a shorter memory.

**What is left to try.** Take a mark for old if its count is below that of the oldest remembered term. A store that really was restored, 256 terms before, would then delete
what that machine had saved. So the ledger must also keep the lowest count at which it was ever found to be behind.
