# The Estimator took a missing bar for an error of 0

**How it showed.** After a climb that ended without bars, `stds` were 0, and the error was 2.1e-3 at a precision of 1e-4.

**Found by.** A test of the numerics of circuits, by a model.

**Cause.** One default of 0 served both a run that was asked for no errors and one that had found none.

**Fix.** The errors go by what each result is. A missing one is NaN. Only one run at one cap, which is asked for the values of the truncated state, has 0.

**Test.** `test_a_climb_that_ends_with_no_bars_has_no_stds`, in `tests/primitives/test_estimator.py`.

**Cost.** None.
