# An owner who came first with many small runs keeps more than an equal share

**This is fixed.**

**How it shows.** On six nodes, one researcher submitted six narrow runs, and then another a wide one. They had four nodes and two, and still so after six minutes. In the other order each had three.
With the scheduler alone, where the six runs have a node each, the wide run gets only a part of one node. Only speed is at stake.

**Found by.** An independent test of the promises (P59).

**Cause.** The shares are right, but `_keep_own_nodes` in `placement/scheduler.py` never moves a run that has one node. So runs whose shares fall to half a thread are not packed together,
and a wide run takes further nodes only if they are empty.

**What was tried.** Letting such a run move if its share is under one thread. That gives three nodes each, but it packs small runs afresh at every tick.
All three cases of `test_a_busy_queue_drains_with_no_idle_node_suspension_or_churn` then fail, and one of `test_a_quarantined_run_shares_no_node`. It was not kept.

**Fix.** Once a run has been owed whole nodes for 30 s, `placement/packing.py` empties so many, by moving their runs to other nodes of small runs that have the threads and the memory.
A run in a reading that it would lose stays.

**Test.** `test_an_owner_who_came_first_with_many_small_runs_keeps_only_an_equal_share` in `tests/protocol/placement/test_scheduler.py`, and the two after it. No run moves twice in them.
