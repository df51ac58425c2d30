# A gradient refused what it had taken

**Fixed** before any release had it. Found by a model, by holding drawn formulas against the earlier release.

**How it showed.** `x*abs(x)` at 0 was refused, and so was `(1j*x)**2`. `EstimatorGradient` refused points from a generator, and wanted a token if `BONDCHAIN_SERVER` was set.

**Cause.** [Dual numbers](a-slope-lost-a-factor.md) raised at any kink, and their functions were real. The look for a flat point used the generator up. The `Launcher` chose a cluster, though a gradient uses none.

**Fix.** The slope at a kink of `abs` is NaN, which a factor of zero removes: that is sound, as it is bounded. Sines, cosines, exponentials and whole powers take complex steps, from Qiskit 2.6 on. The points are listed first, and the launcher is given one thread of this host.

**Cost.** None.

**Tests.** `test_a_kink_that_the_formula_smooths_has_a_slope` and the next in `tests/circuit/readers/test_slopes.py`, and the last in `tests/gradients/test_gradient.py`.
