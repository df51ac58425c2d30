# Notice to every computing machine took kept states along

**Found by.** A model that went through our own records for admitted losses, and then showed it on real processes.

**How it showed.** All computing machines got 60 s of notice, with 12 s of copying to do. They left after 6 s with no warning, and a finished run's kept state was on no disk (P88, P66).

**Cause.** If no computing machine stayed, whatever was no circuit or result got only 5 s. That was to keep checkpoints from filling the coordinators' disks, which stops etcd.

**Fix.** Every last copy is waited for. A machine that computes nothing keeps a reserve of room instead. A machine whose files find no room waits out its notice, and logs that its disk must be kept. See [the design](../../saving/last-copies.md).

**Test.** `test_checkpoints_are_waited_for_although_no_machine_that_computes_stays` and the test after it, in `tests/simulation/files/test_last_copies.py`.

**Cost.** In that scene the machines now leave after 16 s. Stopping all workers may take the whole notice, and puts one or two more copies of all states on the coordinators' disks, where they stay until their run or checkpoint is deleted.
