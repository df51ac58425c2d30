# Under a backup, a bare mount point was called drained

**Found by.** A model that went through our own records for admitted losses, and then showed it on real processes.

**How it showed.** A backup was restored, and two machines came up without their disks. `drain --wait` succeeded for both. Wiping those disks lost the newer store's kept state (P87, P73a).

**Cause.** A blank folder was doubted only while a file that the store knows lacked a copy. A backup knows nothing of the newer files.

**Fix.** A folder without the mark that the ledger expects is not drained before `machine serve`. Nor does it become the expected one by waiting for a day while it drains.
Two kinds of folder are plainly disks, and are exempt: one that the ledger expects of another machine, and one that has the store's mark and already says `DRAINED`. We first forgot the second, and a drained disk that was put back stayed `draining`.

A backup that is older than the machine expects nothing of it. Such a folder needs the operator's word too if it lacks the store's mark while any disk shows a stray, or if the store has the note of `store restore`.
We first went by strays alone, and a real cluster lost a result when both its holders were unmounted. **Under a plain copy, if no disk shows a stray, the leader sees just what it sees of a new machine, and drains the mount point.** Only the rule to look for `DRAINED` on the disk protects it then.

**Test.** `test_a_bare_mount_point_is_not_drained_however_long_it_waits` and `test_a_restored_store_drains_a_blank_folder_only_at_the_operators_word`, in `tests/simulation/files/test_draining.py`. [Some tests had to change](../../testing/fault-test-changes.md#last-copies), as they required the old behaviour.

**Cost.** To drain a disk that was replaced within the last day, the operator must first say `machine serve`. Under a store that was ever restored, so too for a machine that has never had a file.
