# A backup that was made while etcd ran made its members differ

**How it showed.** A coordinator's folder was copied with `cp -a` while it served, and later put back. The store served. Commits that it then confirmed were on one member
and not on the other two, and were gone once that one restarted.

**Found by.** Following the operator's guide with mistakes ([the walk](../../testing/operators-walk.md)).

**Cause.** The log was copied first and the database a moment later, so the database had entries 338 and 339 and the log ended at 337. etcd then skipped the new entries
of those numbers. One made a leader, so that leader's commits passed their condition on some members only. Nothing checks that members agree.

**Fix.** A guard reports how much of the log its database has (`runtime/store/etcd/database.py`). While one is ahead of every log, no member starts, and `store status` says why.
`store accept-loss` founds the store anew from the longest log, and first makes its database fit. The guide now says how to back up.

**Test.** `tests/runtime/store/etcd/test_database.py`, with and without a snapshot.

**Cost.** We read one more of etcd's formats. If it cannot be read, all is as before. Such a backup needs `accept-loss`. Protocol: `LogState.applied_index`.

**Considered.** Taking such a disk for damaged. But every live copy is like that, and it may be all that an operator has.
