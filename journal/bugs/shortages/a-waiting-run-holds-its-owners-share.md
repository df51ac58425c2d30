# A run that waits for its turn keeps its owner's next run queued

**How it shows.** In the scheduler alone, on two nodes of one thread: two runs that have run out of memory take turns with a third owner's run. A small run by the owner of one of the two gets no node in ten turns.
It waits until her large run has ended or is released. That one gets its turns, so only time is lost. On four nodes the small run got its turns.

**Cause.** Each owner can start one more run at once (`ThreadShares._deserving`). Since [rivals take whole turns](rivals-took-each-others-memory.md), a run has no nodes between its turns,
and so counts as that one. Her next run then starts only if threads are left over, or if it comes first in her queue, as with a higher priority.

**This is open.** `test_a_run_that_waits_for_more_nodes_lets_its_owners_next_run_have_a_turn` in `tests/protocol/placement/test_scheduler.py` is expected to fail.

**What was considered.** Admitting both. Once the small run has nodes it uses up her equal share, and the large one would wait for it instead. Undoing whole turns would bring back runs that never finish, which is worse.
