# A stale note spoke for an old store

**This is fixed.**

**How it showed.** The disk of the machines' notes turned read-only. Deleting a sweep under a plain copy of the store then erased all 39 batches of its newer result.

**Found by.** An independent test of the fixes to deletion, by a model.

**Cause.** A note that cannot be written is removed, but that fails too on such a disk.

**Fix.** A note counts only if it can be opened for writing. One whose disk is writable again, and that has not been renewed yet, still misled, until [notes ceased to suffice](a-copy-passed-for-the-newest-store.md).

**Test.** `test_a_note_on_a_read_only_disk_speaks_for_no_store`.

**Cost.** With such notes, a deletion waits for absent disks as if there were none.
