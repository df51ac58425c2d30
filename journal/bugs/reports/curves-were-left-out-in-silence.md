# A report left out curves and tables in silence

**This is fixed.**

**How it showed.** It drew 8 of 10 curves and 4 of 5 tables. An observable `_m` was missing from the legend.

**Found by.** An independent test of the dashboard and the reports, by a model.

**Cause.** The lists were cut to the colours and to one row. Matplotlib hides a label that begins with `_`.

**Fix.** Up to 32 curves and 16 tables get panels. What is left out, spectra too, is named in the caption and under the figure.

**Test.** `test_what_is_left_out_is_named` and `test_every_observable_has_its_own_curve_and_label`.

**Cost.** Taller figures.
