# A node that had slept through a restore stopped the cluster

**Found** by a model, in an independent test of the operator's tools. A frozen machine could not be stopped for a restore. Once it had woken up, nobody led until all coordinators were restarted.

**Cause.** A restored store counts its terms from 1. A leader stands back when a node has obeyed a higher term, since that is how it learns of lost writes.

**Fix.** In its orders, the leader of a restored store adds the date of the restore to its term, in whole seconds times 10⁹. No store counts that far, so the node sees an ordinary new leader, and serves again.

| Other option | Why not |
|---|---|
| Go on from the old store's term | That store may be lost, and an etcd term is a revision, which we do not set |
| Ignore such a node | It would ignore the leader too, until somebody restarted it |
| Forget a term once its node is silent | That weakens the guard against lost writes, and does not help while the node lives |

**Test.** `test_a_node_that_has_slept_through_a_restore_obeys_the_new_leader` in `tests/simulation/files/test_restored_store.py`.

**Cost.** Up to eight more bytes for each term in a message. A second restore needs a later date than the first. It also made [an undone restore worse](a-node-slept-through-an-undone-restore.md).
