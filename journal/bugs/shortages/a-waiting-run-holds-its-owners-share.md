# A run that waited for its turn kept its owner's next run queued

**How it showed.** In the scheduler alone, on two nodes of one thread: two runs that had run out of memory took turns with a third owner's run. A small run by the owner of one of the two got no node in ten turns.
It waited until her large run had ended or was released.

**Found by.** Not recorded.

**Cause.** The fix that made [rivals take whole turns](rivals-took-each-others-memory.md). Each owner can start one more run at once (`ThreadShares._deserving`). A run now had no nodes between its turns,
and so counted as that one.

**The first fix starved the large run instead.** It admitted both, but only while the owner was within her equal share. Whenever a later run of hers had nodes, the large one lost its share, and with that its place
in the line for turns. With a steady stream of later runs it got no node in 1,000 ticks, where it had had 330.

**Found by.** An attack on the fix.

**Fix,** in `protocol/placement/shares.py`. Such a run counts as running between its turns, and comes first among its owner's runs of the same priority, so it keeps its share. Her next run starts beside it. Whole turns stay.

**Tests.** The two of "a run that waits for more nodes" in `tests/protocol/placement/test_scheduler.py`. In 600 random clusters with a stream of later runs, the large run had had under 25 of 300 ticks in 208,
and in 204 even before the first fix, since small runs went first. Now it has in none.

**Cost.** An owner with such a run can have one more beyond her equal share. Her later runs get less than when they starved it: if memory or threads are too few for both, they may wait until it ends.
