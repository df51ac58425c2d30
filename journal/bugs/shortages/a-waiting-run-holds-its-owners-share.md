# A run that waited for its turn kept its owner's next run queued

**How it showed.** In the scheduler alone, on two nodes of one thread: two runs that had run out of memory took turns with a third owner's run. A small run by the owner of one of the two got no node in ten turns.
It waited until her large run had ended or was released.

**Found by.** Not recorded.

**Cause.** The fix that made [rivals take whole turns](rivals-took-each-others-memory.md). Each owner can start one more run at once (`ThreadShares._deserving`). A run now had no nodes between its turns,
and so counted as that one.

**Fix,** in `protocol/placement/shares.py`. Such a run counts as running, as it did when it kept a node. So the owner's next run of the same priority starts by the usual rules. Whole turns stay.

**Test.** `test_a_run_that_waits_for_more_nodes_lets_its_owners_next_run_have_a_turn` in `tests/protocol/placement/test_scheduler.py`. Each of its four runs must get its turns.

**Cost.** None beyond the usual rule: if one of an owner's runs takes her whole equal share just to start, her other runs may wait for it.
