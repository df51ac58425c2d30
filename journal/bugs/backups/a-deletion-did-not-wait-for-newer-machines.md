# A deletion did not wait for machines that its store had never seen

**Found by** a model, in a reading of the code. Release 0.3 left one case, in which no sign of those machines exists. [The trash](../../saving/trash.md) has ended it.

**How it showed.** Two machines joined after a copy of the store was made, and took the last points of a series. The copy was put back while they were off, and the job was deleted. Its circuit and first points were erased, which the newer result needs.

**Cause.** A deletion waited for all but one of the disks in its own ledger.

**Fix.** Three things outside the store now tell of other disks.
- A machine's note has a digest of the disks that its store knew. If a newer store knew other disks, the deleted job stays until a prune.
- That note is also kept in the data folder. So a disk on which a newer store has relied says so, even if its host's notes are put back or cannot be written.
- A deletion waits while the cluster's file lists two machines that the store has never seen.

**What cannot be fixed by a deletion's rules.** Put back the store, every old disk and every note, and leave the new machines off and out of the file. Each byte in reach is then as it was before they joined, when the same deletion had to erase the job.
Erasing only what the store's own ledger names does not help, as it names just the circuit and those first points. We weighed copying a whole series to each machine that gets its last point before it is confirmed. Every long series would wait for that, so it was not built.
A last review before release 0.3.0 found nothing further to try. Any rule that keeps these files also keeps those of the same deletion in a cluster that was never put back, so `delete` would free no room. A delay only moves the loss to machines that stay off for longer.

**Test.** `test_a_deletion_under_a_store_that_is_older_than_two_machines_loses_no_part_of_their_result` in `tests/simulation/files/test_work_to_adopt.py`, whose case with no sign fails on release 0.3, and `tests/runtime/test_folder_note.py`.

**Cost.** Each machine overwrites a second sector after a commit, in the background. Deleted ladders and unfinished jobs of earlier leaders stay as strays in the first and third case. `machine gone` ends the third.
