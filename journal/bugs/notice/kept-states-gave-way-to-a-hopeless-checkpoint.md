# Kept states gave way to a checkpoint that could not be saved

**Found by** an independent test of the fixes to notice, by a model.

**How it showed.** The last worker left with three kept states, which its link could carry in half of its 30 s. The running job saved nothing either (P88).

**Cause.** For 30 s, states made way for the last checkpoints, whatever their size and the notice were.

**Fix.** Confirmed last copies have the link first: see [the design](../../saving/spending-a-notice.md). On real processes all three states are saved.

**Test.** `test_kept_states_come_before_the_last_checkpoint_when_all_workers_stop` and the next, in `tests/simulation/files/test_spending_a_notice.py`. They replace `test_old_states_give_way_to_the_last_checkpoint_when_all_workers_stop`, which demanded the very order that lost the states. Its aim, that an ample notice saves both, is the case with 600 s.

**Cost.** If the last copies take the whole notice, running jobs go back to their newest checkpoints.
