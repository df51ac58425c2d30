# A state forgot that it was laid out

**This is fixed.**

**How it showed.** An `Estimator` gave 0.955 for -0.955 from a transpiled run's checkpoint, or from its state after a further run.

**Found by.** An independent test of the fixes to primitives, by a model.

**Cause.** A primitive now moves a plain state to a circuit's layout, and only a transpiled run's own end said that it is not plain.

**Fix.** Whatever stems from such a run has an unknown layout, and a laid-out circuit refuses it. A checkpoint at the end has the final layout.

**Test.** `test_a_state_that_descends_from_a_transpiled_run_is_not_taken_for_plain` and `test_a_transpiled_runs_layout_is_known_only_at_its_end`.

**Cost.** 7a6028b3 took such a state as it is. Now that needs `bondchain.run`.
