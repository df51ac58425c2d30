# A band that was called a standard error was a mean of standard errors

**This is fixed.**

**How it showed.** With 100 shots of a dynamic circuit, the mean of Z had a band of 0.027. The same mean as one observable had 0.012. A series that was continued with shots also called its earlier error bars standard errors.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** The standard error of a mean needs the covariances of its terms, which a result does not have.

**Fix.** [No mean is drawn](named-curves-became-a-mean.md), so each band is the error that the result gives for that very value. The caption names each kind that the figure has.

**Test.** `test_each_band_of_a_series_of_shots_is_the_standard_error_of_its_own_curve`, and `test_every_figure_shows_what_its_result_holds_and_nothing_else`.

**Cost.** None.
