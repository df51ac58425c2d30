# Three reports that were no bugs

**Found by.** Not recorded. None of the three was a bug.

**A limit on a node's address space is lowered for a while, and a run that no longer fits is failed.** That limit is one of the three that define a node's size (docs/operating.md).
Nothing says that whoever lowered it will raise it again. "outgrows the memory" in `tests/faults/scenes/test_blame.py` lowers it under a running node, and requires the failure.
Other programs' memory is another matter, and fails no run. We have since [changed our mind for a run that was under way](a-lowered-limit-failed-a-run.md).

**With 10 to 30 s for each message, a run that needs every node does not end.** Its nodes then fall silent and answer by turns. In 1,500 s it was never failed, and it ended 5 s after the network had healed.
It is paused while a node is silent, which was a third of the time or more. In between it counts as running, and warns that no checkpoint can be saved. With 2.5 to 7.5 s it ends, in ten minutes.
See "messages take many seconds" in `tests/simulation/memory/test_full_nodes.py`.

**A store of b0c0a14 has no `largest_node_bytes`.** That figure is only used for machines that the store lists as workers, and such a store lists none. Both are noted in one commit, when a machine is first heard.
So a machine that has not been heard since the upgrade is not waited for, like one that is new. The guide says to upgrade all machines together.
