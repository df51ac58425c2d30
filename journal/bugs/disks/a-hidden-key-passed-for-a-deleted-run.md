# A hidden key passed for a deleted run

**How it showed.** One flipped bit in a key of SQLite's index, or in one etcd member of three, had every file of finished runs deleted on every machine.

**Found by.** The outside review of b0c0a14.

**Cause.** The key dropped out of the range that was read, so no checksum was looked at. And a run that was not in the ledger counted as deleted.

**Fix.** Files go only on a record: a bit for each deleted job, under `ledger/deleted/`. And each commit writes the *census*, the number of the ledger's keys.
Nobody leads from a store that disagrees with it. An etcd member that does is replaced, and SQLite rebuilds its index. A count is enough, since a key
that is damaged but still in the range fails its checksum.

Earlier releases do not keep the census, so a leader drops it if one of them has led since. Until there is one, SQLite's own check of its index stands in,
and in etcd a search for records outside the range of data.

**Tests.** `tests/runtime/store/test_census.py`; `tests/simulation/files/test_absent_disks.py`, "has merely lost".

**Cost.** One more small key in each commit, and a bit for each job ever deleted. SQLite checks its whole file once, after an upgrade. Files of runs that an earlier release deleted while their machine was off now stay there.
