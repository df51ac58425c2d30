# A new leader forgot the sign of a newer store

**Found by** the project's own records: [an earlier fix](cancelling-lost-a-newer-stores-checkpoint.md) left it.

**How it showed.** A plain copy overtook the newer store's run, and changed its leader. On nearly full disks, `cancel` then erased the checkpoint that had made up for the newer store's.

**Cause.** The only sign was a serial that the store had not given. By the next term it had.

**Fix.** The term that sees such a checkpoint notes its tag and serial in the run's entry, with the next serial that it gives. A commit of its own was tried first, and only made the simulator's seeds tell other stories. Disks that stay off until the copy has given those serials and changed its leader still show no sign.

**Test.** `test_cancelling_under_a_plain_copy_on_full_disks_leaves_the_newer_stores_work` in `tests/simulation/files/test_adoption.py`.

**Cost.** One field, which only a store that was put back ever writes.
