# A deleted job with an unsaved result stays on the disks

**How it showed.** A leader was cut off once a run's last reading was on two machines, but before it had saved that. Under the next leader the job was cancelled and deleted. Its files stayed as strays, though no store had been put back.

**Who found it.** The fault simulator, seed 770961.

**Cause.** A result on two disks is just what a newer store leaves behind, [also where the machines' notes were put back with the store](../../saving/what-a-store-cannot-see.md). So it is spared.

**Fix.** None: **it is open.** To erase it would bring back [a loss](deleting-under-a-backup-erased-a-result.md), where this costs only room.

**Test.** `test_so_does_one_that_had_reached_two_machines` in `tests/simulation/files/test_deleted_jobs.py`, an expected failure.

**Cost.** None.
