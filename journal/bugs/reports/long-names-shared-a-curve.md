# Sums that begin alike shared one curve

**This is fixed.**

**How it showed.** Three sums got one curve.

**Found by.** An independent test of the numerics, by a model.

**Cause.** Curves and panels were keyed by their shortened names.

**Fix.** They are lists. A label keeps both ends of its name, and gets a number if another is the same.

**Test.** `test_every_observable_has_its_own_curve_and_label`.

**Cost.** None.
