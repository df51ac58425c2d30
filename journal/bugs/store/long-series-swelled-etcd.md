# Long series swelled etcd

**How it showed.** Four series of 4,001 points took each etcd member to 1.5 GiB. After a restart, the guard took gigabytes more.

**Found by.** The outside review of b0c0a14.

**Cause.** Each point rewrites its run's record, of up to 0.4 MB, and etcd keeps its last 5,000 to 7,000 entries in memory. The guard read the whole log at once.

**Fix.** A large commit is followed by an empty entry for each 24 KB, so those 7,000 hold 170 MB at most (`etcd/padding.py`). That goes for any large
record, such as a long list's. The guard reads one file of the log at a time, and keeps no entry's data.

**Tests.** `tests/runtime/store/etcd/test_store.py` and `test_log.py`.

**Cost.** Up to 17 small writes in the background for each point of the longest series. No format changes. The record is still rewritten whole:
splitting it would save those bytes too, but would change the ledger for everything that reads it.
