# Rescued states kept the coordinator's disk full

**Found by** an independent test of notice. It came with the fix that lets last copies use a coordinator's reserve.

**How it showed.** All workers were stopped and started again. Their kept states had filled the coordinator's disk, and submissions were refused until runs were deleted.

**Cause.** Nothing ever erased a copy of a file that is needed.

**Fix.** `protocol/leader/surplus.py`. A disk with under 2 GiB free loses each shard of a run at rest that two other disks with no less room have just read. Without that comparison, on three small disks a worker lost its copies and the coordinator kept them. A command names those two, so it works on a full store too. From then on no notice or drain counts the copy.
Giving the reserve back to the store alone would lose last copies again. Dropping surplus copies everywhere would make each stop copy all states anew. The trash is no place for them, as they would push out deletions that have no other copy.

**Test.** `test_the_coordinator_gets_its_reserve_back_once_the_machines_have_returned` and the two after it, in `tests/simulation/files/test_last_copies.py`. As an expected failure, the first had left its workers under notice after their return.

**Cost.** The leader goes through the runs of each such disk every 10 s, 200 steps a tick. The next stop copies those states again. While the workers are off, the disk stays full.
