# A report replaced named curves by their mean

**This is fixed.**

**How it showed.** `left = Z0` and three more like it became one curve, "mean of Z(i)". That read as the mean of the chain: -0.5, where that was 0.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** Four Pauli strings of one shape made a family, whatever their names and wherever they were, and a family was drawn in time only as its mean.

**Fix.** No mean is drawn, as the run has read none. A named observable is in no family. Each member of a small family has its own curve, and of more than eight, five are drawn and the rest are listed as left out. Families now go by the text that was written, so `n3` and `S+3 S-4` have them too.

**Test.** `test_named_observables_of_one_shape_each_keep_their_curve`, and `test_every_figure_shows_what_its_result_holds_and_nothing_else`.

**Cost.** Whoever wants the mean asks for it as an observable.
