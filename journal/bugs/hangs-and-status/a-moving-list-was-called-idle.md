# A list was called idle just after its checkpoint was saved

**How it showed.** A run in batches was paused, as its checkpoint waited for a second copy. Once that was saved, the reason became "no node has anything to do" for under a second, and the run went on on another node. Only the status and the history were wrong (P38).

**Found by.** The audit's `reasons_fit_the_faults`, twice. Commit 7a6028b3 does the same in the simulator.

**Cause.** The node was leaving the run, so it began no more turns. When it heard that its checkpoint was saved, it reported nothing to wait for. The leader looks at a run's health before it lets such a node go, and the run had by then been idle for long enough to be told of.

**Fix.** A saved checkpoint of batches starts the idle time afresh. That cannot hide a stall for long, since each such checkpoint needs new work. Hiding the reason in the tick that drops the node would have missed a node that still has to write a second checkpoint.

**Test.** `test_a_list_that_waited_for_a_copy_is_not_called_idle_as_it_moves` in `tests/simulation/test_lists.py`. The audit was not run again.

**Cost.** If a list stalls just after a late checkpoint, it is called paused 2.5 s later, and given up that much later.
