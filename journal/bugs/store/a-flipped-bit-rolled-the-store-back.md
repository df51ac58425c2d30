# A flipped bit rolled the store back in silence

**How it showed.** After one flipped bit in SQLite's write-ahead log, finished runs were unknown and a revoked token worked again.
With a store that could not be opened at all, `run --dir` waited for ever without a word.

**Found by.** The outside review of b0c0a14.

**Cause.** SQLite takes a bad frame for the end of its log. And the coordinator dropped the errors that kept it from leading.

**Fix.** The last confirmed revision is kept in a second synced file (`runtime/store/confirmed.py`). A store that is behind it is neither
led nor read. The error goes to the log, to `store status` and into the API's refusals, and it ends `run` and `cluster up`.
`store accept-loss` goes on from what is left. It revokes every token, since nobody can tell which ones the lost commits revoked.

**Tests.** `tests/runtime/store/test_sqlite.py`, `tests/launch/test_store_trouble.py`.

**Cost.** A second sync for each commit. Format: the file `store.sqlite-confirmed`, which earlier releases ignore. A copy of the whole folder that is put back is trusted. The lost commits are not recovered.

**Two flipped bits.** One in the log and one in that file brought the silent rollback back. The file now holds the revision twice.

**The log and that file both.** The rollback was silent again, and so it was for a store of an earlier release, which has no such file. There is now a spare,
`store.sqlite-revision`, which is not synced. With neither, the log is read frame by frame before SQLite opens it, and commits that lie behind a bad checksum count as
confirmed and lost. Tests: "its record is destroyed", "with no record at all".
Without a record, a last commit that a power cut has torn looks the same, so the operator must then accept a loss that may be none.
A log that is cut at the end of a commit, or removed, together with both records leaves exactly the files of an older store. The data folders [notice that](../disks/an-old-backup-deletes-later-points.md).

**A flipped bit in the log's magic number or page size** left no way out: `accept-loss` only reads at first, and SQLite then failed with "locking protocol".
Such a log is now passed over, as SQLite does when it may write. It is among the places of "with no record at all".
