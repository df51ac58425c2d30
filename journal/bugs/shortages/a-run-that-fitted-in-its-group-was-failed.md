# A run whose gates fit only in parts was failed when another job came

**How it showed.** A U(1) quench at bond 2,600 ended on five nodes of 480 MiB. With a second job beside it, it was failed with `the bonds have outgrown the memory`.

**Found by.** A test of the core under faults.

**Cause.** Members were taken away regardless of memory. After the first shortage the run had no groups, and refusals of a whole gate counted as proof.
Two more rules would have kept that gate whole: suspect layers, and the loss of members after two failures at one gate.

**Fix.** A run that has run out tries layouts with members before any verdict (`protocol/placement/memory_groups.py`), and keeps the members that its gates need.
A refusal harms no node, so it takes no members away. [The design](../../surviving/edge-of-memory.md) has the rest.

Three more bugs showed on the way:

- If no deal fitted the books, the owner asked the kernel what the whole gate needs. For spread sites that raised `a tensor's entries do not fit its table`, and five such errors failed the run. The need is now estimated.
- The books allowed 80% of a node, which on small nodes is more than its budget grants. A gate that did not fit them was dealt with no regard to memory.
- [A long gate starved beside a small job](../sharing/a-spare-worker-never-gave-the-core-back.md).

**Tests.** `tests/simulation/memory/test_edge_of_memory.py`.

**Cost.** A run with blocks that is really too large loses three more attempts before its verdict. `Assignment` has a new field. A job that comes may have to share a node with needed members.
