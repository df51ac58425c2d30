# A replaced coordinator held up the next one's drain

**Found by.** A model, in an independent test of [the fix before it](most-of-etcds-disks-said-drained.md). No release had it.

**How it showed.** One of three coordinators had a disk that took no writes, so its drain ended in `it fails to write DRAINED`. It was replaced, and told to serve. The next coordinator's drain then stopped at `it holds the cluster's store` for as long as that leader led (P66).

**Cause.** A leader keeps the id of a drain while its order to write the file may still be carried out, and only a listing with the file ended that. So the id stayed, and the new disk counted as one that may be wiped.

**Fix.** The order also lapses when the file keeper that got it has restarted. Leaving every serving machine without the file out of the count would have let a slow write make a majority for a moment.

**Test.** `test_a_member_that_failed_to_write_the_file_holds_up_no_other_once_it_is_replaced` in `tests/simulation/files/test_draining_the_store.py`. It was also run on real processes, with a file size limit of 0 on the first coordinator.

**Cost.** None. A coordinator that is told to serve before it could write the file still counts until it restarts, or the leader changes.
