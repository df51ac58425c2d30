# A backup that lacks only the cluster's last second was not noticed

**This bug is fixed:** see [the ending](#the-ending). What comes before that tells how it stood in release 0.2.

**How it showed.** The store is copied while it runs. Within a second a run saves a reading or a checkpoint, and then both holders lose power. If that copy was put back,
the reading was deleted, and the run computed it again. If the newer store was put back after that, it waited for the reading until `machine gone` was said of its holders.

**Found by.** Not recorded.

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

**Four more holes, all fixed.** Each has a test that begins with `test_nor_if` in that file, and the last one is in `test_last_job.py`.

- A new term began before the last leader was heard, and the store had by then counted up to its note. A note now has its term's name, and the ledger remembers those that it has dealt with.
- A new leader tidied before it had read any post. It now waits for that, as for a coordinator that is unheard.
- The 30 s ran out while a restored etcd was still waiting for the last leader's member. They now count from the store's first answer.
  Since etcd waits for all its voters, a coordinator can be too late only if it has no vote, or was given up, or dies again.
- Coordinators that share SQLite post nothing. They now read each other's files.

They cost 40 more bytes in each of the note's two copies, and one more field each in the posts and in `ledger/lineage`. Notes without a term are still read.

## What is still open

The files go as before in the cases below. In each, the store, the data folders and the notes in reach are also what a history *without any backup* leaves,
in which the power failed just before that commit. So whatever is done in one is done in the other, and the only choice is to keep the files in both.
We built that for each case. Each time it passed the test that is expected to fail (the note that is put back has none of its own), and harmed clusters that had never seen a backup.

| Case | The history that looks the same | What we built | How it failed |
|---|---|---|---|
| The note is lost | A power cut that takes the note, or a coordinator that cannot keep one | A store without any note counts as behind | A torn checkpoint stayed for good, in a job that is then told to put back a newer store which does not exist (`test_a_lost_note_alone_keeps_no_torn_checkpoint_and_raises_no_alarm`) |
| The note is put back with the store, or the power fails between the commit and its note | Any power cut | Keep every unknown checkpoint after each stop of the whole cluster | 11 of 300 seeds ended with "disks do not fill up" |
| | A crash before the commit | Note *before* the commit | 60 seeds passed. But one commit that the store refused, as at an ordinary change of leader, raised the same false alarm and kept files for good (`test_nor_does_a_commit_that_never_reached_the_store`) |
| The last leader is heard over 30 s after the store answers | It has died for good | Wait without limit | With one coordinator of three dead, 81 files of a deleted run were still there after ten minutes. Any limit only moves the case |

Keeping is the worse choice. Those histories are ordinary, and their files would pile up with every crash. The loss needs a copy of a running store, a power cut within a second,
that copy put back, and one of these faults on top, and what is lost is computed again. A commit that was not noted had been confirmed to nobody.
**No rule that reads the store, the folders and the notes is left to try.** Only another witness could tell the histories apart, such as an operator who says that a backup was put back. That would be a new command.

**The same second can go from the newer store itself.** An etcd member's [note of its store](../store/a-restart-erased-the-real-store.md) lags by half a second.
If all that a backup lacks was saved in that time, and the newer store is put back on one coordinator while the others *serve* the backup, that member gives up its disk as after any restart.

That disk was erased. **It is now set aside.** Before a member joins, it searches its log for the last saving commit, which does not lag. If the others' store lacks that commit,
the disk is renamed to `etcd.aside`, and the coordinator logs that. The test is `test_a_disk_that_differs_only_by_its_last_commits_is_set_aside_and_can_be_put_back` in `tests/runtime/store/etcd/test_origin.py`.

The member still joins the backup. We did not make it stay out:
a deposed leader's refused commit is in a log too, as is one that a crash cut off, and then an ordinary restart would wait for the operator. To tell those apart,
the serving members would have to look up an old entry in their logs, or the member would have to replay its own. That is not built, and would only spare the operator a step.

It costs a search of the log at each restart of a member. After such a refused commit, a restart leaves a copy of the store that nobody needs. At first only one was kept for each coordinator,
so the next disk that was set aside there replaced it, and only the log told of it. **Each now has a name of its own, is never replaced, and shows in `store status`.**
The test that wanted the member to stay out, and was expected to fail, has made way for `test_one_that_differs_only_by_its_last_half_second_is_set_aside_each_time_and_never_replaced`.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. A leader erases only what its own term has named, so a backup needs no sign that it is one. The marks and notes are gone. The test is `test_a_backup_that_lacks_only_the_commits_before_a_power_cut_deletes_nothing_of_them`, with those after it, in `tests/simulation/files/test_restored_store.py`.
