# A late packet entered the attempt that a backup began

**How it showed.** A node held one site twice, at clocks 0 and 6, just after a store had been put back.

**Found by.** The fault simulator, seed 9100000000000930076, at 7a6028b3.

**Cause.** The backup knew the run, but not yet its first attempt. So both stores began an attempt 1 of it, with a plan of version 1. A packet named its attempt only by those two counters.
One from before the restore reached the new process at the same address, which kept it for the plan to come, as it keeps any early packet for 5 s. It then passed for a packet of the new attempt.
[Tags](../../saving/harmless-backups.md) had made the names of jobs and files unique, and a node already told two plans apart by theirs. Packets had been left out.

**How likely it was.** On real machines a packet does not outlive its sender's connection. So it takes a node that was not stopped for the restore, although the steps say to stop all. We have not seen it on real processes.
In the scripted story, which has no observer to stop it, the run lost an attempt.

**Fix.** An `Envelope` carries its plan's tag, and `Links.open` drops one with another tag, as it drops one of another attempt. Nothing that is stored changes.

**Test.** `test_late_packets_of_an_attempt_that_the_backup_begins_again_are_ignored` in `tests/simulation/files/test_restored_store.py`, which fails without the fix. The seed is in `test_swapped_stores.py`.

**Cost.** 11 bytes in each packet.
