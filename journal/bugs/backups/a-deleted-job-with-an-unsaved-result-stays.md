# A deleted job with an unsaved result stays on the disks

**How it showed.** A leader was cut off once a run's last reading was on two machines, but before it had saved that. Under the next leader the job was cancelled and deleted. Its files stayed as strays, though no store had been put back.

**Who found it.** The fault simulator, seed 770961.

**Cause.** A result on two disks is just what a newer store leaves behind, [also where the machines' notes were put back with the store](../../saving/what-a-store-cannot-see.md). So it is spared.

**Fix.** Release 0.3 left it open, as to erase the result would have brought back [a loss](deleting-under-a-backup-erased-a-result.md). Now [a job goes to the trash in any doubt](../../saving/trash.md#the-guards-are-gone).

**Test.** `test_an_unsaved_result_that_had_reached_two_machines_goes_with_its_job` in `tests/simulation/files/test_deleted_jobs.py`, which fails on release 0.3.

**Cost.** A newer store's work on a job that its owner deletes under a backup lasts only as long as the trash does, unless the disks in reach show whose it is.
