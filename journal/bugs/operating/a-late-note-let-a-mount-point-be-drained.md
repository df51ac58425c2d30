# A late sign of the newer store let a mount point be drained

**Found by** an independent test of [the fix before it](a-mount-point-passed-for-a-new-disk.md), by a model.

**How it showed.** Under a plain copy of the store, a newer machine came up without its disk and its notes. A job was submitted, and only then did another machine bring a note of the newer store.
`drain --wait` succeeded, though the disk had a result's last copy. If that note came before the job, the drain was refused.

**Cause.** A folder was trusted if it was first seen at a lower job number than the sign. But the sign's number is that of the last job when the latest such note is read, which may be long after the store was put back.

**The fix of 0.3.** Once there is such a sign, every folder that was blank when it joined after the first job needs the operator's word. Keeping the first sign's number would not do, as that too may come after a job.

**Why the case with no sign stayed open.** Four fixes have narrowed it: [strays and the note of a restore](a-bare-mount-point-was-drained.md), [the machine's own note](../backups/an-older-store-drained-a-mount-point.md), [doubting a machine that has none](a-mount-point-passed-for-a-new-disk.md), and this one. What is left shows the leader the same store, disks and notes as a new machine would. No rule can tell the two apart.
The one way out is to refuse both, by asking for `machine serve` before the first drain of every machine that joined after the first job. That would break the documented drain in clusters that were never put back, and a word that is always needed would be given without a look. So it was not built.

**The fix of 0.4.** The word is given once, when the disk is new, and lies on the disk: [`bondchain format`](../../saving/formatted-disks.md). It replaces all of those rules.

**Test.** `test_a_mount_point_is_not_drained_though_nothing_shows_that_the_store_is_old` in `tests/simulation/files/test_draining.py`, and the generated sequences in `test_formatting.py`.

**Cost.** One command for each new disk.
