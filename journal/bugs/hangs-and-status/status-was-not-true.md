# Status was not true on a follower, after an early stop, or on slow links

**How it showed.** A follower called a running run `paused`. A run that stopped early had all its gates done. On links of 300 kB/s a run crawled for
minutes with no word of why, and its nodes were at times called cut off.

**Cause.** Every stale status was `paused`. `done` stood for all gates. Links were taken to carry 2 MB/s, whatever had been measured.

**Fix.** A follower that sees another coordinator lead goes by the ledger and the nodes' reports. A run records how many gates it has left out, and so
does each batch of a list. Status warns when a run has lately spent most of its time waiting for links (`run/slow_links.py`). A link that is measured
as slow gets more time before it counts as silent. One that has not been measured had [a fix of its own](a-slow-link-is-called-cut-off.md).

The follower asks the leader afresh for each such status. Going by its last survey was tried: it said `running` just after the quorum was lost.
Between two leaders it said `paused`, though the gates went on (the audit's seed 4103). It now takes runs to go on if nodes have had orders within the time of a failover,
and the store takes a fresh post. Such a status waits for that post, for 0.8 s at most. The test is "between two leaders" in `tests/runtime/test_coordinator.py`.

**Tests.** `tests/test_client.py`, "a follower"; `tests/service/test_queries.py`, "early stop"; `tests/simulation/test_stalls.py`, "crawls"; the
simulator's `check_list`.

**Cost.** A new field in a run's entry and in a saved batch, with defaults. Runs that ended before this keep their count. On a slow link a real cut is
noticed later.

**Still open.** In the audit's seed 4107, during a one-way cut at the leader, a follower said `paused` of a run whose gates went on, and named the leader in the same answer.
Its question to the leader and its post seem both to have failed within their second. It does not look whether the nodes get on. `tests/service/test_stale_status.py` is expected to fail.
