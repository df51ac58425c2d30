# Machines that were gone before an upgrade kept deleted jobs on the disks

**Found by** an independent test of [the fix before it](a-deletion-did-not-wait-for-newer-machines.md), by a model. No release has it.

**How it showed.** Under commit 7a6028b3, two machines were declared gone, and stayed in the cluster's file. After the upgrade, a deleted ladder kept all its files.
So did cancelled jobs, after a crash, if one listed machine had never started and another was drained as soon as it had joined.

**Cause.** A deletion waits for listed machines that the store does not know. It knew of `machine gone` only by an entry that no release has written. And a drain can end before the machine's mark is committed.

**Fix.** It also goes by the machine's declared state, and by its finished drain.

**Test.** `test_machines_that_have_left_without_a_mark_hold_up_no_deletion` in `tests/simulation/files/test_deleted_jobs.py`.

**Cost.** None.
