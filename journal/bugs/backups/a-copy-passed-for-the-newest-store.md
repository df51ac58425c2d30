# A plain copy passed for the newest store, and erased a result

**Found by** an independent test of the fixes to deletion, by a model.

**How it showed.** A copy of the store was put back together with the machines' notes. Deleting an unfinished job then erased the result that the newer store had confirmed. Notes that lacked the last half second did the same.

**Cause.** If no [note](../../saving/progress-notes.md) showed a newer store, any result of a known attempt was taken for the remains of a crash.

**Fix.** No store confirms a result that is on one disk. So an unsaved result now goes only if the notes agree, all disks are in sight, and only one has it, not counting copies that this leader has made.

| Other option | Why not |
|---|---|
| Better notes | A note follows its commit. A power cut just before the commit leaves the same disks as one just after it |
| Confirm a result only once its commit is noted | Each result would wait for more syncs, and for ever where notes cannot be written |
| Never erase an unsaved result | [Any power cut would keep a deleted sweep](a-power-cut-kept-a-deleted-sweep.md) |

Our first try counted the leader's own second copy, and so kept what a power cut had left.
We also suspected the rule that covers all that the cancelling term has named. It is sound, as a cancelled job is never taken up again.

**Test.** `test_nor_if_all_notes_are_put_back_with_the_store` and the next, in `tests/simulation/files/test_deleted_jobs.py`.

**Cost.** If a crash leaves an unsaved result on two disks, and its job is cancelled before it adopts that, the deleted job stays until `store prune --strays`. With one such copy it waits for every disk.
