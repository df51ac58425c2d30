# The files of a deleted run stayed after a store was put back

**This bug is fixed:** see [the ending](#the-ending). What comes before that tells how it stood in release 0.2.

**How it showed.** A run was deleted while its files were out of reach. A backup was then put back and ran, and then the newer store again. The run's files stayed on the disks, and no command removes them (P11).

**Found by.** The audit, with an added fault, seed 950003.

**Cause.** A store that finds itself behind a folder spares each run there that it has erased, whole and for good (`protocol/cluster/lineage.py`). It may have taken that run for an abandoned upload,
though another store had confirmed it. The record of a deletion does not say whether the owner asked for it.

**Test.** `test_the_files_of_a_job_that_its_owner_deleted_go_though_a_backup_has_run_since` in `tests/simulation/files/test_restored_store.py` is expected to fail.

**What is left to try.** No fix was tried. The store could record which deletions were asked for. That changes its format, and a mistake there would delete data, where this bug only keeps too much.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. An owner's deletion leaves a tombstone with the full id, and an abandoned upload leaves none, so the two are no longer confused. The test is `test_the_files_of_a_job_that_its_owner_deleted_go_though_a_backup_has_run_since`, in `tests/simulation/files/test_restored_store.py`.
