# A replaced coordinator that also computes held up the next drain

**Found by.** An independent test of the operator's tools, by a model. No release had it.

**How it showed.** As [the bug before it](a-replaced-coordinator-held-up-the-next-drain.md), if the machine also ran a node, and its processes came back in another order. The next coordinator's drain stopped at `it holds the cluster's store` until the leader changed (P66, P67).

**Cause.** The order to write `DRAINED` lapsed only when the machine's file keeper had the same name as before, and a new life. Here another process kept the files.

**Fix.** The leader looks at the process that got the order. The order lapses once that has restarted, is dead, or is forgotten. A change of keeper alone is not enough, since a paused process may still write.

**Test.** `test_a_member_that_failed_to_write_the_file_holds_up_no_other_if_another_process_keeps_its_files` in `tests/simulation/files/test_draining_the_store.py`. Both cases failed before. The finder's script passes on real processes.

**Cost.** None. A process that vanishes with its host and is never started again counts for a day, or until the leader changes.
