# A killed node that is back in time costs a rollback

**How it showed.** P39 says that a node which is back within the grace period costs no rollback. P110 gives a killed node no grace period.

**Who found it.** A comparison of the documents' promises with each other, by a model.

**Cause.** Between checkpoints, a site is only in its node's memory.

**Fix.** None. Commit 09779304 settled it by calling a node *back* only if the same process answers. That made P39 narrower, so the sentence is gone again, and the case is a known issue. To keep P39 for a killed node, its sites would need a second copy after each gate, or a log of all that crosses its cuts. Neither was tried.

**Test.** `test_a_node_that_is_killed_and_back_within_the_grace_period_costs_no_rollback` in `tests/simulation/test_deaths.py`, which is expected to fail.

**Cost.** None.
