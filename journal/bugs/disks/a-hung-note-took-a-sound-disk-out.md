# A hung note took a sound disk out

**Found** by a model, in an independent test of [an earlier fix](../backups/an-older-store-drained-a-mount-point.md). While the disk with a machine's notes hung, its data folder was never listed. With two machines, no submission was confirmed.

**Cause.** The note was read and written within the scan, with no time limit.

**Fix.** It shares `NotesDisk` with `last-job`: a thread of its own, and a limit of ten seconds. A read that is overdue does not pass for a missing note, which a mount point would then overwrite. The next scan asks again.

**Test.** `test_nor_does_one_whose_disk_hangs_and_it_counts_once_that_is_back` in `tests/runtime/test_folder_note.py`.

**Cost.** One thread in each node. The first scan that meets the hung disk takes ten seconds.
