# One full disk sent a run back to its first gate again and again

**Found by** an independent test of long runs under faults, by a model. A state of 315 MB ran on nodes of 450 MiB and 3 GiB, and the larger one's disk had no room for its shard. The run began again four times in 69 s.

**Cause.** A machine whose write had failed got no work, whatever the others could hold. So they ran out of memory, with nothing saved.

**Fix.** A run keeps such a machine while it needs its memory, and takes it back if it has grown since it left. See [the decision](../../surviving/sick-disks.md).

**Cost.** The run computes unsaved until the disk is mended, and `--keep-state` waits for that. So does a reading, if that machine has the first site, where readings are written. The scene now ends without a restart. [A later fix](../notice/a-needed-machines-sick-disk-stopped-all-saving.md) has ended these waits, and replaced the one below.

**Tests.** `test_a_run_keeps_a_machine_with_a_sick_disk_whose_memory_it_needs` and the next, in `tests/simulation/test_sick_disks.py`.

## The fix made a run wait for a disk that it could have left

**Found by** an independent test of this fix, by a model. A series with a state of 67 MB stood at `a reading waits for the disk of m0`, although m1 could finish it alone.

**Cause.** The run kept m0 on an estimate of five times its state, and a reading on a kept machine was awaited with no limit.

**Fix.** The wait has the usual limit, unless the run has run out of memory or the sound machines cannot hold twice its state. After that, the estimate no longer brings that disk back, or each later reading would cost an attempt.

**What failed on the way.** Leaving the sick machine as soon as saving was overdue. If the others then run out of memory, the sick one cannot load the checkpoint, so a run that would have ended is stuck. A run whose readings get written therefore still keeps the machine, unsaved.

**Cost.** The work since the last checkpoint is done again. If the others do prove too small, the run keeps retrying until the disk is mended.

**Tests.** `test_a_reading_does_not_wait_for_ever_for_a_disk_that_the_run_can_do_without` and the next.
