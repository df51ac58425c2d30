# A tilde in a drive was misread

**How it showed.** `--drive "field = ~(t > 0.5)"` was -1 and -2, and Z was -0.990 for 0.540.

**Found by.** A check of public reports against other simulators, by a model.

**Cause.** Every unary operator was let through.

**Fix.** Signs, `not` and the six comparisons are listed. So `is` and `in` are refused too.

**Test.** `test_a_formula_that_python_would_misread_is_refused`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** None.
