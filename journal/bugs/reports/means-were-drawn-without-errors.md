# A report drew means of shots without their standard errors

**This is fixed.**

**How it showed.** Noise looked like a signal.

**Found by.** An independent test of the dashboard and the reports, by a model.

**Cause.** The figures knew only the bars of several caps.

**Fix.** Curves get bands of the standard errors, as `Series.errors` has them. The caption of a map gives the largest.

**Test.** `test_a_mean_of_shots_is_drawn_with_its_standard_error`.

**Cost.** None.
