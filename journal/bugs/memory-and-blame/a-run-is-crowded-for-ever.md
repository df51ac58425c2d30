# A run could be crowded for ever

**How it showed.** A run that had its nodes to itself ran out of memory at the same gate each time, while no other program held any.
In the simulator it was at attempt 41 after ten minutes. And a healthy run went back again and again to a node that was full before it came.

**Found by.** Not recorded. It was shown in the fault simulator.

**Cause.** If what a run holds and says that it needs is under a tenth of the node's memory, `classify` in `protocol/failures.py` calls the node *crowded*,
which never counted against the run or the node.

**Fix.** If other programs do not explain such a failure, the next controls ask for a tenth of the node's memory (`protocol/node/control.py`). A node that lacks it is sick, and
is avoided. If the nodes have it, and five attempts run out all the same, the run has filled them, and is treated as too large: it gets more nodes, and is failed only on all.

At first any five such failures counted. But a shortage that is over before the node measures it looks the same, so six moments without memory failed a healthy run
that got further in every attempt. Now the five attempts must get no further. For a list, a checkpoint of a member counts as getting further.
A run that takes more than a tenth of its node was failed by only two such moments. Now no attempt that has got past the earlier shortages is proof, which may cost a run that is too large one more attempt.

**Tests.** `test_a_run_that_gets_on_between_moments_without_memory_is_not_failed`, "at one gate on every machine" and "full before it comes" in `tests/simulation/memory/test_full_nodes.py`. They inject the error: we know no circuit that does this.

**Cost.** A failure and a plan have one more field each, with a default.
