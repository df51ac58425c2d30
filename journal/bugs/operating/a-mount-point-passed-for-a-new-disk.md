# A bare mount point passed for a new disk, and was drained

**Found by** a model, in a reading of `runtime/folder_note.py`.

**How it showed.** A machine could not write its note, and came up without its disk under a store that was older than the machine. `drain --wait` succeeded, though the disk had a result's last copy. Any mount point passed once it had served for a day.

**Cause.** The lack of a note counted as proof that the machine was new. And one mark served both for placing copies, where a guess is harmless, and for drains.

**Fix.** A day now changes only where copies go. Drains and the machine's note keep the earlier mark until the operator says `machine serve`.
A first folder needs that word too if its machine has no note on disk, or if it was blank when first seen by a store that was put back over one with other disks.

We first recorded a blank folder with the next commit that came anyway. A repair and a change of leader got in between, so such a store now commits it at once.
A machine that has lost its note, under a copy of which no sign exists, still looks exactly like a new one. Only asking for the word for every machine would cover that. It is a known issue, with [an expected failure](a-late-note-let-a-mount-point-be-drained.md).

**Test.** `test_a_mount_point_is_not_drained_by_an_old_store_whatever_notes_are_lost` and `test_neither_time_nor_machine_serve_makes_a_mount_point_a_disk`, in `tests/simulation/files/test_draining.py`.

**Cost.** One `machine serve` before the drain, in those three cases. The cluster's entry has a few more bytes for each machine.
