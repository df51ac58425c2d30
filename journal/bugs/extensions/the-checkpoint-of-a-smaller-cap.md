# The checkpoint of a ladder was a smaller cap's final state

**How it showed.** `result --checkpoint --save-state` of a ladder at cap 96 saved the final state of cap 4, and did not say so.

**Found by.** An independent test of all that can take a result away, by a model.

**Cause.** It took the largest cap that had a manifest, and a kept state is one.

**Fix.** It is refused while the cap that stands for the job is larger, and has none.

**Tests.** `test_the_checkpoint_of_a_ladder_is_never_the_final_state_of_a_smaller_cap` in `tests/simulation/files/test_finished_results.py`.

**Cost.** None.
