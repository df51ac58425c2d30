# A backup gave out an id again

**How it showed.** The coordinator's host was lost, and a new one got a backup of the store. The machines with the files of r2, which the backup lacked, started a little late.
The next submission was named r2, so `result r2` gave its first owner another circuit's answer.

**Found by.** An independent test of the operator's tools.

**Cause.** The last id was known from the store, from the coordinator's note, and from the files of machines that had been heard. The note had gone with the host.

**Fix.** The mark of progress in each data folder now names the last job, and ids go on from the highest. Machines that hold no files get that mark too, once the ledger knows their folder and it has been there for three seconds.
Without that wait, the extra writes changed the timing of a simulated transcript.
A new mark keeps the number of the one that it replaces: our first try did not, and the restored store then erased the evidence within a second.

**Test.** `test_a_backup_gives_out_no_id_again_while_that_jobs_files_are_out_of_reach` in `tests/simulation/files/test_restored_store.py`.

**Cost.** The marks' folders have a longer name, and those without it are still read. An idle machine writes up to one small file a second.
If the host and its note are lost in the very second of a submission, and the power of all machines with it, only the job's own files know its id, as for [the last second of a backup](../disks/a-backup-of-the-last-second.md).

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. A full id has the tag of its term, so no mark has to name the last job. The test is `test_a_backup_gives_out_no_id_again_while_that_jobs_files_are_out_of_reach`, in `tests/simulation/files/test_restored_store.py`.
