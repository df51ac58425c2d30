# A slope lost a factor

**Fixed.** Found by models: in a review of the design, and among public bug reports against peers.

**How it showed.** With Qiskit 2.3 or 2.4, `(1 - x)**2` had a slope of the wrong sign. With any Qiskit, `(f*1e-9)*(g*1e-9)` had slopes of -5.6e-19 for -6.8e-10.
The new test found a third case: `(x*1e9)*(y*1e9)` at 5e-10 had the angle 0, as Qiskit's `bind` rounds the small product away.

**Cause.** `ParameterExpression.gradient` was trusted. It left out inner derivatives of powers, and takes numbers below 2e-16 for zero.

**Fix.** Dual numbers (`gates/duals.py`) go through the evaluator that a run uses, and give both the angle and its slopes.
An old Qiskit has two accounts of a formula, of which either may be false. The one is taken that gives the formula's value just beside the point. If neither does, the circuit is refused, as by a run.

**Cost.** None.

**Tests.** `test_a_formula_has_its_inner_derivatives` and `test_slopes_are_the_same_in_any_units` in `tests/circuit/readers/test_slopes.py`.
