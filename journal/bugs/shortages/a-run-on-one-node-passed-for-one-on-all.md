# A run that ran out of memory on one node was failed as if it had had all

**How it showed.** In seed 7000000000000660255 of the simulator, a run that fits on its five nodes was failed: "the bonds have outgrown the memory, even with every node to itself".

**Found by.** The fault simulator, seed 7000000000000660255.

**Cause.** Its attempt began on all five. A rival's turn moved it onto one. Then it was granted all five again, but ran out of memory before the rival had left the other four. Two tests for a verdict passed wrongly:
- The nodes that an attempt "had throughout" were those that it had at its start and at its end.
- A shortage with a single worker counted as one in an even layout that had stood still, even after a move.

**Fix.** Each move strikes off the nodes that it could not use (`protocol/run/controller.py`). A single worker is no exception to the rule that the cuts must have stood still (`protocol/placement/balancer.py`).

**Tests.** "granted again" in `tests/simulation/memory/test_rivals.py`, and the seed. For the balancer's half, "moved there" in `tests/protocol/placement/test_spreading.py`.

**Cost.** A run that fits nowhere takes one more attempt to fail if it was moved in its last, or if the leader changed meanwhile.

**What was considered.** Striking off a node at any tick at which it is not granted. A node that the kernel has killed is silent for a while, so its run would never get a verdict.
