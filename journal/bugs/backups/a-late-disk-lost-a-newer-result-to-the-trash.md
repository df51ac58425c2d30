# A disk that turned up after a deletion lost a newer store's result

**Found by** the project's own records.

**How it showed.** A job was deleted under a backup while the machines with its newer result were off. They moved it to the trash on their return, and a full disk keeps none.

**Cause.** Whether another store had got further was decided once, from the disks in sight.

**Fix.** The tombstone has a few numbers for each run (`protocol/cluster/tombstones.py`), and each listing is held against them before anything goes. If it shows further work that this store never named, a commit marks the job as spared. Its files are then strays, and every trash gives them back.

| Option | Verdict |
|---|---|
| Wait for the disks, as release 0.3 did | A deletion frees nothing while two are away, and [doubts arose in clusters that were never put back](../../saving/trash.md#the-guards-are-gone) |
| Spare only the further files | The newer result also needs the circuit and the first points |
| Remember each trash's entries, to ask for a spared job | Up to 100,000 labels for each machine, for a rare event. All machines list their files again instead |
| **Trash at once, and undo that on a sign** | Chosen. Nothing waits, and the signs are those of a deletion with all disks in sight |

What is left: a plain copy has no sign of a result that came from the very attempt which it has under way, unless a new checkpoint came with it. A power cut leaves the same files, and those must go.

**Test.** `test_a_newer_stores_result_that_turns_up_later_does_not_depend_on_the_trash` in `tests/simulation/files/test_deleted_jobs.py`.

**Cost.** The tombstone of a job that an earlier term took in has about 20 bytes more, and 25 for each run. Sparing costs one new listing of all disks. Older tombstones are read as before.
