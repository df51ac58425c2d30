# Too many terms were blamed on the disk

**How it showed.** A ground state of 600,000 terms ended after 323 s with 507, that the leader could not write to its disk.

**Found by.** A test of limits and guards, by a model.

**Cause.** The terms did not fit the program's header, and that error is an `OSError`.

**Fix.** The client and the compiler both refuse terms that take over 11 MiB, and say so.

**Test.** `test_models_that_are_too_large_are_refused_by_name`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** The refusal still waits for the terms to be parsed, which takes some 20 s at that size.
