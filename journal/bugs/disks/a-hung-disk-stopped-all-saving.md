# One disk that took no writes stopped all saving

**Found by** an independent test of long runs under faults, by a model. One worker's disk hung for writes, and could still be read. No checkpoint was saved in 200 s, though three disks were sound. Nothing named the machine, and a run with `--keep-state` stayed `running`.

**Cause.** Only syncs were timed, and the write hung before it got to one. Scans only read. An overdue checkpoint blamed nobody, so the next went to the same disk. And a run that owed its final state was excused from all idleness, also when every disk was full.

**Fix.** Each call that changes the disk is timed. After 12 s its machine is named and left, and the checkpoint is dropped. The next is named once the sites have moved. A machine whose shard is overdue is left too.
A run that only waits for a checkpoint is paused, with the disk's name. The values of a dropped checkpoint go on holding wide gates back until their writes return. See [the decision](../../surviving/sick-disks.md).

**Cost.** A sound disk that stalls for 12 s costs a move and a checkpoint. In the scene that found the bug, the run now ends 22 s after the fault.

**Tests.** The first five in `tests/simulation/test_sick_disks.py`, and `tests/runtime/test_hang_timer.py`.
