# A node that had slept through the undoing of a restore stopped the cluster

**Found** by a model, in an independent test of [the fix before it](a-node-slept-through-a-restore.md). **One part is left.**

**How it showed.** A restore was undone by swapping the store's files back, while one machine was frozen. Once that had woken up nobody led, even after it was killed.

**Cause.** A restored store's terms are above all that the store set aside can reach. One report of such a term made a leader stand back until it was restarted.

**Fix.** A term now shows its store's date of restore. Terms of a later restore count only while at least half of the machines have obeyed them (`protocol/cluster/obeyed_terms.py`). Within one store, one node's word is still enough.
Followers do not count such a node as reached. Otherwise each would seem to reach more than the leader, and they would pass the lead around for ever.

| Other option | Why not |
|---|---|
| Undo the earlier fix | A frozen machine would then stop the cluster after an ordinary restore, which is far more common |
| Never count the terms of a later restore | A leader that has slept through a restore would go on answering from the old store |
| Let the leader jump above that term | That leader would take the nodes from the restored store |
| Let a node accept a lower term after some silence | The same, whenever the restored store has no leader for so long |

**What is left.** The node obeys nobody until it is restarted, and status shows it as silent. The last two options would cure that, but a store that was put back on purpose looks just like one that has slept.

**Tests.** `test_somebody_leads_once_a_restore_is_undone_by_swapping_the_files_back` and the three after it in `tests/simulation/files/test_restored_store.py`, of which the last is expected to fail, and `tests/protocol/cluster/test_obeyed_terms.py`.

**Cost.** A leader that has slept through a restore stands back after reports from half of the machines, not from one. Two restores within one second count as one.
