# A late sign of the newer store let a mount point be drained

**Found by** an independent test of [the fix before it](a-mount-point-passed-for-a-new-disk.md), by a model.

**How it showed.** Under a plain copy of the store, a newer machine came up without its disk and its notes. A job was submitted, and only then did another machine bring a note of the newer store.
`drain --wait` succeeded, though the disk had a result's last copy. If that note came before the job, the drain was refused.

**Cause.** A folder was trusted if it was first seen at a lower job number than the sign. But the sign's number is that of the last job when the latest such note is read, which may be long after the store was put back.

**Fix.** Once there is such a sign, every folder that was blank when it joined after the first job needs the operator's word. Keeping the first sign's number would not do, as that too may come after a job.

**Why the case with no sign stays open.** Four fixes have narrowed it: [strays and the note of a restore](a-bare-mount-point-was-drained.md), [the machine's own note](../backups/an-older-store-drained-a-mount-point.md), [doubting a machine that has none](a-mount-point-passed-for-a-new-disk.md), and this one. What is left shows the leader the same store, disks and notes as a new machine would. No rule can tell the two apart.
The one way out is to refuse both, by asking for `machine serve` before the first drain of every machine that joined after the first job. That would break the documented drain in clusters that were never put back, and a word that is always needed would be given without a look. So it was not built.

**Test.** `test_nor_if_its_note_is_lost_and_the_sign_of_the_newer_store` in `tests/simulation/files/test_draining.py`. Its case with no sign is expected to fail.

**Cost.** After such a restore, a machine that joined before the backup also needs one `machine serve` before its drain.
