# Two leavers sent over one link

**Found by** a model, in an independent test of the fixes to notice.

**How it showed.** Two workers held both shards of a suspended run, and were stopped. Each link carried a shard in 18 s of 30 s. Both were fetched from one worker, and neither arrived.

**Cause.** The source went by the receiver's name. That spreads the load only if there are many receivers.

**Fix.** `cluster/leaving_links.py` deals the fetches that may begin soon to the links with the fewest bytes left. Shards lie in a ring, where dealing them one by one can leave a link idle, so earlier ones move on to make room.

**Not chosen.** A hash of the file's name, which puts two shards on one link half of the time.

**Test.** `test_machines_that_leave_together_use_all_their_links`, in `tests/simulation/files/test_spending_a_notice.py`.

**Cost.** Some of the leader's time while several machines leave. One file still crosses one link, and a fetch that has begun is not moved.
