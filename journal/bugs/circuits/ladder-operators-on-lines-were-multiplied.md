# Ladder operators on several lines were multiplied

**Fixed.** Found by an independent test of the clients and connectors, by a model. `n0`, `n1` and `n2` on the lines of one string gave their product.

**Cause.** The check for that knew only Pauli letters.

**Fix.** It takes the names of operators from the parser, and knows a carriage return too.

**Test.** `test_observables_that_were_run_together_are_refused` in `tests/frontend/test_nothing_is_dropped.py`.

**Cost.** None.
