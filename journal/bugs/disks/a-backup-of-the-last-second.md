# A backup that lacks only the cluster's last second was not noticed

**This bug is partly fixed, and so still open.** It changes no answer, and what it deletes can be computed again.

**How it showed.** The store is copied while it runs. Within a second a run saves a reading or a checkpoint, and then both holders lose power. If that copy was put back,
the reading was deleted, and the run computed it again. If the newer store was put back after that, it waited for the reading until `machine gone` was said of its holders.

**Cause.** A folder's [mark of progress](an-old-backup-deletes-later-points.md) follows its commit. Until it is written, the store and the disks are bit for bit what a crash
*before* the commit leaves, and the files of that must go. No rule that looks only at those can tell the two apart.

**Fix.** The leader notes each commit's count in `last-count-NAME`, beside `last-job`, before it acts on that commit or answers anybody. Coordinators post their notes to each other.
If a note is above the store's count, every folder counts as ahead, also one that returns many terms later (`protocol/cluster/lineage.py`).

**Tests.** In `tests/simulation/files/test_restored_store.py`, those that call `cut_the_power_before_any_mark`. On real processes, `tests/launch/test_mistakes.py`.

**Cost.** One `fdatasync` on the leader in each commit that saves something. If another coordinator is down, one that has just started deletes no file for 30 s.
A machine that was off while a backup was put back also keeps the files that died meanwhile. Formats: that file, and a field each in `ledger/lineage` and in the coordinators' posts.
Earlier releases ignore them.

**A hole in that fix.** If only the disk of the notes hung, the leader's next commit never ended, and it kept its lease: the cluster stood still. A note is now
waited for 10 s, and then done without until its disk answers. That holds for `last-job` too. The test is `tests/runtime/store/test_last_job.py`.

**What is still open.** The files go as before if no note shows the commit:

- The last leader's note is lost, or is put back with the store, or that coordinator starts more than 30 s after the others. So too if the new leader tidies before it has read any post.
- The power fails between the commit and its note. The leader has then confirmed it to nobody, though a read of the store may have seen it.
- A new term begins after the store was put back, but before the last leader is heard, and the store has by then counted up to its note. The note would need the term's name, as a mark has.

The three tests that are expected to fail in that file show these.

**What failed.** We built the one rule that needs no witness: after each stop of the whole cluster, keep every unknown checkpoint and reading until its job is deleted.
It passed the test of the second case. But a torn checkpoint then stays after a plain power cut, which is promised not to happen: 11 of 300 seeds ended with
"disks do not fill up". Marking or noting *before* the commit has the same flaw, since a crash in between then looks like a backup.
