# One full disk sent a run back to its first gate again and again

**Found by** an independent test of long runs under faults, by a model. A state of 315 MB ran on nodes of 450 MiB and 3 GiB, and the larger one's disk had no room for its shard. The run began again four times in 69 s.

**Cause.** A machine whose write had failed got no work, whatever the others could hold. So they ran out of memory, with nothing saved.

**Fix.** A run keeps such a machine while it needs its memory, and takes it back if it has grown since it left. See [the decision](../../surviving/sick-disks.md).

**Cost.** The run computes unsaved until the disk is mended, and `--keep-state` waits for that. So does a reading, if that machine has the first site, where readings are written. The scene now ends without a restart.

**Tests.** `test_a_run_keeps_a_machine_with_a_sick_disk_whose_memory_it_needs` and the next, in `tests/simulation/test_sick_disks.py`.
