# Two runs that were short of memory kept each other from finishing

**How it showed.** In seed 7000000000000640173, two runs each needed most of three nodes. Both were still "waiting to try again" ten minutes later. Turns lasted 5 s there.

**Found by.** The fault simulator, seeds 7000000000000640173 and 7000000000000640165.

**Causes.**
- When its turn was over, a run was moved onto the one node that was left, where it had run out before. It ran out again, and lost the work of its turn.
- A quarantined run joined any node whose report named no other run. A run that had been sent there a tick before was in no report yet. So both filled the node, and each took that for a shortage of its own. Seed 7000000000000640165 showed this.

**Fix.** A run that is not first in line gets no nodes, if they have no more threads than those on which it has run out (`protocol/placement/scheduler.py`). So it is suspended to a checkpoint.
And a node counts as taken as soon as a plan names it (`Roster.may_join`).

**Tests.** "found too few" in `tests/protocol/placement/test_scheduler.py`, `tests/simulation/memory/test_rivals.py`, and the seeds.

**Cost.** Such a run waits for its turn, five minutes for each that is ahead of it, even if fewer threads come with more memory, or the shortage was another program's doing. Nodes may be idle meanwhile.

**What was considered.** Giving it nothing unless it gets all that it asks for. It asks for twice what was too little, so it would often wait beside nodes that are enough.
