# A flipped bit rolled the store back in silence

**How it showed.** After one flipped bit in SQLite's write-ahead log, finished runs were unknown and a revoked token worked again.
With a store that could not be opened at all, `run --dir` waited for ever without a word.

**Cause.** SQLite takes a bad frame for the end of its log. And the coordinator dropped the errors that kept it from leading.

**Fix.** The last confirmed revision is kept in a second synced file (`runtime/store/confirmed.py`). A store that is behind it is neither
led nor read. The error goes to the log, to `store status` and into the API's refusals, and it ends `run` and `cluster up`.
`store accept-loss` goes on from what is left. It revokes every token, since nobody can tell which ones the lost commits revoked.

**Tests.** `tests/runtime/store/test_sqlite.py`, `tests/launch/test_store_trouble.py`.

**Cost.** A second sync for each commit. Format: the file `store.sqlite-confirmed`, which earlier releases ignore. A store without it, or with a
destroyed one, is taken as it is. So a copy of the whole folder that is put back is trusted. The lost commits are not recovered.

**Two flipped bits.** One in the log and one in that file brought the silent rollback back. The file now holds the revision twice.

**Still open.** If the log is damaged while that file is missing or both its copies are destroyed, the rollback is silent. Refusing every store
without a sound file would refuse those of earlier releases, and one whose first write of the file a power cut has torn.
`tests/runtime/store/test_sqlite.py`, "its record is destroyed", is expected to fail.
