# Small weights were dropped

**How it showed.** The operator (1 + 2j) · 1e-13 X gave 1e-13. The `Estimator` gave 2e-8 for 2e-8 X + 5e-9 Z, whose value was 2.5e-8.

**Found by.** An independent test of the numerics, by a model. A search for other absolute thresholds found the second case.

**Cause.** We took an imaginary part below 1e-12 for rounding, in any units. And Qiskit's coercion of a pub drops each term of up to 1e-8.

**Fix.** Our threshold shrinks with the operator's largest weight, not counting a constant term. A threshold for each term alone would make a product of Hermitian operators complex by its rounding. The `Estimator` coerces observables itself (`primitives/small_weights.py`).

**Test.** `test_an_imaginary_part_is_rounding_only_beside_the_operators_own_weights`, in `tests/frontend/test_operators.py`. Also `tests/primitives/test_small_weights.py`.

**Cost.** The `Estimator` now reads the tiny terms too. An `EstimatorPub` or an `ObservablesArray` that the caller has built has lost them before we see it.
