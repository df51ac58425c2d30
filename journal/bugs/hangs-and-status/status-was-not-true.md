# Status was not true on a follower, after an early stop, or on slow links

**How it showed.** A follower called a running run `paused`. A run that stopped early had all its gates done. On links of 300 kB/s a run crawled for
minutes with no word of why, and its nodes were at times called cut off.

**Found by.** The audit of b0c0a14. The documents of that commit already named part of it as a limit.

**Cause.** Every stale status was `paused`. `done` stood for all gates. Links were taken to carry 2 MB/s, whatever had been measured.

**Fix.** A follower that sees signs of a leader goes by the ledger and the nodes' reports. A run records how many gates it has left out, and so
does each batch of a list. Status warns when a run has lately spent most of its time waiting for links (`run/slow_links.py`). A link that is measured
as slow gets more time before it counts as silent. One that has not been measured had [a fix of its own](a-slow-link-is-called-cut-off.md).

A follower takes runs to go on if nodes have had orders within the time of a failover, or it sees a leader, and it gets fresh evidence that more will come (`do_runs_go_on`). Either the store
takes a post that began after the question, or one node tells of new orders three more times. The second needs no path to the leader or the store.

**What failed.**

- Going by the last survey said `running` just after the quorum was lost.
- Asking the leader afresh said `paused` between two leaders (the audit's seed 4103).
- Waiting 0.8 s for a post as well said `paused` while the store chose its own leader, and for as long as the follower was cut off from the other coordinators (seed 4107).
- Going by finished gates was not tried: nodes compute up to their horizon with no quorum, when nothing can be saved and status must say `paused`.

**Tests.** `tests/test_client.py`, "a follower"; `tests/service/test_stale_status.py`; `tests/runtime/test_coordinator.py`; `tests/service/test_queries.py`, "early stop"; `tests/simulation/test_stalls.py`, "crawls"; the
simulator's `check_list`.

**Cost.** A new field in a run's entry and in a saved batch, with defaults. Runs that ended before this keep their count. On a slow link a real cut is
noticed later.

A follower's status waits for its evidence: about 0.3 s when all is well, where asking the leader took 0.05 s; 1 to 1.5 s if it is cut off from the store; and 2.5 s at most,
in the first seconds without a quorum. A follower that does not hear the nodes had [a fix of its own](a-deaf-follower-blames-the-nodes.md).
