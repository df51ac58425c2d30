# An overflowing model got a server error

**How it showed.** A model whose products overflow got a bare 500.

**Found by.** A test of limits and guards, by a model.

**Cause.** `eigh` raised for exponents that were not finite.

**Fix.** They are refused.

**Test.** `test_models_that_are_too_large_are_refused_by_name`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** None.
