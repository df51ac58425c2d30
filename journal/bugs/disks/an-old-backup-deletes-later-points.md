# A store from an old backup deleted what was saved after it

**How it showed.** A backup of the store was made while a run was active, and was put back after the run had finished. The points that were confirmed
since were deleted on every machine. So were later checkpoints and the kept state, once their serials had been given out again, and the files of a
ladder's later rungs. A job that the backup knew only as staging was erased, with all its files, if its disks stayed away for half an hour.

**Found by.** Not recorded.

**Cause.** The backup has the store's id, so the data folders are its own. To it, all those files look like the leavings of attempts that died.

**Fix.** The ledger counts the commits that change what is saved, under a random name for each term, and every folder has a mark of the newest count
(`protocol/cluster/lineage.py`). Nothing is deleted from a folder with a mark that this store never made, until the ledger lists that folder's unknown
checkpoints and points as spared. They go when their job is deleted, and status says why they are there. This holds for a machine that returns late too.
A job that the store has erased meanwhile is spared whole there, and only an operator can remove its folder.

**Test.** `tests/simulation/files/test_restored_store.py`.

**Cost.** One more small key in each commit that saves something. Each machine writes and deletes one small file, at most once a second and in a twentieth of
its disk's time, and only while things are being saved. Formats: the keys `ledger/progress` and `ledger/lineage`, and the folders `identity/progress-*`, all
of which earlier releases ignore. Protocol: `FileOrders.progress_mark`.

**What cannot be had.** A mark follows its commit, by up to a second. If every machine stops in between, and the backup lacks just that commit, store and disks are bit for
bit what a crash *before* the commit leaves. Only [the leader's note](a-backup-of-the-last-second.md) can then keep its files from going as abandoned ones must. Marking first would only turn each such
crash into a false alarm. A backup of a stopped cluster is not affected, since the next term's first mark shows it to be old.
The checkpoints that the backup itself knows go for newer ones, as always.

**Considered.** Never deleting a point of a job that has outlived a leader needs no marks. But it leaves dead files after every failover, which is promised not to happen.
We also tried not to erase a staging job while two folders are away or new. It then stayed for a day after two disks had been replaced.

**Four holes in that fix,** each with a test in the same file:

- A folder that also holds the runs of a lost store never gets the new store's mark, and so got no count either. A backup of the new store deleted later files there.
  Every folder that the ledger counts on now has the count.
- A job that the backup knew only as staging was erased after half an hour if its circuit was out of reach, and took along the files that had already been spared. It now stays.
- A spared file was deleted at its first read error, once the restored store had finished its run.
- A file keeper wrote the ordered mark anew each second until a leader heard of it: 86,000 files a day on each machine, while no coordinator led.

These cost nothing.

## The ending

[Tags](../../saving/harmless-backups.md) have replaced all of the above. What was saved after the backup has another term's tag, and stays as a leftover. The marks are gone. The test is the first, in `tests/simulation/files/test_restored_store.py`.
